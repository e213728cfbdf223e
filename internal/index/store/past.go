package store

import (
	"encoding/binary"
	"iter"
	"slices"

	"keyroute.example/keyroute/internal/index/record"
)

// Kept items are named by hashes, so that they spread evenly over the digests. These tables are worked out from them.
var (
	keptTable     = []byte("kept1")     // upload -> how many kept items name it
	versionsTable = []byte("versions1") // bucket, name, inverted stamp, the kept item's name -> see listed
)

const nameSize = len(record.Name{})

// present is the value of an entry whose key says everything.
var present = []byte{}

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

// HasPast reports whether a record of the key is kept.
func (t *Tx) HasPast(key record.Key) bool {
	for range t.scan(versionsTable, t.key(key.Bucket[:], key.Name[:]), nil) {
		return true
	}
	return false
}

// Version is a bucket's current or kept record.
type Version struct {
	record.NameStamp
	// Item reads it, which a caller that skips it need not pay for.
	Item func() record.Item
	// Row is a lookup for a kept one.
	Row func() Row
}

// Versions walks the records of a bucket that follow the given one, in the order of record.NameStamp.Compare.
func (t *Tx) Versions(bucket record.BucketID, after record.NameStamp) iter.Seq[Version] {
	return func(yield func(Version) bool) {
		nextKept, stop := iter.Pull(t.past(bucket, after))
		defer stop()
		kept, more := nextKept()
		for more && kept.NameStamp == after {
			kept, more = nextKept()
		}
		for row := range t.Rows(record.Range{Bucket: bucket, First: after.Name}) {
			current := Version{NameStamp: record.NameStamp{Name: row.Key.Name, Stamp: row.Stamp}, Row: func() Row { return row }}
			current.Item = func() record.Item { return t.Item(row) }
			for ; more && kept.Compare(current.NameStamp) < 0; kept, more = nextKept() {
				if !yield(kept) {
					return
				}
			}
			if current.Compare(after) > 0 && !yield(current) {
				return
			}
		}
		for more && yield(kept) {
			kept, more = nextKept()
		}
	}
}

// Past walks a bucket's kept items from the given version on, in the order of Versions.
func (t *Tx) Past(bucket record.BucketID, from record.NameStamp) iter.Seq[record.Item] {
	return func(yield func(record.Item) bool) {
		for v := range t.past(bucket, from) {
			if !yield(v.Item()) {
				return
			}
		}
	}
}

// past is Past, without reading the items.
func (t *Tx) past(bucket record.BucketID, from record.NameStamp) iter.Seq[Version] {
	return func(yield func(Version) bool) {
		for rest := range t.scan(versionsTable, t.key(bucket[:]), place(from)) {
			name, stamp, hash := record.Name(rest), rest[nameSize:], record.Name(rest[nameSize+stampSize:])
			v := Version{NameStamp: record.NameStamp{Name: name}}
			v.Stamp = record.Stamp{Counter: ^binary.BigEndian.Uint64(stamp), Tie: ^binary.BigEndian.Uint64(stamp[8:])}
			v.Row = func() Row { return t.Row(record.Key{Bucket: record.Past(bucket.Partition()), Name: hash}) }
			v.Item = func() record.Item { return t.Item(v.Row()) }
			if !yield(v) {
				return
			}
		}
	}
}

// Keep files a record in the past, as of the partition's present epoch. All the seats of one epoch so give it the
// same stamp, and come to the same digest, in whatever order they meet it and the record that it lost to.
func (t *Tx) Keep(item record.Item) {
	if item.Key.IsKept() || !decodeBody(item).Record.Lasts() {
		return
	}
	t.Follow(record.Keep(item, t.state.Config.Now()))
}
