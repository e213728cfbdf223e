package repair

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/repair/transfer"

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

// Each block takes three minutes, as on a line of 0.2 Mbit/s.
func TestBlocksAreCopiedFromARemovedLaptopOnASlowLine(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		r := c.ranking(0, 5)
		blocks := c.store(0, 2, r[0])
		transfer.Serve(r[0].endpoint, func(transfer.Request) bool { time.Sleep(3 * time.Minute); return false }, r[0].read)
		c.roster.Remove(r[0].Key)
		c.await(time.Hour, "a copy", func() bool { return count(blocks, r[1].has) == len(blocks) })
		time.Sleep(5 * time.Minute) // for the pulls that are under way
	})
}
