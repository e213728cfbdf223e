package repair

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// offer puts a block as its writer would, and has it passed on to nobody.
func (c *cooperative) offer(writer rpc.Endpoint, to *host, b block.Block) error {
	request := block.StoreRequest{Header: b.Header, Duty: block.CheckThird}
	_, err := writer.Call(c.Context(), rpc.Call{To: to.Key, Method: block.PutMethod, Body: codec.Marshal(request), Tail: b.Data})
	return err
}

// fork has a member sign other bytes under one name for each holder. Every holder keeps just what it was given.
func (c *cooperative) fork(volumes block.Volume) {
	writer := c.net.Add(c.writer.Key(), nil)
	for v := range volumes {
		ref, key := c.newBlock(v).Ref, block.NewUploadKey(c.writer.Key())
		ref.ID.Upload = key.ID
		for i, h := range c.ranking(ref.Volume, 3) {
			fixture.Must(c, c.offer(writer, h, key.Sign(c.writer, ref, 1, []byte{byte(i)})))
		}
	}
}

// earlierRef names a block as releases did before uploads had keys.
func (c *cooperative) earlierRef() block.Ref {
	ref := c.newBlock(0).Ref
	ref.ID.Upload = ref.ID.Upload.For(c.writer.Key())
	return ref
}

// forkEarlier is fork for one such block. Each holder gets one byte.
func (c *cooperative) forkEarlier(versions ...byte) {
	ref := c.earlierRef()
	for i, h := range c.ranking(ref.Volume, 3) {
		h.put(block.Sign(c.writer, ref, 1, versions[i:i+1]))
	}
}

func TestAThiefWithTheWritersDeviceCannotForkItsBlocks(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		thief, r := c.net.Add(c.writer.Key(), nil), c.ranking(0, 5)
		key := block.NewUploadKey(c.writer.Key())
		ref := block.Ref{ID: block.ID{Upload: key.ID}}
		genuine, other := key.Sign(c.writer, ref, 1, []byte("true")), []byte("false")

		// The device's signature is good on each of these.
		borrowed := block.NewUploadKey(c.writer.Key()).Sign(c.writer, ref, 1, other)
		borrowed.UploadKey, borrowed.UploadSignature = genuine.UploadKey, genuine.UploadSignature
		statement := borrowed.Append(nil)
		statement = slices.Delete(statement, block.HeaderSize-len(borrowed.Signature), block.HeaderSize)
		borrowed.Signature = c.writer.Sign("keyroute block v1", statement)
		for name, b := range map[string]block.Block{
			"no key of the upload":    block.Sign(c.writer, ref, 1, other),
			"another upload's key":    block.NewUploadKey(c.writer.Key()).Sign(c.writer, ref, 1, other),
			"the genuine block's key": borrowed,
		} {
			fixture.Must(c, b.Verify())
			_, copied := r[4].cfg.Blocks.Push(c.Context(), r[3].Key, b, pace.Repair)
			if c.offer(thief, r[3], b) == nil || copied == nil || rivals(genuine.Header, b.Header) {
				c.Errorf("a block with %s passes", name)
			}
		}
		if c.offer(thief, r[3], block.Sign(c.writer, c.earlierRef(), 1, other)) == nil {
			c.Error("the device itself forks a block of an earlier release")
		}
		fixture.Must(c, c.offer(thief, r[3], genuine))
	})
}

func TestAWriterCannotMakeHonestHostsLiars(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		c.fork(30)
		time.Sleep(13 * time.Hour) // one routine comparison of each volume
		for i, h := range c.hosts {
			if n := len(h.Progress().Liars); n > 0 {
				c.Errorf("host %d calls %d of the 5 other hosts liars", i, n)
			}
		}
		leaver := c.hosts[0]
		leaver.Retiring = true
		c.publish()
		time.Sleep(time.Hour)
		if left, _, _ := leaver.Remaining(); left > 0 {
			c.Errorf("an hour after it began to retire, a host cannot hand on %d blocks", left)
		}
	})
}

func TestARevokedWritersForkedBlocksHoldUpNoRetirement(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		c.fork(1)
		leaver := c.ranking(0, 1)[0]
		leaver.Retiring = true
		c.roster.Set(c.devices()[1:]...)
		time.Sleep(time.Hour)
		if left, _, _ := leaver.Remaining(); left > 0 {
			c.Errorf("an hour after it began to retire, a host cannot hand on %d blocks", left)
		}
	})
}

