package write_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/block/stripe"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/placement"
)

// backUp writes the first block of n large objects, and says where each went.
func backUp(c *blocktest.Cooperative, g *blocktest.Gateway, n int) (refs []block.Ref, volumes map[block.Volume]int) {
	volumes = map[block.Volume]int{}
	for range n {
		id := c.NewKey(g)
		v, err := g.NewPrivateUpload(c.Context(), 1, id, id.ID, 16*block.MaxSize).Put(c.Context(), 0, 1, []byte("pack"))
		fixture.Must(c, err)
		refs = append(refs, block.Ref{ID: block.ID{Partition: 1, Upload: id.ID}, Volume: v})
		volumes[v]++
	}
	return refs, volumes
}

func TestBackupStaysOnTwoVolumesWhoeverSleeps(t *testing.T) {
	for _, hinted := range []bool{true, false} {
		blocktest.WithCooperative(t, 30, func(c *blocktest.Cooperative) {
			c.Roster.SetLevel(level.Checks) // so that it does not stripe
			g := c.Gateway()
			first, byDay := backUp(c, g, 6)
			if len(byDay) != 2 || byDay[first[0].Volume] != 3 {
				c.Fatalf("by day: %v", byDay)
			}
			time.Sleep(time.Second)
			for _, h := range c.Holders(first[0].Volume) {
				c.Sleep(h, hinted)
			}
			refs, _ := backUp(c, g, 6)
			time.Sleep(time.Minute)
			for _, ref := range refs {
				found := slices.DeleteFunc(c.Ranking(ref.Volume, placement.Copies+placement.Spares), func(h *blocktest.Host) bool { return !h.Store.Has(ref, 0) })
				if byDay[ref.Volume] == 0 || len(found) < placement.Copies {
					c.Errorf("at night a block went to volume %d, with %d copies where readers look; the backup is in %v", ref.Volume, len(found), byDay)
				}
			}
		})
	}
}

func TestBackupMovesOnFromAFullVolume(t *testing.T) {
	blocktest.WithCooperative(t, 30, func(c *blocktest.Cooperative) {
		c.Roster.SetLevel(level.Checks) // so that it does not stripe
		g := c.Gateway()
		refs, _ := backUp(c, g, 1)
		c.Holders(refs[0].Volume)[1].Store.SetCapacity(0)
		time.Sleep(time.Minute)
		backUp(c, g, 2) // in which it hears of that
		if _, volumes := backUp(c, g, 6); len(volumes) != 2 || volumes[refs[0].Volume] > 0 {
			c.Errorf("volume %d is full, and the backup went to %v", refs[0].Volume, volumes)
		}
	})
}

func TestOwnVolumesTakeAWholeQuota(t *testing.T) {
	blocktest.WithCooperative(t, 60, func(c *blocktest.Cooperative) {
		c.Roster.SetLevel(level.Checks) // so that it does not stripe
		const packs, size = 20, 100_000
		c.Roster.SetQuota(packs * size * 11 / 10)
		g, volumes := c.Gateway(), map[block.Volume]int{}
		for range packs {
			id := c.NewKey(g)
			v, err := g.NewPrivateUpload(c.Context(), 1, id, id.ID, -1).Put(c.Context(), 0, 1, make([]byte, size))
			fixture.Must(c, err)
			volumes[v]++
			time.Sleep(time.Second)
		}
		if len(volumes) != 2 {
			c.Errorf("a backup within its quota went to %v", volumes)
		}
	})
}

func TestOwnGroupsTakeAWholeQuotaAndNoMore(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs 150 hosts")
	}
	blocktest.WithCooperative(t, 150, func(c *blocktest.Cooperative) {
		const stripes, size = 20, stripe.ColumnSize
		c.Roster.SetQuota(stripes * block.Slices * store.Footprint(block.ChunkSize) * 11 / 10)
		g, groups := c.Gateway(), map[block.Volume]int{}
		for n := 0; ; n++ {
			key := c.NewKey(g)
			u := g.NewPrivateUpload(c.Context(), 1, key, key.ID, 32<<20) // too large for the grace past a quota
			var err error
			if s := u.Stripes(c.Context()); s != nil {
				groups[s.First()]++
				err = s.Put(c.Context(), s.Cut(0, 1, make([]byte, size))...)
			} else {
				_, err = u.Put(c.Context(), 0, 1, make([]byte, size))
			}
			if errors.Is(err, block.ErrQuota) && n >= stripes {
				break
			}
			if err != nil || n < stripes && len(groups) != 1 || n > stripes*3/2 {
				c.Fatalf("upload %d of a quota of %d: %v, in the groups %v", n, stripes, err, groups)
			}
			time.Sleep(15 * time.Second)
		}
	})
}
