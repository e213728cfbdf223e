package repair

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

func (c *cooperative) edit(h *host, b block.Block, change func([]byte) []byte) {
	raw, err := os.ReadFile(h.store.Path(b.Ref))
	if err == nil {
		err = os.WriteFile(h.store.Path(b.Ref), change(raw), 0o600)
	}
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cooperative) flip(h *host, b block.Block) {
	c.edit(h, b, func(raw []byte) []byte { raw[len(raw)-9] ^= 4; return raw })
}

// lie makes a host agree with every digest and answer challenges at random.
func (h *host) lie() {
	compareMethod.Handle(h.endpoint, func(_ context.Context, _ identity.Key, request compareRequest) (reply compareReply, _ error) {
		for _, d := range request.Digests {
			reply.Sums = append(reply.Sums, d.Sum)
		}
		return reply, nil
	})
	listMethod.Handle(h.endpoint, func(context.Context, identity.Key, listRequest) (listReply, error) { return listReply{}, nil })
	proveMethod.Handle(h.endpoint, func(_ context.Context, _ identity.Key, r proveRequest) (proof, error) { return r.Nonce, nil })
	vouchMethod.Handle(h.endpoint, func(_ context.Context, _ identity.Key, r vouchRequest) (vouchReply, error) {
		return vouchReply{h.roster.Current().Placement(), slices.Repeat([]proof{r.Nonce}, len(r.Headers))}, nil
	})
}

func TestScrubMendsEveryKindOfDamage(t *testing.T) {
	const period = 4 * time.Hour
	withCooperative(t, 5, func(c *cooperative) {
		blocks, h := c.fill(20, 3), c.hosts[0]
		time.Sleep(2 * time.Hour)
		own := slices.DeleteFunc(slices.Clone(blocks), func(b block.Block) bool { return !h.has(b) })
		c.flip(h, own[0])
		c.edit(h, own[4], func(raw []byte) []byte { raw[50] ^= 1; return raw })  // its name in the header
		c.edit(h, own[8], func(raw []byte) []byte { raw[190] ^= 1; return raw }) // the signature
		c.edit(h, own[12], func(raw []byte) []byte { return raw[:len(raw)-1] })
		c.edit(h, own[16], func([]byte) []byte { return nil })
		if err := os.Remove(h.store.Path(own[20].Ref)); err != nil {
			c.Fatal(err)
		}
		for range 4 { // a scrub that began anew at each start would never reach the end
			time.Sleep(period * 3 / 10)
			h.start()
		}
		time.Sleep(time.Minute)
		if c.wantSent(6); !c.placed(blocks) || h.Progress().Damaged > 0 {
			c.Errorf("not mended: %+v", h.Progress())
		}
	}, func(c *cooperative) { c.timers.Scrub = config.Duration(period) })
}

func TestMissingFileIsNoticedWithoutTheScrub(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		blocks, h := c.store(0, 3), c.ranking(0, 1)[0]
		time.Sleep(90 * time.Minute)
		if err := os.Remove(h.store.Path(blocks[0].Ref)); err != nil {
			c.Fatal(err)
		}
		c.await(65*time.Minute, "mended", func() bool { return c.placed(blocks) })
	})
}

func TestDoubtedBlockIsMendedAndALastCopyIsKept(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		h := c.ranking(0, 1)[0]
		shared, last, sound := c.store(0, 1)[0], c.store(0, 1, h)[0], c.store(0, 1)[0]
		c.flip(h, shared)
		c.flip(h, last)
		reader := c.net.Add(c.writer.Key(), nil)
		for _, b := range []block.Block{shared, last, sound} {
			reader.Notify(h.Key, rpc.Method{ID: 86, Access: rpc.Members}, codec.Marshal(b.Ref))
		}
		c.await(10*time.Second, "mended", func() bool { return h.has(shared) })
		time.Sleep(24 * time.Hour)
		if _, err := os.Stat(h.store.Path(last.Ref)); err != nil || h.Progress().Damaged != 1 {
			c.Errorf("the last copy: %v; %+v", err, h.Progress())
		}
		c.wantSent(1)
	})
}

func TestLiarIsFoundOutAndReplaced(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		r := c.ranking(0, 4)
		blocks := c.store(0, 10, r[0], r[1])
		r[2].lie()
		c.await(14*time.Hour, "three real copies", func() bool { return c.allIn(3, blocks) })
		time.Sleep(26 * time.Hour)
		if !slices.Equal(r[0].Progress().Liars, []identity.Key{r[2].Key}) || count(blocks, r[3].has) != len(blocks) {
			c.Errorf("liars: %v; the stand-in has %d blocks", r[0].Progress().Liars, count(blocks, r[3].has))
		}
		r[2].start() // honestly
		c.await(40*time.Hour, "believed again", func() bool { return c.placed(blocks) && len(r[0].Progress().Liars) == 0 })
	})
}

func TestHonestHostWithABadDiskIsNoLiar(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		r, blocks := c.ranking(0, 4), c.store(0, 1)
		c.flip(r[2], blocks[0])
		c.await(14*time.Hour, "found by a challenge", func() bool { return c.placed(blocks) })
		if c.wantSent(1); len(r[0].Progress().Liars)+len(r[1].Progress().Liars) > 0 {
			c.Error("it is called a liar")
		}
	})
}
