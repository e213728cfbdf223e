package read_test

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/placement"
)

// A third of the laptops have just become steady, and no block has moved yet.
func TestBlocksAreFoundAtNightBeforeTheyHaveFollowedHabits(t *testing.T) {
	t.Parallel()
	withTown(t, 1, func(c *town) {
		c.addHomes(60, 2)
		g := c.gateway(0)
		var blocks []stored
		for range 25 {
			blocks = append(blocks, c.store(1000, placement.Copies)[0])
		}
		var steady []*host
		for i, h := range c.hosts {
			if i%3 == 0 {
				steady = append(steady, h)
				c.roster.SetSteady(h.Key, true)
			} else {
				c.sleep(h.node, 0)
			}
		}
		time.Sleep(time.Minute)
		refused := 0
		for _, b := range blocks {
			awake := slices.ContainsFunc(steady, func(h *host) bool { return h.bytes(b.Ref) != nil })
			began := time.Now()
			_, err := c.try(g, b.whole())
			c.expect((err == nil) == awake, "a copy is awake: %t; the read: %v", awake, err)
			if err != nil {
				refused++
			}
			unasked := slices.ContainsFunc(steady, func(h *host) bool { return g.Health().Of(h.Key).Heard.Before(began) })
			c.expect(unasked, "one read asked every laptop that is awake")
			time.Sleep(time.Minute)
		}
		c.expect(refused > 0, "every block had a copy awake")
	})
}
