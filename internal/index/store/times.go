package store

// A history is mostly asked for what has changed lately. So for each 4,096th of a bucket's names, the store keeps a time
// that none of its records has passed. Those times only rise, and a search reads just the rows under the late ones.

import (
	"bytes"
	"encoding/binary"
	"iter"

	"keyroute.example/keyroute/internal/index/record"
)

var timesTable = []byte("times1") // the keys of slicesTable -> a second for each child of the slice

const timesSize = 4 * record.Fanout

func childTime(times []byte, child int) second {
	if times == nil {
		return 0
	}
	return second(binary.BigEndian.Uint32(times[4*child:]))
}

func (t *Tx) noteTime(r Row) {
	if r.changed == 0 || r.Key.IsKept() {
		return
	}
	key, child := t.key(r.Key.Bucket[:], r.Key.Name[:1]), record.Range{Depth: sliceDepth}.Branch(r.Key.Name)
	if times := t.lookup(timesTable, key); childTime(times, child) < r.changed {
		later := make([]byte, timesSize)
		copy(later, times)
		binary.BigEndian.PutUint32(later[4*child:], uint32(r.changed))
		t.set(timesTable, key, later)
	}
}

// MayFollow reports whether the record may have been taken after a time in Unix milliseconds, by the seats' clocks or by
// its writer's. Only its body says for sure.
func (r Row) MayFollow(millis int64) bool { return !r.inLog() || r.changed.mayFollow(millis) }

// RowsAfter walks a bucket's rows in order, from a name on. It may leave out those that fail Row.MayFollow, and guarded names.
func (t *Tx) RowsAfter(bucket record.BucketID, from record.Name, millis int64) iter.Seq[Row] {
	if !t.usesLogs() || t.lookup(unconvertedTable, t.key()) != nil {
		return t.Rows(record.Range{Bucket: bucket, First: from})
	}
	return func(yield func(Row) bool) {
		for first := range t.scan(slicesTable, t.key(bucket[:]), from[:1]) {
			slice := record.Range{Bucket: bucket, First: record.Name{first[0]}, Depth: sliceDepth}
			times := t.lookup(timesTable, t.key(bucket[:], first))
			for i := range record.Fanout {
				if !childTime(times, i).mayFollow(millis) {
					continue
				}
				for row := range t.Rows(slice.Child(i)) {
					if bytes.Compare(row.Key.Name[:], from[:]) >= 0 && !yield(row) {
						return
					}
				}
			}
		}
	}
}

// NamesWithPast walks the names in a bucket that have kept items, in order and from one on.
func (t *Tx) NamesWithPast(bucket record.BucketID, from record.Name) iter.Seq[record.Name] {
	return func(yield func(record.Name) bool) {
		var last []byte
		for rest := range t.scan(versionsTable, t.key(bucket[:]), from[:]) {
			if name := rest[:nameSize]; !bytes.Equal(name, last) {
				if last = name; !yield(record.Name(name)) {
					return
				}
			}
		}
	}
}
