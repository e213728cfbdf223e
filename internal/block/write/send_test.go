package write_test

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/pace"
)

func TestASmallBlockTakesOneRoundTripFromAnIdleLineAndLeavesABusyOneOnce(t *testing.T) {
	const size = 100_000
	bothWays(t, 9, func(c *blocktest.Cooperative) {
		g, start := c.Gateway(), time.Now()
		b, err := c.TryPut(g, size)
		fixture.Must(c, err)
		trips, copies := int(time.Since(start)/(2*blocktest.OneWay)), g.Endpoint.Sent(pace.Live)/size
		if c.Lines == 0 && (trips != 1 || copies != 2) || c.Lines > 0 && (trips != 3 || copies != 1) {
			c.Errorf("with a queue of %v: %d round trips, %d copies sent", c.Lines, trips, copies)
		}
		if time.Sleep(2 * holderCheck); c.Copies(b.Ref) != 3 {
			c.Errorf("%d copies", c.Copies(b.Ref))
		}
	})
}

func TestADeadDiskCostsNoWriteASecondAndNoBlockItsThirdCopy(t *testing.T) {
	for victim := range 5 {
		bothWays(t, 5, func(c *blocktest.Cooperative) {
			dead := c.Ranking(0, 5)[victim]
			go dead.Store.WatchDisk(c.Context())
			time.Sleep(time.Second)
			fixture.Must(c, os.RemoveAll(dead.Dir))
			putAll(c)
		})
	}
}

func TestAStalledDiskCostsNoWriteASecondAndNoBlockItsThirdCopy(t *testing.T) {
	for victim := range 5 {
		bothWays(t, 5, func(c *blocktest.Cooperative) {
			stalled := c.Ranking(0, 5)[victim]
			stalled.Stalled.Store(true)
			go stalled.Store.WatchDisk(c.Context())
			putAll(c)
		})
	}
}

func putAll(c *blocktest.Cooperative) {
	var refs []block.Ref
	for range 12 {
		start := time.Now()
		b, err := c.TryPut(c.Gateway(), 10_000)
		if err != nil || time.Since(start) > time.Second {
			c.Fatalf("after %v: %v", time.Since(start), err)
		}
		refs = append(refs, b.Ref)
	}
	time.Sleep(2 * holderCheck)
	for _, ref := range refs {
		if n := c.Copies(ref); n < 3 {
			c.Errorf("%d copies", n)
		}
	}
}

// index names every upload but the deleted ones. It keeps those that were stored as kept.
type index struct{ deleted sync.Map }

const kept = "kept"

func (x *index) Kept(_ context.Context, _ uint16, uploads [][16]byte) (map[[16]byte]bool, error) {
	found := map[[16]byte]bool{}
	for _, id := range uploads {
		how, _ := x.deleted.Load(block.UploadID(id))
		found[id] = how == kept
	}
	return found, nil
}

func (x *index) Named(_ context.Context, _ uint16, uploads [][16]byte) (map[[16]byte]bool, error) {
	named := map[[16]byte]bool{}
	for _, id := range uploads {
		_, deleted := x.deleted.Load(block.UploadID(id))
		named[id] = !deleted
	}
	return named, nil
}

func TestAFullQuotaHasAWayOut(t *testing.T) {
	const quota, size = 3_000_000, 200_000
	bothWays(t, 0, func(c *blocktest.Cooperative) {
		x := &index{}
		c.Index = x
		c.AddHomes(4, blocktest.TestCapacity)
		c.Roster.SetQuota(quota)
		g := c.Gateway()
		for round := range 3 {
			var stored []blocktest.Stored
			for {
				b, err := c.TryPut(g, size)
				if errors.Is(err, block.ErrQuota) {
					break
				} else if stored = append(stored, b); err != nil {
					c.Fatal(err)
				}
				time.Sleep(burstOver)
			}
			if total := len(stored) * size; total < quota*7/10 || total > quota*13/10 {
				c.Fatalf("round %d: refused after %d bytes", round, total)
			}
			for range 20 { // a lock, renewed again and again
				c.Put(g, 200)
				time.Sleep(time.Minute)
			}
			c.Put(g, 30_000) // an index
			for _, b := range stored {
				x.deleted.Store(b.ID.Upload, true)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestSmallObjectsShareAVolumeAcrossPausesUntilItHasHadItsShare(t *testing.T) {
	const size = 500_000
	bothWays(t, 20, func(c *blocktest.Cooperative) {
		g, bytes := c.Gateway(), map[block.Volume]int{}
		for range 30 {
			bytes[c.Put(g, size).Volume] += size
			time.Sleep(time.Minute)
		}
		if most := slices.Max(slices.Collect(maps.Values(bytes))); len(bytes) > 4 || most > 5e6 {
			c.Errorf("bytes in each volume: %v", bytes)
		}
	})
}

func TestAFullCooperativeStillTakesALock(t *testing.T) {
	bothWays(t, 0, func(c *blocktest.Cooperative) {
		c.AddHomes(3, 2e6)
		g := c.Gateway()
		for _, size := range []int{100_000, 3000} {
			for err := error(nil); !errors.Is(err, block.ErrFull); time.Sleep(time.Second) {
				_, err = c.TryPut(g, size)
			}
		}
		c.Put(g, 200)
		for _, h := range c.Hosts {
			if u := h.Store.Usage(); u.Bytes > u.Capacity*87/100 {
				c.Errorf("writes took %d of %d bytes", u.Bytes, u.Capacity)
			}
		}
	})
}

// Every home holds every volume, so the writer cannot leave. The stalled host has the only direct paths from the others.
func TestAStalledDiskAddsUnderASecondToAWholeUpload(t *testing.T) {
	const blocks = 12
	for victim := range 3 {
		var took [2]time.Duration
		for stalls := range took {
			withBusyLines(t, 3, func(c *blocktest.Cooperative) {
				g, hosts := c.Gateway(), c.Holders(0)
				sick, others := hosts[victim], slices.Concat(hosts[:victim], hosts[victim+1:])
				relayed := mesh.Path{Kind: mesh.Relayed, Best: mesh.Relayed, RTT: 2 * blocktest.OneWay}
				others[0].Endpoint.SetPath(others[1].Key, relayed)
				others[1].Endpoint.SetPath(others[0].Key, relayed)
				go sick.Store.WatchDisk(c.Context())
				id, start := c.NewKey(g), time.Now()
				upload := g.NewUpload(c.Context(), 7, id, id.ID, blocks*block.MaxSize)
				for seq := range uint32(blocks) {
					sick.Stalled.Store(stalls == 1 && seq >= 2)
					_, err := upload.Put(c.Context(), seq, 1, fixture.RandomBytes(int(seq), 1000))
					fixture.Must(c, err)
				}
				took[stalls] = time.Since(start)
			})
		}
		if took[1]-took[0] >= time.Second {
			t.Errorf("holder %d: the upload took %v, and %v with a sound disk", victim, took[1], took[0])
		}
	}
}
