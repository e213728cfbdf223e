package repair

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/holder"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// write leaves blocks as a writer does: on a volume's first two hosts, of which the second owes the third copies.
func (c *cooperative) write(v block.Volume, n int) (blocks []block.Block, hosts []*host) {
	hosts = c.ranking(v, 5)
	blocks = c.store(v, n, hosts[0], hosts[1])
	for _, b := range blocks {
		hosts[1].thirds.add(holder.Fresh{Header: b.Header, Third: hosts[2].Key, First: hosts[0].Key})
	}
	return blocks, hosts
}

// takeOrdersAndStall has a host answer pings but never send a block.
func (h *host) takeOrdersAndStall() {
	transfer.PullMethod.Handle(h.endpoint, func(ctx context.Context, _ identity.Key, _ transfer.Request) (transfer.Reply, error) {
		<-ctx.Done()
		return transfer.Reply{}, ctx.Err()
	})
}

func TestThirdCopiesComeFromTheHolderWhoseLineIsFree(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		c.ranking(0, 2)[1].endpoint.SetBacklog(time.Minute)
		blocks, _ := c.write(0, 100)
		c.await(5*time.Second, "three homes", func() bool { return c.placed(blocks) })
	})
}

func TestAHolderThatDeclinesAThirdCopyLosesItsHeadStart(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		c.ranking(0, 2)[1].endpoint.SetBacklog(time.Minute)
		blocks, _ := c.write(0, 1)
		c.await(800*time.Millisecond, "three homes", func() bool { return c.placed(blocks) })
	})
}

func TestAThirdCopyComesFromTheHolderThatNeedsNoRelay(t *testing.T) {
	for relayed := range 2 {
		t.Run(fmt.Sprint("holder ", relayed), func(t *testing.T) {
			withCooperative(t, 6, func(c *cooperative) {
				hosts := c.ranking(0, 3)
				hosts[2].endpoint.SetPath(hosts[relayed].Key, mesh.Path{Kind: mesh.Relayed, Best: mesh.Relayed})
				var pulls atomic.Int32
				transfer.PullMethod.Handle(hosts[relayed].endpoint, func(context.Context, identity.Key, transfer.Request) (transfer.Reply, error) {
					pulls.Add(1)
					return transfer.Reply{Busy: true}, nil
				})
				blocks, _ := c.write(0, 1)
				c.await(time.Second, "three homes", func() bool { return c.placed(blocks) })
				if pulls.Load() > 0 {
					t.Error("the holder behind a relay was asked")
				}
			})
		})
	}
}

func TestStalledOrderCostsAThirdCopySeconds(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		c.ranking(0, 2)[1].takeOrdersAndStall()
		blocks, _ := c.write(0, 5)
		c.await(queue.ThirdPatience+2*time.Second, "three homes", func() bool { return c.placed(blocks) })
	})
}

func TestStandInTakesAThirdCopyAndHandsItOn(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		c.ranking(0, 3)[2].sleep()
		blocks, hosts := c.write(0, 5)
		c.await(2*standInAfter, "three homes", func() bool { return c.allIn(3, blocks) })
		time.Sleep(10 * time.Minute)
		hosts[2].wake()
		c.await(time.Minute, "handed on", func() bool { return c.placed(blocks) })
		if got := len(hosts[3].HandedOff()); got != len(blocks) {
			c.Errorf("the stand-in remembers %d of %d blocks", got, len(blocks))
		}
	})
}

// A writer that resends a block can leave each holder believing that the other has the duty.
func TestEitherHolderMakesAThirdCopyWhateverTheWriterSaid(t *testing.T) {
	for name, test := range map[string]struct {
		duty    block.Duty
		sleeper int
	}{"each names the other": {block.MakeThird, -1}, "the first sleeps": {block.CheckThird, 0}, "the second sleeps": {block.CheckThird, 1}} {
		t.Run(name, func(t *testing.T) {
			withCooperative(t, 6, func(c *cooperative) {
				time.Sleep(time.Hour) // past the comparisons of a start
				hosts, b, writer := c.ranking(0, 3), c.newBlock(0), c.net.Add(c.writer.Key(), nil)
				for i, h := range hosts[:2] {
					request := block.StoreRequest{Header: b.Header, Pass: []identity.Key{hosts[1-i].Key}, Duty: test.duty}
					_, err := writer.Call(c.Context(), rpc.Call{To: h.Key, Method: block.PutMethod, Body: codec.Marshal(request), Tail: b.Data})
					fixture.Must(c, err)
				}
				if test.sleeper >= 0 {
					hosts[test.sleeper].sleep()
				}
				c.await(settleTime+10*time.Second, "a third copy", func() bool { return hosts[2].has(b) })
			})
		})
	}
}

