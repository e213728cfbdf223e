package write_test

import (
	"testing"

	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
)

func TestOneNightOfHabitSteersNewBlocks(t *testing.T) {
	blocktest.WithCooperative(t, 15, func(c *blocktest.Cooperative) {
		g := c.Gateway()
		for _, host := range c.Roster.Current().Hosts()[:5] {
			c.Roster.SetHabit(host.Key, roster.UpLastNight)
		}
		view := c.Roster.Current()
		for range 30 {
			awake := 0
			for _, host := range placement.Holders(view, uint16(c.Put(g, 1<<20).Ref.Volume), nil) {
				awake += int(view.Habit(host.Key))
			}
			if awake != 1 {
				c.Fatalf("a new block has %d holders that stay awake", awake)
			}
		}
	})
}

// With six of sixteen steady, a few volumes keep two steady holders. They must not get all of a night's writes.
func TestNightWritesGoToTheSteadyHolderAndAStandIn(t *testing.T) {
	blocktest.WithCooperative(t, 16, func(c *blocktest.Cooperative) {
		g := c.Gateway()
		for i, host := range c.Roster.Current().Hosts() {
			if i < 6 {
				c.Roster.SetSteady(host.Key, true)
			} else {
				c.Sleep(c.Hosts[host.Key], true)
			}
		}
		byHolders := map[int]int{}
		for range 20 {
			b, holders := c.Put(g, 1<<20), 0
			for _, host := range placement.Holders(c.Roster.Current(), uint16(b.Ref.Volume), nil) {
				if c.Hosts[host.Key].Store.Has(b.Ref, 0) {
					holders++
				}
			}
			byHolders[holders]++
			if c.Copies(b.Ref) < 2 {
				c.Fatalf("a block has %d copies", c.Copies(b.Ref))
			}
		}
		if byHolders[0] > 0 || byHolders[1] == 0 {
			c.Fatalf("blocks by how many of their holders have them: %v", byHolders)
		}
	})
}
