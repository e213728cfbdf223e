package write_test

import (
	"errors"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/placement"
)

// A dump of 60% of the quota is stored and deleted twelve times. All of them together fill about a quarter of the disks.
func TestDeletingMakesRoomHoweverOftenAMemberRewrites(t *testing.T) {
	const quota, size = 1_000_000, 100_000
	blocktest.WithCooperative(t, 0, func(c *blocktest.Cooperative) {
		x := &index{}
		c.Index = x
		c.AddHomes(4, 20*quota)
		c.Roster.SetQuota(quota)
		g := c.Gateway()
		for round := range 12 {
			var dump []blocktest.Stored
			for range 6 {
				b, err := c.TryPut(g, size)
				if err != nil && round < 2 {
					c.Fatalf("an early dump: %v", err)
				} else if err != nil {
					c.Fatalf("after %d dumps, all deleted: %v", round, err)
				}
				dump = append(dump, b)
				time.Sleep(burstOver)
			}
			for _, b := range dump {
				x.deleted.Store(b.ID.Upload, true)
			}
			time.Sleep(5 * time.Minute)
		}
	})
}

// afterEndlessRewriting runs a check once a member who stores and deletes has been refused for its deleted objects.
func afterEndlessRewriting(t *testing.T, check func(*blocktest.Cooperative)) {
	blocktest.WithCooperative(t, 0, func(c *blocktest.Cooperative) {
		x := &index{}
		c.Index = x
		c.AddHomes(4, 20_000_000)
		c.Roster.SetQuota(1_000_000)
		for g := c.Gateway(); ; time.Sleep(time.Minute) {
			b, err := c.TryPut(g, 100_000)
			if errors.Is(err, block.ErrUncollected) {
				break
			}
			fixture.Must(c, err)
			x.deleted.Store(b.ID.Upload, true)
		}
		check(c)
	})
}

func TestEndlessRewritingLeavesRoomForOthersAndIsToldWhy(t *testing.T) {
	afterEndlessRewriting(t, func(c *blocktest.Cooperative) {
		other := c.Gateway()
		for range 7 {
			c.Put(other, 100_000)
		}
	})
}

func TestEndlessRewritingFillsNoHost(t *testing.T) {
	afterEndlessRewriting(t, func(c *blocktest.Cooperative) {
		for _, h := range c.Hosts {
			if h.Full() {
				c.Errorf("a host takes nobody's blocks, with %d bytes", h.Store.Usage().Bytes)
			}
		}
	})
}

// All of the member's blocks are on three of four homes, as when its own volumes have the same holders, or one home was asleep.
func TestAQuotaCanBeFilledWhenOneHomeHasNoneOfIt(t *testing.T) {
	const quota, size = 5_000_000, 100_000
	blocktest.WithCooperative(t, 0, func(c *blocktest.Cooperative) {
		c.AddHomes(4, 2*quota)
		c.Roster.SetQuota(quota)
		g, stored := c.Gateway(), int64(0)
		member, _ := c.Roster.Current().Owner(g.Key)
		for n := 0; stored < quota*3/4; n, stored = n+1, stored+store.Footprint(size) {
			b := block.Sign(fixture.SecretOf("earlier"), block.Ref{ID: block.ID{Seq: uint32(n)}}, 1, fixture.RandomBytes(n, size))
			for _, host := range placement.Holders(c.Roster.Current(), 0, nil) {
				fixture.Must(c, c.Hosts[host.Key].Store.Put(b, member))
			}
		}
		for ; ; stored += store.Footprint(size) {
			if _, err := c.TryPut(g, size); errors.Is(err, block.ErrQuota) {
				break
			} else {
				fixture.Must(c, err)
			}
			time.Sleep(burstOver)
		}
		if stored < quota || stored > quota*12/10 {
			c.Errorf("refused at %d%% of the quota", 100*stored/quota)
		}
	})
}
