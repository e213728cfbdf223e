package repair

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
)

// heldWithout reports whether every block is on three hosts outside removed.
func (c *cooperative) heldWithout(removed []*host, blocks []block.Block) bool {
	return !slices.ContainsFunc(blocks, func(b block.Block) bool {
		return count(c.hosts, func(h *host) bool { return !slices.Contains(removed, h) && h.has(b) }) < 3
	})
}

func TestCopiesAreRemadeFromRemovedLaptops(t *testing.T) {
	withCooperative(t, 9, func(c *cooperative) {
		blocks, removed := c.fill(20, 3), c.ranking(0, 3)
		time.Sleep(time.Minute)
		c.roster.Remove(keysOf(removed)...)
		c.await(2*time.Minute, "three admitted homes", func() bool { return c.heldWithout(removed, blocks) })
	})
}

func TestRemovedLaptopIsSalvagedWhenItWakes(t *testing.T) {
	withCooperative(t, 9, func(c *cooperative) {
		blocks, removed := c.store(0, 5), c.ranking(0, 3)
		for _, h := range removed {
			h.kill()
		}
		c.roster.Remove(keysOf(removed)...)
		time.Sleep(10 * time.Hour)
		for _, h := range c.ranking(0, 5) {
			h.start()
		}
		time.Sleep(10 * time.Hour)
		removed[1].start()
		c.await(65*time.Minute, "three admitted homes", func() bool { return c.heldWithout(removed, blocks) })
	})
}
