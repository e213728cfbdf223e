package store

import (
	"iter"
	"slices"

	"keyroute.example/keyroute/internal/index/record"
)

// Kept items are named by hashes, so that they spread evenly over the digests. These tables are worked out from them.
var (
	keptTable     = []byte("kept1")     // upload -> how many kept items name it
	versionsTable = []byte("versions1") // bucket, name, inverted stamp, the kept item's name -> nothing
)

// present is the value of an entry whose key says everything.
var present = []byte{}

// uploadsTable is where the uploads of the item under key are counted.
func uploadsTable(key record.Key) []byte {
	if key.IsKept() {
		return keptTable
	}
	return namedTable
}

// place is where a version lies among its bucket's in versionsTable.
func place(v record.NameStamp) []byte {
	return slices.Concat(v.Name[:], words(^v.Stamp.Counter, ^v.Stamp.Tie))
}

// list enters a kept item in versionsTable, or takes it out if value is nil. It ignores any other item.
func (t *Tx) list(kept record.Item, signed record.Signed, value []byte) {
	if !kept.Key.IsKept() || len(kept.Body) == 0 {
		return
	}
	was := record.Unkeep(kept, signed)
	version := place(record.NameStamp{Name: was.Key.Name, Stamp: was.Stamp})
	t.set(versionsTable, t.key(was.Key.Bucket[:], version, kept.Key.Name[:]), value)
}

// Kept reports whether a kept item names the upload.
func (t *Tx) Kept(upload [16]byte) bool { return t.get(keptTable, t.key(upload[:])) != nil }

// HasPast reports whether a record of the key is kept.
func (t *Tx) HasPast(key record.Key) bool {
	for range t.scan(versionsTable, t.key(key.Bucket[:], key.Name[:]), nil) {
		return true
	}
	return false
}

// Past walks a bucket's kept items in the order of record.NameStamp.Compare, from the given version on.
func (t *Tx) Past(bucket record.BucketID, from record.NameStamp) iter.Seq[record.Item] {
	return func(yield func(record.Item) bool) {
		for rest := range t.scan(versionsTable, t.key(bucket[:]), place(from)) {
			name := record.Name(rest[len(rest)-len(record.Name{}):])
			if !yield(t.Get(record.Key{Bucket: record.Past(bucket.Partition()), Name: name})) {
				return
			}
		}
	}
}
