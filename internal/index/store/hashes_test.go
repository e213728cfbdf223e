package store

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/record/recordtest"
	"keyroute.example/keyroute/internal/level"
)

func scattered(n int, counter uint64) record.Item {
	name := sha256.Sum256(fmt.Append(nil, n))
	return item(byte(1+n%3), record.Name(name[:]), counter)
}

// storeAll writes items in as few commits as take them.
func storeAll(t testing.TB, s *Store, items []record.Item) {
	t.Helper()
	for len(items) > 0 {
		err := s.Update(1, func(tx *Tx) error {
			for ; len(items) > 0 && !tx.Brimming(); items = items[1:] {
				tx.Replace(items[0])
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

// withoutHashes makes changes as release 0.6 does, which leaves hashesTable as it is, and opens the file again.
func withoutHashes(t testing.TB, s *Store, items []record.Item) *Store {
	t.Helper()
	before := map[string][]byte{}
	s.View(1, func(tx *Tx) error {
		for key, value := range tx.scan(hashesTable, nil, nil) {
			before[string(key)] = append([]byte{}, value...)
		}
		return nil
	})
	storeAll(t, s, items)
	s.Update(1, func(tx *Tx) error {
		for key := range tx.scan(hashesTable, nil, nil) {
			defer tx.set(hashesTable, append([]byte{}, key...), before[string(key)])
		}
		return nil
	})
	s.Close()
	s, err := Open(s.config)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestTheHashesOfAnEarlierReleasesRecordsAreWorkedOut(t *testing.T) {
	var first, later []record.Item
	for n := range 3000 {
		first = append(first, scattered(n, 1))
		if n%40 == 0 {
			later = append(later, scattered(n, uint64(n%80)), scattered(-n, 1))
		}
	}
	s, control := open(t, Config{Dir: t.TempDir(), Boot: 1}), open(t, Config{Dir: t.TempDir()})
	defer control.Close()
	defer func() { s.Close() }()
	for round, items := range [][]record.Item{first, later} { // an upgrade; then a step back, and another
		s = withoutHashes(t, s, items)
		storeAll(t, control, items)
		if got := s.Status(1).Sum; got != control.Status(1).Sum.Checksum() {
			t.Fatalf("before the hashes are known, the digest is %+v", got)
		}
		done := make(chan struct{})
		go func() { s.CompleteHashes(t.Context()); close(done) }()
		for n := range 50 {
			meanwhile := []record.Item{scattered(7*n, uint64(100+round))}
			storeAll(t, s, meanwhile)
			storeAll(t, control, meanwhile)
		}
		<-done
		if got, want := s.Status(1).Sum, control.Status(1).Sum; got != want || !got.Hashed() {
			t.Fatalf("the digest is %+v, and not %+v", got, want)
		}
		if err := s.Scrub(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestSetsWithOneChecksumDifferFromTheFourthLevel(t *testing.T) {
	one, other := recordtest.Colliding(record.BucketID{1})
	now := level.Checks
	digests := func(s *Store) (all []record.Sum) {
		s.View(1, func(tx *Tx) error {
			all = []record.Sum{s.Status(1).Sum, tx.Sum(), tx.RangeSum(record.Range{Bucket: record.BucketID{1}})}
			for bucket := range tx.Buckets(record.BucketID{}) {
				all = append(all, bucket.Sum)
			}
			return nil
		})
		return all
	}
	var stores [2]*Store
	for i, items := range [][]record.Item{one, other} {
		stores[i] = open(t, Config{Dir: t.TempDir(), Level: func() level.Level { return now }})
		defer stores[i].Close()
		storeAll(t, stores[i], items)
	}
	for _, sum := range digests(stores[0]) {
		if sum != stores[1].Status(1).Sum || sum.Hashed() {
			t.Errorf("release 0.6 could not read %+v", sum)
		}
	}
	now = level.Fourth
	for _, sum := range digests(stores[0]) {
		if sum.Matches(stores[1].Status(1).Sum) {
			t.Errorf("two seats with different records have the digest %+v", sum)
		}
	}
}

// BenchmarkHashing is the work of the upgrade for each record, with its rests.
func BenchmarkHashing(b *testing.B) {
	const records = 100_000
	items := make([]record.Item, records)
	for n := range items {
		items[n] = scattered(n, 1)
	}
	for range b.N {
		b.StopTimer()
		s, _ := Open(Config{Dir: b.TempDir(), Boot: 1})
		s = withoutHashes(b, s, items)
		b.StartTimer()
		s.CompleteHashes(b.Context())
		s.Close()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/records/float64(b.N), "ns/record")
}
