package found

// A shelf of the past has a bucket's kept records: its history, and what laptops have filed in a successor. Unlike the
// others it may have many versions of one name.

import (
	"iter"
	"math"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/mesh/identity"
)

// newest comes before every version of a name.
func newest(name record.Name) record.NameStamp {
	return record.NameStamp{Name: name, Stamp: record.Stamp{Counter: math.MaxUint64, Tie: math.MaxUint64}}
}

func (v Version) place() record.NameStamp { return record.NameStamp{Name: v.Name, Stamp: v.Stamp} }

// addPast lists the member's buckets that have kept records under one of the store's numbers.
func (r *shelvesReply) addPast(tx *store.Tx, start place, member identity.Key) {
	for id := range tx.PastBuckets(start.Bucket) {
		if len(r.Shelves) == pageLength {
			r.Next = &place{Number: start.Number, Bucket: id, Past: true}
			return
		}
		bucket := bucketOf(tx.Past(id, newest(record.Name{})))
		if bucket.Owner == member && bucket.ID() == id {
			r.Shelves = append(r.Shelves, Shelf{Bucket: bucket, Number: start.Number, Past: true})
		}
	}
}

// keptVersions walks a bucket's kept records, as they were when they were current.
func keptVersions(tx *store.Tx, id record.BucketID, from record.NameStamp) iter.Seq[record.Item] {
	return func(yield func(record.Item) bool) {
		for kept := range tx.Past(id, from) {
			signed, _ := record.Decode(kept.Body) // the reader verifies it
			if !yield(record.Unkeep(kept, signed)) {
				return
			}
		}
	}
}

// keptBody returns nil if the version is no longer kept.
func keptBody(tx *store.Tx, id record.BucketID, wanted Version) []byte {
	for item := range keptVersions(tx, id, wanted.place()) {
		v := VersionOf(item)
		if v == wanted {
			return item.Body
		}
		if v.place() != wanted.place() {
			break
		}
	}
	return nil
}
