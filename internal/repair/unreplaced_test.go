package repair

import (
	"context"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// unanswering makes calls, and takes every call without ever replying.
type unanswering struct{ rpc.Endpoint }

func (e unanswering) Handle(method rpc.Method, _ rpc.Handler) {
	e.Endpoint.Handle(method, func(ctx context.Context, _ identity.Key, _ []byte) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
}

func TestAHostThatBeatsButNeverAnswersIsReplaced(t *testing.T) {
	if knownbug.Open(t, "beating-host", `5 blocks are in only two homes that answer, and 0 hosts`) {
		return
	}
	withCooperative(t, 6, func(c *cooperative) {
		blocks, r := c.store(0, 5), c.ranking(0, 4)
		mute := r[0]
		mute.kill()
		mute.startOn(unanswering{c.net.Add(mute.Key, roster.Gate(mute.roster))}, c.collector)
		time.Sleep(verdictTime + 26*time.Hour)
		mute.kill() // so that its copies are not counted
		if short := count(blocks, func(b block.Block) bool { return c.homes(b) < 3 }); short > 0 {
			c.Errorf("after a day, %d blocks are in only two homes that answer, and %d hosts are judged gone", short, len(r[1].Progress().Gone))
		}
	})
}

// Each of four homes has a large and a small laptop. A volume on three large ones has a small one next in its ranking.
func TestAHomesOtherLaptopTakesTheRepairThatOneHasNoRoomFor(t *testing.T) {
	withCooperative(t, 0, func(c *cooperative) {
		const large, small = 50_000_000, 10_000_000
		for home := range 4 {
			c.enrol(home, large)
			c.enrol(home, small)
		}
		c.publish()
		v, isLarge := block.Volume(0), func(h *host) bool { return h.Capacity == large }
		for count(c.ranking(v, 3), isLarge) < 3 || isLarge(c.ranking(v, 4)[3]) {
			v++
		}
		for _, h := range c.hosts {
			h.start()
		}
		blocks, r := c.upload(v, 70, 200_000), c.ranking(v, 4)
		time.Sleep(time.Minute)
		var lost []*host
		for _, h := range c.hosts {
			if h.Home == r[0].Home {
				h.kill()
				lost = append(lost, h)
			}
		}
		c.roster.Set(c.devices(lost...)...)
		time.Sleep(13 * time.Hour) // one routine comparison of each volume
		taken := count(blocks, r[3].has)
		if taken == 0 {
			c.Fatal("the repair never began")
		}
		if short := count(blocks, func(b block.Block) bool { return c.homes(b) < 3 }); short > 0 {
			c.Errorf("%d of %d blocks are in two homes, though the last home has room for 60 MB; its small laptop took %d", short, len(blocks), taken)
		}
	})
}
