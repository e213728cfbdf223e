package write_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/knownbug"
)

func TestAThirdCopyIsMadeThoughBothHoldersSleepAtOnce(t *testing.T) {
	if knownbug.Open(t, "late-third-copies", "the block has 2 copies") {
		return
	}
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

func TestABackupWithinItsQuotaIsTakenAtNight(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "night-room", `refused after 2\d MiB`) {
		return
	}
	blocktest.WithCooperative(t, 0, func(c *blocktest.Cooperative) {
		const disk = 32 << 20
		const quota = 5 * disk / 3 / 2 // the default among six homes
		c.AddHomes(6, disk)
		c.Roster.SetQuota(quota)
		g, awake := c.Gateway(), 0
		for _, h := range c.Hosts {
			if awake++; awake > 2 {
				c.Sleep(h, true)
			}
		}
		for stored := range quota / block.MaxSize {
			if _, err := c.TryPut(g, block.MaxSize); err != nil {
				c.Fatalf("refused after %d MiB: %v", stored, err)
			}
			time.Sleep(time.Second)
		}
	})
}
