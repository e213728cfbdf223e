package store

// Each partition has a list of the keys that this host has stored last. With it, a host that was away finds what it has
// missed, and nobody scans the records. The list is only a hint, as digests say whether a copy is whole. So it may lack
// keys, and mending drops it.

import (
	"encoding/binary"
	"iter"
	"slices"

	"keyroute.example/keyroute/internal/index/record"
)

var latestTable = []byte("latest1") // inverted serial, so that the newest comes first -> bucket, name

const (
	// The list has a key for every latestShare records, within these bounds. Whoever has missed more finds a
	// difference in most ranges, so that a scan costs little beside the copying.
	latestShare, leastLatest, mostLatest = 8, 512, 1 << 17
	// The list is cut once it is too long by latestSlack.
	latestSlack = 64
)

// Remembered is how many of its latest writes a partition of this size lists.
func Remembered(sum record.Sum) uint64 {
	return min(max(sum.Count/latestShare, leastLatest), mostLatest)
}

// Latest walks the keys that were stored last, newest first, each with its serial. A key may come more than once.
// It starts below the given serial, or with zero at the newest.
func (t *Tx) Latest(below uint64) iter.Seq2[uint64, record.Key] {
	return func(yield func(uint64, record.Key) bool) {
		for inverted, value := range t.scan(latestTable, t.key(), words(^(below - 1))) {
			bucket := record.BucketID(value)
			key := record.Key{Bucket: bucket, Name: record.Name(value[len(bucket):])}
			if !yield(^binary.BigEndian.Uint64(inverted), key) {
				return
			}
		}
	}
}

// Recent walks the keys of the last few hundred writes, newest first and each once.
func (t *Tx) Recent() iter.Seq[record.Key] {
	return func(yield func(record.Key) bool) {
		seen, looked := map[record.Key]bool{}, 0
		for _, key := range t.Latest(0) {
			looked++
			if looked > leastLatest || (!seen[key] && !yield(key)) {
				return
			}
			seen[key] = true
		}
	}
}

// update applies one update, and lists what it has written.
func (t *Tx) update(apply func(*Tx) error) error {
	before := t.sum
	err := apply(t)
	changed := len(t.unsettled) > 0 || t.sum != before
	if t.settle(); changed {
		t.listWritten()
	}
	t.written, t.jumbled, t.bulk = nil, nil, false
	return err
}

func (t *Tx) listWritten() {
	var newest uint64
	for serial := range t.Latest(0) {
		newest = serial
		break
	}
	for _, key := range t.written {
		newest++
		t.set(latestTable, t.key(words(^newest)), slices.Concat(key.Bucket[:], key.Name[:]))
	}
	kept, slack := Remembered(t.sum), uint64(latestSlack)
	if t.sum.Count == 0 {
		kept, slack = 0, 0
	}
	if newest <= kept+slack || t.lookup(latestTable, t.key(words(^(newest-kept-slack)))) == nil {
		return
	}
	for serial := range t.Latest(newest - kept + 1) {
		t.set(latestTable, t.key(words(^serial)), nil)
	}
}
