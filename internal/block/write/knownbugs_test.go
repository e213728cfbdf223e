package write_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/rpc"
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

func TestAHalfClonedBlockIsCompletedThoughTwoHoldersAreKnownToBeFull(t *testing.T) {
	if knownbug.Open(t, "copy-takes-double", "the clone is left as a stray") {
		return
	}
	blocktest.WithCooperative(t, 0, func(c *blocktest.Cooperative) {
		c.AddHomes(5, 32<<20)
		g := c.Gateway()
		source := c.Put(g, block.MaxSize)
		for _, h := range c.Holders(source.Volume)[:2] {
			for past := 0; past < 2; {
				if h.Full() {
					past++
				}
				key := c.NewKey(g)
				filler := key.Sign(h.Secret, block.Ref{ID: block.ID{Upload: key.ID}}, 1, source.Data)
				fixture.Must(c, h.Store.PutVerified(filler, h.Key))
			}
			for key := range c.Hosts {
				_, err := block.UsageMethod.Call(c.Context(), h.Endpoint, rpc.Call{To: key}, block.UsageRequest{Fill: 1.1})
				fixture.Must(c, err)
			}
		}
		twin, ref := twinOf(c, g, source)
		u := g.NewUpload(c.Context(), ref.ID.Partition, *twin.Key, c.NewID(), twin.Total)
		if err := u.PutIn(c.Context(), ref.Volume, ref.ID.Seq, twin.Generation, source.Data); err != nil {
			c.Errorf("the clone is left as a stray: %v", err)
		}
	})
}

func TestASmallObjectThatChangesVolumeForWantOfStandInsLeavesNoBlockBehind(t *testing.T) {
	if knownbug.Open(t, "moved-block-stays", "a block is left in the first volume") {
		return
	}
	blocktest.WithCooperative(t, 30, func(c *blocktest.Cooperative) {
		g := c.Gateway()
		first := c.Put(g, 1000).Volume
		for _, host := range placement.Ranking(c.Roster.Current(), uint16(first), nil, 8)[1:] {
			h := c.Hosts[host.Key]
			c.Sleep(h, false)
			time.AfterFunc(7*time.Second, func() { c.Wake(h) })
		}
		b := c.Put(g, 9000)
		time.Sleep(time.Hour)
		if b.Volume != first && c.Copies(block.Ref{ID: b.ID, Volume: first}) > 0 {
			c.Error("a block is left in the first volume")
		}
	})
}
