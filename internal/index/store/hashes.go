package store

// The hashes of the stored digests have a table of their own. Below level.Fourth, release 0.6 may come back to the file,
// and it keeps only the checksums up to date. So each hash is stored with the checksum that it belongs to, and counts
// only while that is still the range's. Those that are missing or stale are worked out in the background.

import (
	"bytes"
	"context"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/wake"
)

// hashesTable has the keys of totalsTable and of slicesTable -> sum, hash.
var hashesTable = []byte("hashes1")

const (
	// hashStep is about how many records are hashed for one commit.
	hashStep = 20_000
	// hashRest is how many times as long as each step the hashing rests.
	hashRest = 1
)

// shows reports whether a partition's digests are given out with their hashes. total is the whole partition's.
func (s *Store) shows(total record.Sum) bool {
	return total.Hashed() && (s.config.Level == nil || s.config.Level() >= level.Fourth)
}

// shown is a digest as it is given out.
func (t *Tx) shown(sum record.Sum) record.Sum {
	if t.settle(); !t.store.shows(t.total) {
		return sum.Checksum()
	}
	return sum
}

// digest is a stored range's digest as it is given out.
func (t *Tx) digest(key []byte, checksum record.Sum) record.Sum {
	if t.settle(); !t.store.shows(t.total) {
		return checksum
	}
	return t.withHash(key, checksum)
}

// withHash adds the stored hash to a range's checksum, if it belongs to that.
func (t *Tx) withHash(key []byte, checksum record.Sum) record.Sum {
	value := t.lookup(hashesTable, key)
	if len(value) == sumSize+len(checksum.Hash) && decodeSum(value[:sumSize]) == checksum {
		copy(checksum.Hash[:], value[sumSize:])
	}
	return checksum
}

func (t *Tx) setHash(key []byte, sum record.Sum) {
	switch {
	case sum.Count == 0:
		t.set(hashesTable, key, nil)
	case sum.Hashed():
		t.set(hashesTable, key, append(encodeSum(sum), sum.Hash[:]...))
	}
	if len(key) == prefixSize {
		t.total = sum
	}
}

// tally notes a change to a range that had the given checksum. Packing a point costs far more than adding to it, so a
// copy's many changes to one range are stored together, by settle.
func (t *Tx) tally(key []byte, checksum record.Sum, change record.Tally) {
	if t.unsettled == nil {
		t.unsettled = map[string]*record.Tally{}
	}
	if t.unsettled[string(key)] == nil {
		t.unsettled[string(key)] = new(t.withHash(key, checksum).Tally())
	}
	t.unsettled[string(key)].Merge(change)
}

// settle stores the hashes that have changed. It must come before a commit, and before one is read.
func (t *Tx) settle() {
	for key, tally := range t.unsettled {
		sum := tally.Sum()
		if sum.Count == 0 { // whatever it lacked before
			sum = record.Sum{}
		}
		t.setHash([]byte(key), sum)
	}
	t.unsettled = nil
}

// CompleteHashes works out the hashes that an earlier release has left missing or stale, and returns when it has them all
// or ctx ends. Until a partition has its hashes, its digests are given out without.
func (s *Store) CompleteHashes(ctx context.Context) {
	select {
	case <-s.opened:
	case <-ctx.Done():
		return
	}
	for _, number := range s.Stocked() {
		for !s.hasHashes(number) {
			err := s.hashSlices(ctx, number)
			if err == nil {
				err = s.Update(number, (*Tx).hashTotals)
			}
			if err != nil && !wake.After(ctx, mendGap) { // the store reports its own faults
				return
			}
		}
	}
}

func (s *Store) hasHashes(number uint16) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.partition(number).total.Hashed()
}

// hashSlices reads outside the commits, so that no write waits for it. A slice that is written meanwhile stays stale,
// and the next pass finds it in memory.
func (s *Store) hashSlices(ctx context.Context, number uint16) error {
	for from := []byte{}; from != nil; {
		began, sums := time.Now(), map[string]record.Sum{}
		err := s.View(number, func(t *Tx) error {
			from = t.hashSome(from, sums)
			return nil
		})
		if err != nil {
			return err
		}
		err = s.Update(number, func(t *Tx) error {
			for key, sum := range sums {
				if decodeSum(t.lookup(slicesTable, []byte(key))) == sum.Checksum() {
					t.setHash([]byte(key), sum)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		if !wake.After(ctx, hashRest*time.Since(began)) {
			return ctx.Err()
		}
	}
	return nil
}

// hashSome works out the digests of some slices that have no hash, and returns where to go on.
func (t *Tx) hashSome(from []byte, sums map[string]record.Sum) (next []byte) {
	read := uint64(0)
	for rest, value := range t.scan(slicesTable, t.key(), from) {
		if read >= hashStep || len(sums) >= scrubStep {
			return bytes.Clone(rest)
		}
		if key := t.key(rest); !t.withHash(key, decodeSum(value)).Hashed() {
			sums[string(key)] = t.checkedSlice(rest, decodeSum(value))
			read += sums[string(key)].Count
		}
	}
	return nil
}

// checkedSlice works a slice's digest out from its records. It panics, as at any damage, unless that matches the stored one.
func (t *Tx) checkedSlice(rest []byte, stored record.Sum) record.Sum {
	var tally record.Tally
	bucket := record.BucketID(rest)
	for row := range t.Rows(record.Range{Bucket: bucket, First: record.Name{rest[len(bucket)]}, Depth: sliceDepth}) {
		tally.Add(row.Key, row.Stamp)
	}
	sum := tally.Sum()
	if !sum.Matches(stored) {
		panic("some records do not match their digest")
	}
	return sum
}

// hashTotals adds the slices' hashes up to those of their buckets, and those up to the partition's. A total gets none
// while a part lacks one.
func (t *Tx) hashTotals() error {
	var partition record.Tally
	for bucket, value := range t.scan(totalsTable, t.key(), make([]byte, len(record.BucketID{}))) {
		sum := t.withHash(t.key(bucket), decodeSum(value))
		if !sum.Hashed() {
			sum = t.addSlices(bucket)
			t.setHash(t.key(bucket), sum)
			if sum.Hashed() && t.Full() { // the next pass goes on
				return nil
			}
		}
		partition.Merge(sum.Tally())
	}
	if !partition.Sum().Matches(t.sum) {
		panic("a partition's digests disagree")
	}
	t.setHash(t.key(), partition.Sum())
	return nil
}

// addSlices adds up the stored digests of a bucket's slices.
func (t *Tx) addSlices(bucket []byte) record.Sum {
	var tally record.Tally
	for first, value := range t.scan(slicesTable, t.key(bucket), nil) {
		tally.Merge(t.withHash(t.key(bucket, first), decodeSum(value)).Tally())
	}
	return tally.Sum()
}
