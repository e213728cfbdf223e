package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store/turns"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// scrubStep is about how many entries one transaction of a scrub reads. A long one would hold up commits.
	scrubStep = 500
	// scrubRest is how many times as long as each step a scrub rests.
	scrubRest = 9
)

// Scrub reads the whole file and the logs, slowly. Lookups check only what they pass, so this finds the rot in the rest.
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
	return s.scrubLogs(ctx)
}

// scrubLogs marks the logs whose files have changed. Their live bodies are then moved, which shows whether one is hurt.
func (s *Store) scrubLogs(ctx context.Context) error {
	owners := map[*bodyLog]uint16{}
	var logs []*bodyLog
	err := s.View(0, func(t *Tx) error {
		for number, l := range t.allLogs() {
			if l.Written > 0 {
				logs, owners[l] = append(logs, l), number
			}
		}
		return nil
	})
	for _, l := range logs {
		if err != nil || s.isIntact(ctx, l) || ctx.Err() != nil {
			continue
		}
		err = s.UpdateLater(owners[l], func(t *Tx) error {
			if now := t.changeLog(l.number); now != nil { // or it has been deleted meanwhile
				now.Rotten = true
			}
			return nil
		})
	}
	return errors.Join(err, ctx.Err())
}

// isIntact reads a log's file in order. It leaves nothing in the cache that it has had to seek for.
func (s *Store) isIntact(ctx context.Context, l *bodyLog) bool {
	file, err := os.Open(s.logPath(l.number))
	if err != nil {
		return false
	}
	defer file.Close()
	turns.NoReadAhead(file)
	buffer, crc := make([]byte, stretch), uint32(0)
	for at := int64(0); at < int64(l.Written); at += stretch {
		part := buffer[:min(stretch, int64(l.Written)-at)]
		took, err := s.turns.ReadAt(turns.Reader{Began: time.Now(), Left: ctx.Done()}, file, part, at)
		if took >= seekTime {
			turns.Evict(file, at, stretch)
		}
		if crc = crc32.Update(crc, castagnoli, part); err != nil || !wake.After(ctx, scrubRest*took) {
			return false
		}
	}
	return crc == l.CRC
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
