// Package record defines what the index stores: signed writes of names, and digests of sets of them.
package record

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"keyroute.example/keyroute/mesh/identity"
)

// Limits that every node must agree on.
const (
	Partitions = 1024    // groups of seats that share the buckets
	MaxSize    = 2 << 20 // of an encoded, signed record
	MaxSummary = 8 << 10 // of the part that listings carry
	// MaxUploads is the parts of the largest object. Each costs a seat a write, for which all other writes wait.
	MaxUploads = 10000
)

// Bucket names a bucket. Its owner always has full access.
type Bucket struct {
	_     struct{} `cbor:",toarray"`
	Owner identity.Key
	Salt  [16]byte
}

// BucketID is the hash of a Bucket.
type BucketID [16]byte

// ID hashes the owner's key and the salt.
func (b Bucket) ID() BucketID {
	sum := sha256.Sum256(bytes.Join([][]byte{[]byte("keyroute bucket v1"), b.Owner[:], b.Salt[:]}, nil))
	return BucketID(sum[:16])
}

// Partition is where the bucket's records live.
func (b Bucket) Partition() uint16 { return b.ID().Partition() }

// Partition is where the bucket's records live.
func (id BucketID) Partition() uint16 { return binary.BigEndian.Uint16(id[:]) % Partitions }

// Name is the keyed hash of an object's name.
type Name [16]byte

// PolicyName is the name of the one record in a bucket that only its owner may write.
var PolicyName Name

// Grant lets another member into a bucket.
type Grant struct {
	_      struct{} `cbor:",toarray"`
	Member identity.Key
	Write  bool
}

// Everyone, as the member of a grant or a permit, stands for all members. It is no valid key.
var Everyone identity.Key

// Allows reports whether the grants let a member read, or write. A grant by name takes the place of one to everyone.
func Allows(grants []Grant, member identity.Key, write bool) bool {
	for _, to := range []identity.Key{member, Everyone} {
		if i := slices.IndexFunc(grants, func(g Grant) bool { return g.Member == to }); i >= 0 {
			return grants[i].Write || !write
		}
	}
	return false
}

// Entry is the part of a record that a listing needs.
type Entry struct {
	_       struct{} `cbor:",toarray"`
	Name    Name
	Stamp   Stamp
	Deleted bool
	Summary []byte // sealed by the writer, who binds it to the three fields above
}

// Record is one write of one name.
type Record struct {
	_          struct{} `cbor:",toarray"`
	Entry      Entry
	Detail     []byte     // sealed by the writer
	Uploads    [][16]byte // the uploads whose blocks this record keeps alive
	Grants     []Grant    // only under PolicyName
	Provenance `cbor:"-"`
	Lineage    `cbor:"-"`
	Protection `cbor:"-"`
	// Floor, only under PolicyName, rises each time that the bucket is deleted. Records whose counters are
	// below it count as never written.
	Floor   uint64   `cbor:"-"`
	Closing *Closing `cbor:"-"` // likewise
	// Amended was set only by 0.4, in a change of metadata whose stamp is from before a rescue. It is the epoch in which
	// that change was reserved.
	Amended uint64 `cbor:"-"`
	// Under is not stored. A plain record that suits only one policy of its bucket has that policy's stamp here, and
	// gets no new certificate under a later one.
	Under Stamp `cbor:"-"`

	contents *[sha256.Size]byte // their hash, in the stand-in that an Outline gives
}

// Ended reports whether the record ended with the deletion that set the floor. One that was written after a rescue did not end
// with a deletion from before that, whatever its stamp.
func (r Record) Ended(floor uint64) bool {
	if !r.Lock.IsZero() { // its bucket was not empty, so only a stolen device can have raised the floor
		return false
	}
	return r.Entry.Stamp.Counter < floor && r.Amended/RecoveryLeap <= Stamp{Counter: floor}.Epoch()/RecoveryLeap
}

// Key locates a record within a partition.
type Key struct {
	_      struct{} `cbor:",toarray"`
	Bucket BucketID
	Name   Name
}

// Compare orders keys by bucket, and then by name.
func (k Key) Compare(other Key) int {
	return cmp.Or(bytes.Compare(k.Bucket[:], other.Bucket[:]), bytes.Compare(k.Name[:], other.Name[:]))
}

// Releases is the bucket in which seats note when an upload was last named by a record that lost
// to a newer one. A note's name is the upload and its counter is the generation. Notes are copied
// like records, but have no body.
var Releases BucketID

// Item is a record as seats store and exchange it.
type Item struct {
	_     struct{} `cbor:",toarray"`
	Key   Key
	Stamp Stamp
	Body  []byte // an encoded Signed
}

// NameStamp says which write of a name someone holds.
type NameStamp struct {
	_     struct{} `cbor:",toarray"`
	Name  Name
	Stamp Stamp
}
