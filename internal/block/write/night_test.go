package write_test

import (
	"fmt"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/holder"
	"keyroute.example/keyroute/internal/block/store"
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
				defer c.Report()()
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
	if testing.Short() {
		t.Skip("slow under the race detector")
	}
	blocktest.WithCooperative(t, 0, func(c *blocktest.Cooperative) {
		c.AddHomes(65, 20_000_000)
		c.Roster.SetQuota(5_000_000)
		g := c.Gateway()
		defer c.Report()()
		for i := 8; i < 65; i++ {
			c.Sleep(c.Hosts[fixture.SecretOf("host", i).Key()], true)
		}
		if stored := fillQuota(c, g); stored < 0.95 || stored > 1.25 {
			c.Errorf("the member has stored %.2f of its quota", stored)
		}
	})
}

// homes applies f to the hosts from first up to end.
func homes(c *blocktest.Cooperative, first, end int, f func(*blocktest.Host)) {
	for i := first; i < end; i++ {
		f(c.Hosts[fixture.SecretOf("host", i).Key()])
	}
}

// storeShare stores a share of the quota.
func storeShare(c *blocktest.Cooperative, g *blocktest.Gateway, share float64) (blocks []blocktest.Stored) {
	for range int(share * float64(c.Roster.Current().Quota()/store.Footprint(100_000))) {
		blocks = append(blocks, c.Put(g, 100_000))
		time.Sleep(burstOver)
	}
	return blocks
}

func deleteAll(x *index, blocks []blocktest.Stored) {
	for _, b := range blocks {
		x.deleted.Store(b.ID.Upload, true)
	}
}

// The member has never come near its part on the two hosts that stay awake, so they have asked nobody about it.
func TestAFirstNightTakesOnlyWhatIsLeftOfAQuota(t *testing.T) {
	for name, test := range map[string]struct {
		evening func(c *blocktest.Cooperative, x *index, stored []blocktest.Stored)
		left    float64
	}{
		"as it is": {func(*blocktest.Cooperative, *index, []blocktest.Stored) {}, 0.2},
		"after a restart": {func(c *blocktest.Cooperative, _ *index, _ []blocktest.Stored) {
			homes(c, 0, 2, func(h *blocktest.Host) { h.Server = holder.New(h.Config) })
		}, 0.2},
		"a minute after everything is deleted": {func(_ *blocktest.Cooperative, x *index, stored []blocktest.Stored) {
			deleteAll(x, stored)
			time.Sleep(time.Minute)
		}, 1},
		"or half, and then the rest": {func(_ *blocktest.Cooperative, x *index, stored []blocktest.Stored) {
			deleteAll(x, stored[:len(stored)/2])
			time.Sleep(time.Hour)
			deleteAll(x, stored)
			time.Sleep(time.Minute)
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			blocktest.WithCooperative(t, 0, func(c *blocktest.Cooperative) {
				x, sleep := &index{}, func(h *blocktest.Host) { c.Sleep(h, true) }
				c.Index = x
				c.AddHomes(10, 40_000_000)
				c.Roster.SetQuota(5_000_000)
				g := c.Gateway()
				defer c.Report()()
				homes(c, 0, 2, sleep) // so they miss the reports at first
				stored := storeShare(c, g, 0.8)
				homes(c, 0, 2, c.Wake)
				time.Sleep(11 * time.Minute)
				test.evening(c, x, stored)
				homes(c, 2, 10, sleep)
				time.Sleep(time.Minute)
				// With two copies of each block, what is left goes half as far again, and is bounded by the quota.
				if more := fillQuota(c, g); more < 0.95*test.left || more > min(1.5*test.left, 1)+0.15 {
					c.Errorf("%.2f of the quota was left, and the member stored %.2f", test.left, more)
				}
			})
		})
	}
}

func TestAQuotaThatWasFilledAtNightIsNotFilledAgainByDay(t *testing.T) {
	blocktest.WithCooperative(t, 0, func(c *blocktest.Cooperative) {
		c.AddHomes(15, 40_000_000)
		c.Roster.SetQuota(5_000_000)
		g := c.Gateway()
		defer c.Report()()
		homes(c, 3, 15, func(h *blocktest.Host) { c.Sleep(h, true) })
		byNight := fillQuota(c, g)
		homes(c, 3, 15, c.Wake)
		time.Sleep(11 * time.Minute)
		if byDay := fillQuota(c, g); byNight < 0.95 || byNight+byDay > 1.5 {
			c.Errorf("the member has stored %.2f of its quota at night, and %.2f by day", byNight, byDay)
		}
	})
}

func TestDeletingAtNightFreesTheQuotaOnLaptopsThatSleep(t *testing.T) {
	blocktest.WithCooperative(t, 0, func(c *blocktest.Cooperative) {
		x := &index{}
		c.Index = x
		c.AddHomes(10, 40_000_000)
		c.Roster.SetQuota(5_000_000)
		g := c.Gateway()
		defer c.Report()()
		stored := storeShare(c, g, 0.9)
		homes(c, 2, 10, func(h *blocktest.Host) { c.Sleep(h, true) })
		deleteAll(x, stored)
		time.Sleep(time.Minute)
		if again := fillQuota(c, g); again < 0.9 {
			c.Errorf("after deleting everything, the member has stored %.2f of its quota", again)
		}
	})
}
