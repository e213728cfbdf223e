package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// scrubStep is about how many entries one transaction of a scrub reads. A long one would hold up commits.
	scrubStep = 500
	// scrubRest is how many times as long as each step a scrub rests.
	scrubRest = 9
)

// Scrub reads the whole file, slowly. Lookups check only what they pass, so this finds the rot in the rest.
// Damage is mended as when a lookup meets it.
func (s *Store) Scrub(ctx context.Context) error {
	step := func(number uint16, read func(*Tx) error) error {
		began := time.Now()
		err := s.View(number, func(t *Tx) error { t.tx.Uncached = true; return read(t) })
		wake.After(ctx, scrubRest*time.Since(began))
		return errors.Join(err, ctx.Err())
	}
	for _, number := range s.Stocked() {
		if err := step(number, (*Tx).checkTotals); err != nil {
			return err
		}
		for from := []byte{}; from != nil; {
			if err := step(number, func(t *Tx) error { from = t.checkSlices(from); return nil }); err != nil {
				return err
			}
		}
	}
	for _, table := range slices.DeleteFunc(slices.Clone(tables), func(table []byte) bool { return bytes.Equal(table, recordsTable) }) {
		for from := []byte{0}; from != nil; {
			if err := step(0, func(t *Tx) error { from = t.checkEntries(table, from); return nil }); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkTotals adds the slices' digests up to the buckets', and those up to the partition's.
func (t *Tx) checkTotals() error {
	var partition record.Tally
	for bucket, value := range t.scan(totalsTable, t.key(), make([]byte, len(record.BucketID{}))) {
		sum := t.withHash(t.key(bucket), decodeSum(value))
		if partition.Merge(sum.Tally()); !t.addSlices(bucket).Matches(sum) {
			return fmt.Errorf("%w: a bucket's digests disagree", ErrDamaged)
		}
	}
	if !partition.Sum().Matches(t.total) {
		return fmt.Errorf("%w: a partition's digests disagree", ErrDamaged)
	}
	return nil
}

// checkSlices compares some records with their digests, and returns where to go on.
func (t *Tx) checkSlices(from []byte) (next []byte) {
	read := uint64(0)
	for rest, value := range t.scan(slicesTable, t.key(), from) {
		if read >= scrubStep {
			return bytes.Clone(rest)
		}
		read += t.checkedSlice(rest, t.withHash(t.key(rest), decodeSum(value))).Count
	}
	return nil
}

// checkEntries reads some of a table, and returns where to go on.
func (t *Tx) checkEntries(table, from []byte) (next []byte) {
	read := 0
	for key := range t.scan(table, nil, from) {
		if read++; read > scrubStep {
			return bytes.Clone(key)
		}
	}
	return nil
}