// A version is taken only if most homes that have any show it. And only with seven homes is there room for three more.
func TestARevokedWritersForkOfAnEarlierBlockIsLeftBehindOnlyInThreeOtherHomes(t *testing.T) {
	for _, test := range []struct {
		homes    int
		versions []byte // of the three holders, the leaver's first
		waits    int
	}{{4, []byte{0, 1, 2}, 1}, {7, []byte{0, 1, 2}, 1}, {4, []byte{0, 0, 1}, 1}, {7, []byte{0, 0, 1}, 0}} {
		homes, waits := test.homes, test.waits
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			withCooperative(t, homes, func(c *cooperative) {
				c.forkEarlier(test.versions...)
				leaver := c.ranking(0, 1)[0]
				held, err := leaver.store.List(0)
				fixture.Must(c, err)
				version, err := leaver.store.Get(held[0].Ref)
				fixture.Must(c, err)
				leaver.Retiring = true
				c.publish()
				c.roster.Remove(c.writer.Key())
				time.Sleep(time.Hour)
				copies := count(c.hosts, func(h *host) bool { return h != leaver && h.store.Confirm(version.Header) == nil })
				if left, _, _ := leaver.Remaining(); int(left) != waits || leaver.Progress().Contested != waits || left == 0 && copies < 3 {
					c.Errorf("among %d homes, %d blocks are left, %d are reported as contested, and %d others have the leaver's version", homes, left, leaver.Progress().Contested, copies)
				}
			})
		})
	}
}

func TestForkedBlocksAreKeptAndHoldUpNoOthers(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		for range 20 {
			c.fork(1)
		}
		blocks, leaver := c.store(0, 20), c.ranking(0, 1)[0]
		leaver.Retiring = true
		c.publish()
		c.await(5*time.Minute, "the sound blocks are handed on", func() bool { return c.placed(blocks) })
		if time.Sleep(time.Minute); leaver.store.Usage().Blocks != 20 {
			c.Errorf("%d of 20 forked blocks are kept", leaver.store.Usage().Blocks)
		}
	})
}

// A host that has no part in a volume tells its next holder, once, that the two that have its blocks are liars.
func TestOneHostsWordCannotStopARepair(t *testing.T) {
	withCooperative(t, 8, func(c *cooperative) {
		blocks, r := c.store(0, 5), c.ranking(0, 8)
		slanderer, next := r[7], r[3]
		// It keeps the job open by listing a block that it never sends.
		listMethod.Handle(slanderer.endpoint, func(_ context.Context, _ identity.Key, _ listRequest) (listReply, error) {
			return listReply{Differ: 1<<64 - 1, Entries: []entry{{Generation: 1, Size: 1, Age: settled}}}, nil
		})
		_, err := compareMethod.Call(c.Context(), slanderer.endpoint, rpc.Call{To: next.Key}, compareRequest{
			Placement: c.roster.Current().Placement(), Liars: keysOf(r[:3]), Digests: []digest{{Volume: 0, Sum: 1}},
		})
		fixture.Must(c, err)
		r[0].kill()
		time.Sleep(verdictTime + 26*time.Hour)
		if short := count(blocks, func(b block.Block) bool { return c.homes(b) < 3 }); short > 0 {
			c.Errorf("a day after the verdict, %d of %d blocks are still in two homes", short, len(blocks))
		}
	})
}

// The made-up blocks have one copy, and so come before the true ones.
func TestInventedBlocksCannotFillEveryPlan(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		r := c.ranking(0, 4)
		invented := make([]entry, planBlocks)
		for i := range invented {
			invented[i] = entry{ID: block.ID{Seq: uint32(i)}, Generation: 1, Size: 1, Age: settled}
		}
		listMethod.Handle(r[3].endpoint, func(context.Context, identity.Key, listRequest) (listReply, error) {
			return listReply{Differ: 1<<64 - 1, Entries: invented}, nil
		})
		blocks := c.store(0, 5, r[:2]...)
		r[2].fetcher.add(0, r[3].Key, nil, false)
		c.await(10*time.Minute, "a third copy", func() bool { return count(blocks, r[2].has) == len(blocks) })
	})
}
