// Package found lets a member read whatever single laptops have of their buckets: a seat's copy, a former seat's, or
// records that were set aside. It takes no quorum, so it works while a partition is stuck.
//
// A found record is one that somebody signed. It may be outdated, or of a write that failed. So nothing here writes
// to the index, and no answer about a live bucket rests on it.
package found

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/rpc"
)

const (
	// pageLength is how many versions, or shelves, one reply lists.
	pageLength = 1000
	// fetchBudget is the size at which a reply takes no further record.
	fetchBudget = 256 << 10
)

// The calls. Each is answered only to a device of the bucket's owner.
var (
	shelvesCall = rpc.Typed[place, shelvesReply]{Method: rpc.Method{
		ID: 166, Name: "found.shelves", Access: rpc.Members, ReadOnly: true, MaxReply: 256 << 10,
	}}
	listCall = rpc.Typed[listRequest, listReply]{Method: rpc.Method{
		ID: 167, Name: "found.list", Access: rpc.Members, ReadOnly: true, MaxReply: 128 << 10,
	}}
	fetchCall = rpc.Typed[fetchRequest, [][]byte]{Method: rpc.Method{
		ID: 168, Name: "found.fetch", Access: rpc.Members, ReadOnly: true, MaxReply: 2 * record.MaxSize,
	}}
)

// Shelf is one of the places in which a laptop has records of a bucket.
type Shelf struct {
	Bucket record.Bucket `cbor:"1,keyasint"`
	Number uint16        `cbor:"2,keyasint"` // in the laptop's store
	Sum    record.Sum    `cbor:"3,keyasint"` // zero for the past
	Past   bool          `cbor:"4,keyasint,omitzero"`
	// Passed is the generations of the latest epoch that the laptop knows, and Whole says that the shelf has all of the
	// bucket's records with which that began. Release 0.5 says neither.
	Passed uint64 `cbor:"5,keyasint,omitzero"`
	Whole  bool   `cbor:"6,keyasint,omitzero"`
}

// Aside reports whether the shelf is anything but the laptop's copy of the partition: records that it set aside because
// the seats lacked them, or the past.
func (s Shelf) Aside() bool { return s.Past || s.Number >= record.Partitions }

// SetAside reports whether its records may be later than the seats'.
func (s Shelf) SetAside() bool { return !s.Past && s.Number >= record.Partitions }

// Version tells one signed record from every other.
type Version struct {
	_     struct{} `cbor:",toarray"`
	Name  record.Name
	Stamp record.Stamp
	Print record.Print // a revoked device can sign a second record under a stamp that is in use
}

// VersionOf names an item.
func VersionOf(item record.Item) Version {
	return Version{Name: item.Key.Name, Stamp: item.Stamp, Print: record.PrintOf(item.Body)}
}

// place is where a listing of shelves goes on.
type place struct {
	Number uint16          `cbor:"1,keyasint,omitzero"`
	Bucket record.BucketID `cbor:"2,keyasint,omitzero"`
	Past   bool            `cbor:"3,keyasint,omitzero"` // which follows the number's other shelves
}

type shelvesReply struct {
	Shelves []Shelf `cbor:"1,keyasint,omitempty"`
	Next    *place  `cbor:"2,keyasint,omitempty"`
}

type listRequest struct {
	Shelf Shelf            `cbor:"1,keyasint"`
	From  record.NameStamp `cbor:"2,keyasint"`
}

type listReply struct {
	Versions []Version         `cbor:"1,keyasint,omitempty"`
	Next     *record.NameStamp `cbor:"2,keyasint,omitempty"`
}

// fetchRequest is answered with the bodies of the first of its versions. One that has gone meanwhile is empty.
// Except in the past only their names count, and the body may be a later one.
type fetchRequest struct {
	Shelf    Shelf     `cbor:"1,keyasint"`
	Versions []Version `cbor:"2,keyasint"`
}
