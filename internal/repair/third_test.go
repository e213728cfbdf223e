package repair

import (
	"context"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/holder"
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
	sendMethod.Handle(h.endpoint, func(ctx context.Context, _ identity.Key, _ sendRequest) (sendReply, error) {
		<-ctx.Done()
		return sendReply{}, ctx.Err()
	})
}

func TestThirdCopiesComeFromTheHolderWhoseLineIsFree(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		c.ranking(0, 2)[1].endpoint.SetBacklog(time.Minute)
		blocks, _ := c.write(0, 100)
		c.await(5*time.Second, "three homes", func() bool { return c.placed(blocks) })
	})
}

func TestStalledOrderCostsAThirdCopySeconds(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		c.ranking(0, 2)[1].takeOrdersAndStall()
		blocks, _ := c.write(0, 5)
		c.await(urgentPatience+2*time.Second, "three homes", func() bool { return c.placed(blocks) })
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
		if got := len(hosts[3].HandedOn()); got != len(blocks) {
			c.Errorf("the stand-in remembers %d of %d blocks", got, len(blocks))
		}
	})
}
