package listing

import (
	"context"
	"math/rand/v2"
	"strings"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/record"
)

// A sample is of about sampledRecords, from ranges that have at most sampledRange each.
const sampledRecords, sampledRange = 2000, 1500

// Sample returns an even sample of the bucket's objects, and how many objects each stands for. Names are hashed, so
// any range of hashes is such a sample. Its cost does not follow the size of the bucket.
func (b *Bucket) Sample(ctx context.Context) (objects []format.Summary, weight float64, err error) {
	v, err := b.look(ctx, false)
	if err != nil {
		return nil, 0, err
	}
	cursor, records := index.Cursor{Within: drawRanges(b.id.ID(), v.Records)}, 0
	_, err = b.shared.index.Changes(ctx, b.id, &cursor, func(entries []index.Entry) error {
		for _, entry := range entries {
			records++
			s, err := format.OpenSummary(v.access.Keys, entry)
			if err == nil && !entry.Deleted && !s.IsMarker() && strings.HasPrefix(s.Name, format.KindObject) {
				objects = append(objects, s)
			}
		}
		return nil
	})
	if cursor.Within == nil {
		return objects, 1, err
	}
	return objects, float64(v.Records) / float64(max(records, 1)), err
}

// drawRanges returns nil if the whole bucket is small enough.
func drawRanges(bucket index.BucketID, records uint64) (drawn []record.Range) {
	if records <= sampledRecords {
		return nil
	}
	parent, each := record.Range{Bucket: bucket}, records/record.Fanout
	for each > sampledRange {
		parent, each = parent.Child(rand.N(record.Fanout)), each/record.Fanout
	}
	for _, i := range rand.Perm(record.Fanout)[:min(1+sampledRecords/each, record.Fanout)] {
		drawn = append(drawn, parent.Child(i))
	}
	return drawn
}
