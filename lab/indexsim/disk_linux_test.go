package indexsim

import (
	"cmp"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/lab/disk"
)

// spinningDisk needs root.
func spinningDisk(t *testing.T) (d *disk.Disk, dir string) {
	dir = filepath.Join(t.TempDir(), "disk")
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	d, err := disk.Mount(t.Context(), dir, disk.Laptop)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.Close() })
	return d, dir
}

func sampleItem(bucket index.Bucket, n int) record.Item {
	r := sample(n, 1)
	key := record.Key{Bucket: bucket.ID(), Name: r.Entry.Name}
	return record.Item{Key: key, Stamp: r.Entry.Stamp, Body: codec.Marshal(record.Signed{Record: r})}
}

// TestScaleColdStart opens a file of 400,000 records after a power cut. For 30 s it then takes 100 lookups a second, and
// stores 32 records at a time, as a seat does that catches up.
func TestScaleColdStart(t *testing.T) {
	needScale(t)
	d, dir := spinningDisk(t)
	const planted = 400_000
	bucket := index.Bucket{}
	plant(t, dir, items(bucket, planted, nil))
	if err := cmp.Or(d.Sync(), d.CutPower()); err != nil {
		t.Fatal(err)
	}
	d.SetSlow(true)
	began := time.Now()
	db, err := store.Open(store.Config{Dir: dir, Reserve: 64 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	opening := time.Since(began)

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var readers sync.WaitGroup
	var lookups atomic.Int64
	for range 50 {
		readers.Go(func() {
			for wake.After(ctx, rand.N(time.Second)) {
				key := sampleItem(bucket, rand.N(planted)).Key
				if db.View(bucket.Partition(), func(tx *store.Tx) error { tx.Get(key); return nil }) == nil {
					lookups.Add(1)
				}
			}
		})
	}
	var slowest time.Duration
	stored := 0
	for ; ctx.Err() == nil; stored += 32 {
		start := time.Now()
		err := db.Update(bucket.Partition(), func(tx *store.Tx) error {
			for n := range 32 {
				tx.Merge(sampleItem(bucket, planted+stored+n))
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		slowest = max(slowest, time.Since(start))
	}
	readers.Wait()
	t.Logf("opened in %s; %d lookups; %d records stored; slowest commit %s; called stuck: %v",
		opening, lookups.Load(), stored, slowest, len(db.Ailing()) > 0)
}

// TestScaleColdReaders makes urgent commits beside 64 readers, in a bucket of 400,000 records of which nothing is cached.
func TestScaleColdReaders(t *testing.T) {
	needScale(t)
	d, dir := spinningDisk(t)
	const planted = 400_000
	bucket := index.Bucket{}
	plant(t, dir, items(bucket, planted, nil))
	db, err := store.Open(store.Config{Dir: dir, Reserve: 64 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if err := d.Sync(); err != nil {
		t.Fatal(err)
	}
	d.Forget("", time.Now())
	d.SetSlow(true)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	var readers sync.WaitGroup
	var lookups atomic.Int64
	for range 64 {
		readers.Go(func() {
			for ctx.Err() == nil {
				key := sampleItem(bucket, rand.N(planted)).Key
				if db.View(bucket.Partition(), func(tx *store.Tx) error { tx.Get(key); return nil }) == nil {
					lookups.Add(1)
				}
			}
		})
	}
	var slowest time.Duration
	for wake.After(ctx, 200*time.Millisecond) {
		start := time.Now()
		if err := db.UpdateFirst(1, func(tx *store.Tx) error { tx.SetState(tx.State()); return nil }); err != nil {
			t.Error(err)
		}
		slowest = max(slowest, time.Since(start))
	}
	readers.Wait()
	t.Logf("%d lookups; slowest commit %s; called stuck: %v", lookups.Load(), slowest, len(db.Ailing()) > 0)
}

// TestScaleSpinningDisk adds records to a bucket of 200,000, in commits of several sizes.
func TestScaleSpinningDisk(t *testing.T) {
	needScale(t)
	d, dir := spinningDisk(t)
	bucket, stored := index.Bucket{}, 200_000
	plant(t, dir, items(bucket, stored, nil))
	db, err := store.Open(store.Config{Dir: dir, Reserve: 64 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	add := func(records int) {
		err := db.Update(bucket.Partition(), func(tx *store.Tx) error {
			for range records {
				tx.Merge(sampleItem(bucket, stored))
				stored++
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	for range 100 { // a file that has been in use
		add(32)
	}
	d.SetSlow(true)
	for _, records := range []int{1, 16, 128} {
		var took []time.Duration
		before, began := d.Work(), time.Now()
		for time.Since(began) < 20*time.Second {
			start := time.Now()
			add(records)
			took = append(took, time.Since(start))
		}
		slices.Sort(took)
		work, commits := d.Work().Since(before), len(took)
		t.Logf("commits of %d: %.0f records/s; median %s, slowest %s; %d seeks and %d KiB each",
			records, float64(commits*records)/time.Since(began).Seconds(), took[commits/2], took[commits-1],
			work.Seeks/int64(commits), work.Written/int64(commits)>>10)
	}
}
