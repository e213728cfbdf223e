package indexsim

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/lab/disk"
)

// TestScaleSpinningDisk adds records to a bucket of 200,000, in commits of several sizes. It needs root.
func TestScaleSpinningDisk(t *testing.T) {
	needScale(t)
	dir := filepath.Join(t.TempDir(), "disk")
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	d, err := disk.Mount(t.Context(), dir, disk.Laptop)
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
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
				r := sample(stored, 1)
				key := record.Key{Bucket: bucket.ID(), Name: r.Entry.Name}
				tx.Merge(record.Item{Key: key, Stamp: r.Entry.Stamp, Body: codec.Marshal(record.Signed{Record: r})})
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
