package write_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
)

// keeper is a member whose deleted objects are kept.
type keeper struct {
	*blocktest.Cooperative
	index   *index
	gateway *blocktest.Gateway
	stored  []blocktest.Stored
}

const keeperObject = 100_000

func withKeeper(t *testing.T, homes int, capacity, quota int64, test func(*keeper)) {
	blocktest.WithCooperative(t, 0, func(c *blocktest.Cooperative) {
		x := &index{}
		c.Index = x
		c.AddHomes(homes, capacity)
		c.Roster.SetQuota(quota)
		defer c.Report()()
		test(&keeper{Cooperative: c, index: x, gateway: c.Gateway()})
	})
}

// fill writes until it is refused, and returns how many bytes that took. With overwrite it deletes as it goes.
func (k *keeper) fill(overwrite bool) (bytes int64, refusal error) {
	for ; bytes < 1e8; bytes += keeperObject {
		b, err := k.TryPut(k.gateway, keeperObject)
		if err != nil {
			return bytes, err
		}
		if overwrite {
			k.mark(kept)
		}
		k.stored = append(k.stored, b)
		time.Sleep(burstOver)
	}
	return bytes, nil
}

func (k *keeper) mark(how any) {
	for _, b := range k.stored {
		k.index.deleted.Store(b.ID.Upload, how)
	}
}

func (k *keeper) wantBetween(what string, bytes, least, most int64) {
	k.Helper()
	if bytes < least || bytes > most {
		k.Errorf("%s: %d bytes, and not from %d to %d", what, bytes, least, most)
	}
}

func TestKeptObjectsTakeOneQuotaMoreAndNoOtherRoom(t *testing.T) {
	const quota = 3_000_000
	for _, homes := range []int{3, 5, 12} {
		t.Run(fmt.Sprint(homes), func(t *testing.T) {
			withKeeper(t, homes, blocktest.TestCapacity, quota, func(k *keeper) {
				first, err := k.fill(false)
				if !errors.Is(err, block.ErrQuota) || errors.Is(err, block.ErrKept) {
					k.Fatalf("with nothing deleted: %v", err)
				}
				k.mark(kept)
				time.Sleep(time.Minute)
				second, _ := k.fill(false)
				// A quota is loose by up to a third. What the first fill overdrew is missing from the second.
				k.wantBetween("after deleting all", second, min(2*quota-first, quota)*9/10, quota*4/3)

				k.mark(kept)
				time.Sleep(time.Minute)
				third, err := k.fill(true)
				k.wantBetween("in all", first+second+third, 2*quota*9/10, 2*quota+keeperObject)
				if !errors.Is(err, block.ErrKept) {
					k.Errorf("at the bound: %v", err)
				}
				for range 10 { // a lock, renewed again and again
					k.stored = append(k.stored, k.Put(k.gateway, 200))
					k.mark(kept)
					time.Sleep(time.Minute)
				}
				k.Put(k.Gateway(), keeperObject) // another member

				k.mark(true) // the history is forgotten
				time.Sleep(time.Minute)
				again, _ := k.fill(false)
				k.wantBetween("after forgetting", again, quota*9/10, quota*4/3)
			})
		})
	}
}

func TestOverwritingStopsAtTwoQuotasThoughHoldersSleep(t *testing.T) {
	const quota = 3_000_000
	withKeeper(t, 6, blocktest.TestCapacity, quota, func(k *keeper) {
		day, err := k.fill(true)
		k.wantBetween("by day", day, 2*quota*9/10, 2*quota+keeperObject)
		if !errors.Is(err, block.ErrKept) {
			k.Errorf("at the bound: %v", err)
		}
		time.Sleep(5 * time.Minute)
		for _, h := range k.Ranking(0, 4) {
			k.Sleep(h, true)
		}
		time.Sleep(time.Minute)
		night, _ := k.fill(true)
		k.wantBetween("by day and night", day+night, day, 2*quota+keeperObject)
	})
}

func TestWhoeverKeepsMostIsRefusedFirstAsDisksFill(t *testing.T) {
	const capacity = 20_000_000
	withKeeper(t, 3, capacity, capacity/2, func(most *keeper) {
		less := &keeper{Cooperative: most.Cooperative, index: most.index, gateway: most.Gateway()}
		for range 20 {
			less.stored = append(less.stored, less.Put(less.gateway, keeperObject))
		}
		less.mark(kept)
		if _, err := most.fill(true); !errors.Is(err, block.ErrKept) {
			most.Fatalf("who keeps most: %v", err)
		}
		if bytes, err := less.fill(false); !errors.Is(err, block.ErrKept) || bytes < capacity/20 {
			most.Fatalf("who keeps less, after %d more bytes: %v", bytes, err)
		}
		none := &keeper{Cooperative: most.Cooperative, index: most.index, gateway: most.Gateway()}
		if bytes, err := none.fill(false); !errors.Is(err, block.ErrFull) || bytes == 0 {
			most.Fatalf("who keeps nothing, after %d bytes: %v", bytes, err)
		}
		for _, h := range most.Hosts {
			most.wantBetween("on a host", h.Store.Usage().Bytes, 0, capacity*87/100)
		}
	})
}