// The host has given up on its only source for now, when the blocks reach it another way.
func TestBlocksThatHaveArrivedAreNotReportedAsLeft(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		r := c.ranking(0, 3)
		r[1].kill()
		blocks := c.store(0, 5, r[0])
		transfer.PullMethod.Handle(r[0].endpoint, func(context.Context, identity.Key, transfer.Request) (transfer.Reply, error) {
			return transfer.Reply{}, nil
		})
		r[2].fetcher.add(0, r[0].Key, nil, false)
		time.Sleep(25 * time.Minute)
		c.await(20*time.Minute, "a long pause", func() bool {
			return time.Until(r[2].replicator.State(copiesOf(0)).Due) > 2*time.Minute
		})
		for _, b := range blocks {
			r[2].put(b)
		}
		c.await(2*retry.First, "nothing left", func() bool { return r[2].Progress().FetchBlocks == 0 })
	})
}

func TestAThirdCopyIsMadeThoughTheHolderThatOwesItSleeps(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		write := func() []block.Block {
			blocks, hosts := c.write(0, 20)
			for _, b := range blocks {
				hosts[0].thirds.add(holder.Fresh{Header: b.Header})
			}
			time.Sleep(2 * time.Second)
			return blocks
		}
		hosts, made := c.ranking(0, 4), write()
		hosts[2].sleep()
		owed := write()
		hosts[1].sleep()
		c.await(settleTime, "three homes", func() bool { return c.allIn(3, owed) })
		time.Sleep(time.Minute)
		if n := count(made, hosts[3].has); n > 0 {
			c.Errorf("%d blocks that had three copies have got a fourth", n)
		}
	})
}

// trickle is an endpoint whose pulls get 100 KB a second from each source, one after another.
type trickle struct {
	rpc.Endpoint
	lines map[identity.Key]chan struct{}
}

func (e trickle) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	if call.Method.ID != transfer.PullMethod.ID {
		return e.Endpoint.Call(ctx, call)
	}
	progress := call.Progress
	call.Progress = nil
	reply, err := e.Endpoint.Call(ctx, call)
	e.lines[call.To] <- struct{}{}
	defer func() { <-e.lines[call.To] }()
	for sent := 0; sent < len(reply) && wake.After(ctx, time.Second); {
		sent += 100_000
		if progress != nil {
			progress(0, sent)
		}
	}
	return reply, cmp.Or(ctx.Err(), err)
}

func TestThirdCopiesCrossLinesThatAreFullOfReads(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		hosts, lines := c.ranking(0, 3), map[identity.Key]chan struct{}{}
		for _, h := range hosts {
			lines[h.Key] = make(chan struct{}, 1)
		}
		hosts[2].kill()
		hosts[2].startOn(trickle{c.net.Add(hosts[2].Key, roster.Gate(c.roster)), lines}, c.collector)
		time.Sleep(time.Minute)
		var blocks []block.Block
		for i := range 3 {
			b := c.sign(block.Ref{}, 1, fixture.RandomBytes(i, block.MaxSize))
			hosts[0].put(b)
			hosts[1].put(b)
			blocks = append(blocks, b)
		}
		request := urgeRequest{Other: hosts[0].Key}
		for _, b := range blocks {
			request.Entries = append(request.Entries, entry{ID: b.ID, Generation: 1, Size: block.MaxSize})
		}
		began := time.Now()
		reply, err := hosts[2].serveUrge(c.Context(), hosts[1].Key, request)
		// Each takes 11 s, and may come from the same source.
		if took := time.Since(began); err != nil || !reply.Done || took > 35*time.Second {
			c.Errorf("after %v: %+v, %v", took, reply, err)
		}
	})
}
