package store

import (
	"bytes"
	"iter"
	"slices"

	"keyroute.example/keyroute/internal/index/record"
)

// PastBuckets walks the buckets that have kept items, in order. It reads one entry of each.
func (t *Tx) PastBuckets(from record.BucketID) iter.Seq[record.BucketID] {
	afterAllVersions := bytes.Repeat([]byte{0xff}, 2*len(record.Name{})+stampSize+1)
	return func(yield func(record.BucketID) bool) {
		for start, more := from[:], true; more; {
			more = false
			for rest := range t.scan(versionsTable, t.key(), start) {
				id := record.BucketID(rest)
				start, more = slices.Concat(id[:], afterAllVersions), yield(id)
				break
			}
		}
	}
}
