package repair

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
)

func (c *cooperative) followsHabits(b block.Block) bool {
	holders := placement.Holders(c.roster.Current(), uint16(b.Volume), nil)
	return c.homes(b) == 3 && !slices.ContainsFunc(holders, func(d roster.Device) bool { return !c.hostOf(d.Key).has(b) })
}

// steadyAtNight has a third of the laptops turn steady while the others sleep.
func (c *cooperative) steadyAtNight() (steady, sleepers []*host) {
	time.Sleep(time.Hour)
	for _, h := range c.hosts {
		h.start() // with blocks, as a blank disk takes nothing for granted
	}
	time.Sleep(time.Minute)
	steady, sleepers = c.hosts[:3], c.hosts[3:]
	for _, h := range sleepers {
		h.sleep()
	}
	for _, h := range steady {
		c.roster.SetSteady(h.Key, true)
	}
	time.Sleep(30 * time.Minute)
	return steady, sleepers
}

func TestMovesWaitForTheMorningAndCostNoCopy(t *testing.T) {
	withCooperative(t, 9, func(c *cooperative) {
		blocks := c.fill(40, 2)
		_, sleepers := c.steadyAtNight()
		sleepers[0].wake()
		sleepers[1].wake()
		time.Sleep(10 * time.Minute)
		c.wantSent(0)
		for _, h := range sleepers {
			h.wake()
		}
		c.await(20*time.Minute, "all have moved", func() bool {
			if slices.ContainsFunc(blocks, func(b block.Block) bool { return c.homes(b) < 3 }) {
				c.Fatal("a block has lost a copy")
			}
			return count(blocks, c.followsHabits) == len(blocks)
		})
		if len(c.sent()) == 0 {
			t.Error("nothing had to move")
		}
	})
}

// The laptops that habits have displaced are silent, and have long handed their blocks on.
func TestALossIsRepairedByNightThoughItLooksLikeAMove(t *testing.T) {
	withCooperative(t, 9, func(c *cooperative) {
		steady, _ := c.steadyAtNight()
		var v block.Volume
		for len(placement.Displaced(c.roster.Current(), uint16(v))) == 0 || slices.ContainsFunc(c.ranking(v, 3), func(h *host) bool {
			return slices.Contains(steady, h)
		}) {
			v++
		}
		var holders []*host
		for _, d := range placement.Holders(c.roster.Current(), uint16(v), nil) {
			holders = append(holders, c.hostOf(d.Key))
		}
		blocks := c.store(v, 3, holders...)
		c.store(v+1, 1, steady...)
		for _, h := range steady {
			h.start()
		}
		holders[0].wake()
		time.Sleep(time.Minute)
		holders[2].kill()
		c.roster.Remove(holders[2].Key)
		c.await(5*time.Minute, "three homes", func() bool { return c.allIn(3, blocks) })
	})
}
