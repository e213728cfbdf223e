package write_test

import (
	"fmt"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/knownbug"
)

// At a third of the others' size the two share a few volumes, and at a thousandth none.
func TestTwoSmallLaptopsThatStayAwakeTakeEveryWrite(t *testing.T) {
	for _, smaller := range []int64{3, 1000} {
		t.Run(fmt.Sprint(smaller), func(t *testing.T) {
			blocktest.WithCooperative(t, 0, func(c *blocktest.Cooperative) {
				c.AddHomes(2, blocktest.TestCapacity)
				c.AddHomes(13, smaller*blocktest.TestCapacity)
				g := c.Gateway()
				for i := 2; i < 15; i++ {
					c.Sleep(c.Hosts[fixture.SecretOf("host", i).Key()], true)
				}
				for range 15 {
					b := c.Put(g, 1000)
					for i := range 2 {
						if !c.Hosts[fixture.SecretOf("host", i).Key()].Store.Has(b.Ref, 0) {
							c.Fatalf("host %d lacks the block", i)
						}
					}
				}
			})
		})
	}
}

// fillQuota stores blocks until one is refused, and returns the share of the quota that they take.
func fillQuota(c *blocktest.Cooperative, g *blocktest.Gateway) float64 {
	const size = 100_000
	for n := 0; ; n++ {
		if _, err := c.TryPut(g, size); err != nil {
			return float64(int64(n)*store.Footprint(size)) / float64(c.Roster.Current().Quota())
		}
		time.Sleep(burstOver)
	}
}

func TestTheLaptopsThatStayAwakeTakeWhatIsLeftOfAQuota(t *testing.T) {
	for name, byDay := range map[string]bool{"all of it": false, "none of it": true} {
		t.Run(name, func(t *testing.T) {
			blocktest.WithCooperative(t, 0, func(c *blocktest.Cooperative) {
				c.AddHomes(8, 20_000_000)
				c.Roster.SetQuota(5_000_000)
				g, stored := c.Gateway(), 0.0
				if byDay {
					stored = fillQuota(c, g)
				}
				for i := 2; i < 8; i++ {
					c.Sleep(c.Hosts[fixture.SecretOf("host", i).Key()], true)
				}
				time.Sleep(time.Minute)
				if more := fillQuota(c, g); stored+more < 0.95 || more > max(1-stored, 0)+0.1 {
					c.Errorf("the member has stored %.2f of its quota by day, and %.2f at night", stored, more)
				}
			})
		})
	}
}

func TestAQuotaCanBeFilledAtNightAmongManyLaptops(t *testing.T) {
	if knownbug.Open(t, "night-quota", `has stored 0\.\d+ of its quota`) {
		return
	}
	blocktest.WithCooperative(t, 0, func(c *blocktest.Cooperative) {
		c.AddHomes(65, 20_000_000)
		c.Roster.SetQuota(5_000_000)
		g := c.Gateway()
		for i := 8; i < 65; i++ {
			c.Sleep(c.Hosts[fixture.SecretOf("host", i).Key()], true)
		}
		if stored := fillQuota(c, g); stored < 0.95 {
			c.Errorf("the member has stored %.2f of its quota", stored)
		}
	})
}
