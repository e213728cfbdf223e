package write_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/mesh/pace"
)

func TestAThirdCopyIsMadeThoughBothHoldersSleepAtOnce(t *testing.T) {
	blocktest.WithCooperative(t, 5, func(c *blocktest.Cooperative) {
		stored, err := c.TryPut(c.Gateway(), block.MaxSize)
		fixture.Must(c, err)
		for _, h := range c.Hosts {
			if h.Store.Has(stored.Ref, 0) {
				c.Sleep(h, true)
			}
		}
		if time.Sleep(time.Hour); c.Copies(stored.Ref) < 3 {
			c.Errorf("the block has %d copies", c.Copies(stored.Ref))
		}
	})
}

func TestAWriterSendsNoThirdCopyThatHasBeenMade(t *testing.T) {
	blocktest.WithCooperative(t, 5, func(c *blocktest.Cooperative) {
		for awake := range 3 {
			g := c.Gateway()
			stored := c.Put(g, block.MaxSize)
			for i, h := range c.Holders(stored.Volume) {
				if i != awake {
					c.Sleep(h, true)
				}
			}
			time.Sleep(2 * time.Minute)
			if sent := g.Endpoint.Sent(pace.Copy); sent > 0 {
				c.Errorf("the writer sent %d bytes more", sent)
			}
			for _, h := range c.Hosts {
				c.Wake(h)
			}
		}
	})
}
