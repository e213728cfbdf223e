package index_test

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/knownbug"
)

// writeFor writes to every bucket twice a second, and returns how many writes it tried and the errors of those that failed.
func (s scene) writeFor(length time.Duration) (tried int, failed []error) {
	var mu sync.Mutex
	var writes sync.WaitGroup
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Second / 2) {
		for _, bucket := range s.All {
			tried++
			key := name(fmt.Sprint(tried % 50))
			writes.Go(func() {
				ctx := context.Background()
				lookup, err := s.gw.Reserve(ctx, bucket, key)
				if err == nil {
					entry := index.Entry{Name: key, Stamp: lookup.Stamp, Summary: []byte("value")}
					_, err = s.gw.Put(ctx, bucket, index.Record{Entry: entry}, lookup.Generation)
				}
				if mu.Lock(); err != nil {
					failed = append(failed, err)
				}
				mu.Unlock()
			})
		}
	}
	writes.Wait()
	return tried, failed
}

// The disks are slow, but fast enough to take every write. No host fails, so no seat has to move in a hurry.
// Few runs show the bug, so it makes up to two hundred.
func TestGrowthOnSlowDisksFailsNoWrite(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "growth-refuses-a-write", `while growing, \d+ of \d+ writes failed`) {
		return
	}
	for batch := 0; batch < 10 && !t.Failed(); batch++ {
		t.Run(fmt.Sprint("batch ", batch), func(t *testing.T) {
			for run := range 20 {
				t.Run(fmt.Sprint("run ", run), growOnSlowDisks)
			}
		})
	}
}

func growOnSlowDisks(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 27, Buckets: 4, Hints: true, Generation: 32 * time.Minute}, func(s scene) {
		s.writeFor(30 * time.Second)
		s.slowDisks(3 * time.Second)
		if tried, failed := s.writeFor(time.Minute); len(failed) > 0 {
			s.t.Fatalf("before growth, %d of %d writes failed", len(failed), tried)
		}
		s.Grow(18)
		s.slowDisks(3 * time.Second)
		if tried, failed := s.writeFor(3 * time.Minute); len(failed) > 0 {
			s.t.Errorf("while growing, %d of %d writes failed, first with: %v", len(failed), tried, failed[0])
		}
	})
}

// So many reads find the seats unready that their repeats use up the gateway's budget.
func TestWaitingReadsAreAnsweredThoughTheBudgetForRepeatsIsSpent(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("a", "1")
		each(s.Hosts, func(h *indextest.Host) { h.Server.SetSick(true) })
		errs := make([]error, 200)
		var reads sync.WaitGroup
		for i := range errs {
			reads.Go(func() { _, errs[i] = s.getKnowing(s.gw, fmt.Sprint(i)) })
		}
		time.Sleep(2 * time.Second)
		each(s.Hosts, func(h *indextest.Host) { h.Server.SetSick(false) })
		reads.Wait()
		if err := cmp.Or(errs...); err != nil {
			s.t.Fatal(err)
		}
	})
}
