// Package snapshot defines what seats keep so that a bucket can be listed a page at a time: a sorted, sealed
// list of its names as they once were, and the names that have changed since.
//
// A snapshot decides nothing. It counts only where its digest, with the changes, is that of a seat's records.
// One that is lost is made again from the records.
package snapshot

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/mesh/identity"
)

// Limits that seats and gateways share.
const (
	// MinRecords is the size from which a bucket gets a snapshot. A seat drops that of a bucket of half this size.
	MinRecords = 128
	// MaxChanges is the most changes that a seat lists in one answer.
	MaxChanges = 2048
	// MaxMarks is the most changes that can be handed to a seat with a snapshot.
	MaxMarks = 100_000
	// MaxHead is the largest encoded Signed.
	MaxHead = 256 << 10
	// FullPack is the size at which a run goes on in another pack. It bounds the work that an interruption loses.
	FullPack = 512 << 10
	// MaxPack is the largest pack.
	MaxPack = 2 << 20
	// LastNumber ends the numbers of snapshots. Any snapshot replaces one that has reached it.
	LastNumber = 1 << 62
	// TurnLife is how long a turn lasts unless it is renewed.
	TurnLife = 4 * time.Second
)

const (
	format  = 1
	purpose = "keyroute listing snapshot v1"
)

// Hash names a pack, which is a file of sealed pages, or a root.
type Hash [16]byte

// HashOf hashes data.
func HashOf(data []byte) Hash {
	sum := sha256.Sum256(data)
	return Hash(sum[:len(Hash{})])
}

// Fingerprint covers all that a listing takes from a record.
func Fingerprint(entry record.Entry) Hash { return HashOf(codec.Marshal(entry)) }

// Root describes a snapshot.
type Root struct {
	Format int          `cbor:"1,keyasint"`
	Number uint64       `cbor:"2,keyasint,omitzero"` // one more than that of the root that it replaces
	Sum    record.Sum   `cbor:"3,keyasint,omitzero"` // of the stamps that it holds
	Packs  []Hash       `cbor:"4,keyasint,omitempty"`
	Sealed []byte       `cbor:"5,keyasint,omitempty"` // where the pages are, for gateways alone
	Writer identity.Key `cbor:"6,keyasint,omitzero"`  // a member
	Device identity.Key `cbor:"7,keyasint,omitzero"`
}

// Rank orders a bucket's snapshots. The zero value means none.
type Rank struct {
	_      struct{} `cbor:",toarray"`
	Number uint64
	Hash   Hash
}

// Compare orders ranks.
func (r Rank) Compare(other Rank) int {
	return cmp.Or(cmp.Compare(r.Number, other.Number), bytes.Compare(r.Hash[:], other.Hash[:]))
}

// Replaces reports whether a seat that holds the other snapshot should take this one.
func (r Rank) Replaces(held Rank) bool {
	return r.Compare(held) > 0 || held.Number >= LastNumber && r.Number < LastNumber
}

// Snapshot is a decoded root. The zero value is that of a bucket with no snapshot, and holds no stamps.
type Snapshot struct {
	Root
	Rank   Rank
	Signed []byte // the signature, then the encoded root
}

const signatureSize = len(identity.Signature{})

// Sign makes a snapshot. secret is a member's.
func Sign(secret identity.Secret, bucket record.BucketID, root Root) Snapshot {
	root.Format, root.Writer = format, secret.Key()
	encoded := codec.Marshal(root)
	signature := secret.Sign(purpose, slices.Concat(bucket[:], encoded))
	return Snapshot{Root: root, Rank: Rank{Number: root.Number, Hash: HashOf(encoded)}, Signed: append(signature[:], encoded...)}
}

// Decode reads a signed root without checking the signature.
func Decode(signed []byte) (Snapshot, error) {
	if len(signed) < signatureSize || len(signed) > MaxHead {
		return Snapshot{}, errors.New("a snapshot's head is too short or too long")
	}
	var root Root
	if err := codec.UnmarshalShort(signed[signatureSize:], &root); err != nil {
		return Snapshot{}, fmt.Errorf("malformed snapshot: %w", err)
	}
	if root.Format != format {
		return Snapshot{}, fmt.Errorf("the snapshot has format %d, which needs a newer keyroute", root.Format)
	}
	return Snapshot{Root: root, Rank: Rank{Number: root.Number, Hash: HashOf(signed[signatureSize:])}, Signed: signed}, nil
}

// Verify is Decode, and checks that the root's Writer signed it for this bucket.
func Verify(bucket record.BucketID, signed []byte) (Snapshot, error) {
	s, err := Decode(signed)
	if err == nil && !s.Writer.Verify(purpose, slices.Concat(bucket[:], signed[signatureSize:]), identity.Signature(signed)) {
		return Snapshot{}, errors.New("the snapshot's signature is forged")
	}
	return s, err
}

// Entry says what a snapshot holds for a name.
type Entry struct {
	_     struct{} `cbor:",toarray"`
	Name  record.Name
	Stamp record.Stamp // zero if it does not hold the name
	Live  bool         // it is not a deletion
}

// Change is a name whose stamp at a seat is not the snapshot's.
type Change struct {
	_   struct{} `cbor:",toarray"`
	Was Entry
	Now record.Stamp // zero if the seat has no record
}

// HashChanges stands for a list of changes, which their digest cannot: other lists add up to the same.
func HashChanges(changes []Change) Hash {
	if len(changes) == 0 {
		return Hash{}
	}
	return HashOf(codec.Marshal(changes))
}

// After is the digest of the snapshot's stamps with the changes made.
func (s Snapshot) After(bucket record.BucketID, changes []Change) record.Sum {
	tally := s.Sum.Tally()
	for _, c := range changes {
		tally.Change(record.Key{Bucket: bucket, Name: c.Was.Name}, c.Was.Stamp, c.Now)
	}
	return tally.Sum()
}

// Before is the digest of a set of stamps with the changes undone.
func Before(bucket record.BucketID, sum record.Sum, changes []Change) record.Sum {
	tally := sum.Tally()
	for _, c := range changes {
		tally.Change(record.Key{Bucket: bucket, Name: c.Was.Name}, c.Now, c.Was.Stamp)
	}
	return tally.Sum()
}

// Span is part of a pack.
type Span struct {
	_              struct{} `cbor:",toarray"`
	Pack           Hash
	Offset, Length uint32
}
