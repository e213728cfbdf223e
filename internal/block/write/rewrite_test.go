package write_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/knownbug"
)

// A dump of 60% of the quota is stored and deleted twelve times. All of them together fill about a quarter of the disks.
func TestDeletingMakesRoomHoweverOftenAMemberRewrites(t *testing.T) {
	if knownbug.Open(t, "quota-not-freed", `after \d+ dumps, all deleted: .*quota`) {
		return
	}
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
