package record

// A digest has two parts. The checksum adds up 128 bits for each stamp. It is cheap and finds accidents, but a writer who
// picks its stamps can make two sets share one. The hash adds up a point of the curve edwards25519 for each stamp, and
// two sets that share one would give away a discrete logarithm. journal/bug-digest-collision.md has the costs.
//
// Digests that were made below level.Fourth have no hash, and signed epochs and snapshots keep those for a while.

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"

	"keyroute.example/keyroute/internal/codec"
)

// Sum is the digest of a set of stamps. Sums add and subtract, so they are kept up to date at a
// constant cost for each write. The zero value is the empty set's.
type Sum struct {
	Count  uint64
	Weight uint64   // the total of the stamps' Writes: a difference estimates how many writes one side lacks
	Hi, Lo uint64   // the checksum
	Hash   [32]byte // zero if there is none
}

// SumOf is the digest of one stamp, or zero for the zero stamp.
func SumOf(key Key, v Stamp) Sum { return Change(key, Stamp{}, v) }

// ChecksumOf is SumOf without the hash, and takes a hundredth of the time.
func ChecksumOf(key Key, v Stamp) Sum {
	if v.IsZero() {
		return Sum{}
	}
	element := elementOf(key, v)
	h := sha256.Sum256(element[:])
	return Sum{Count: 1, Weight: v.Writes(), Hi: binary.BigEndian.Uint64(h[:]), Lo: binary.BigEndian.Uint64(h[8:])}
}

// element is a member of a set, as it is hashed.
type element [48]byte

func elementOf(key Key, v Stamp) (e element) {
	copy(e[:], key.Bucket[:])
	copy(e[16:], key.Name[:])
	binary.BigEndian.PutUint64(e[32:], v.Counter)
	binary.BigEndian.PutUint64(e[40:], v.Tie)
	return e
}

// Change is what to add to a sum when a key goes from one stamp to another.
func Change(key Key, from, to Stamp) Sum {
	var t Tally
	t.Change(key, from, to)
	return t.Sum()
}

// Hashed reports whether the digest resists a search for another set that has it. The empty set's does, by its count.
func (s Sum) Hashed() bool { return s.Hash != [32]byte{} || s == Sum{} }

// Checksum is the digest without its hash.
func (s Sum) Checksum() Sum {
	s.Hash = [32]byte{}
	return s
}

// Matches reports whether two digests are of one set, by all that both of them have. Whoever can pick one of the two can
// leave its hash out, so that one must be the claim of a party about itself, or be from before level.Fourth.
func (s Sum) Matches(o Sum) bool {
	if s.Hashed() && o.Hashed() {
		return s == o
	}
	return s.Checksum() == o.Checksum()
}

// Add is the digest of the union of two disjoint sets. It has a hash if both have. A Tally adds many up faster.
func (s Sum) Add(o Sum) Sum {
	if !s.Hashed() || !o.Hashed() {
		return s.addChecksum(o)
	}
	t := s.Tally()
	t.Merge(o.Tally())
	return t.Sum()
}

// Sub undoes Add.
func (s Sum) Sub(o Sum) Sum {
	if !s.Hashed() || !o.Hashed() {
		return s.subChecksum(o)
	}
	t := s.Tally()
	t.Merge(o.Tally().negated())
	return t.Sum()
}

func (s Sum) addChecksum(o Sum) Sum {
	lo, carry := bits.Add64(s.Lo, o.Lo, 0)
	return Sum{Count: s.Count + o.Count, Weight: s.Weight + o.Weight, Hi: s.Hi + o.Hi + carry, Lo: lo}
}

func (s Sum) subChecksum(o Sum) Sum {
	lo, borrow := bits.Sub64(s.Lo, o.Lo, 0)
	return Sum{Count: s.Count - o.Count, Weight: s.Weight - o.Weight, Hi: s.Hi - o.Hi - borrow, Lo: lo}
}

// Ahead estimates how many writes s has that o lacks.
func (s Sum) Ahead(o Sum) uint64 { return s.Weight - min(s.Weight, o.Weight) }

func (s Sum) String() string { return fmt.Sprintf("%016x%016x", s.Hi, s.Lo) }

// A digest is a CBOR array. One without a hash has four elements, so that what was signed below level.Fourth still verifies.

// fourElements is the first byte of such an array.
const fourElements = 0x84

type hashedSum struct {
	_                     struct{} `cbor:",toarray"`
	Count, Weight, Hi, Lo uint64
	Hash                  [32]byte
}

// MarshalCBOR encodes the digest.
func (s Sum) MarshalCBOR() ([]byte, error) {
	if s.Hash == [32]byte{} {
		return codec.Marshal([4]uint64{s.Count, s.Weight, s.Hi, s.Lo}), nil
	}
	return codec.Marshal(hashedSum{Count: s.Count, Weight: s.Weight, Hi: s.Hi, Lo: s.Lo, Hash: s.Hash}), nil
}

// UnmarshalCBOR decodes either form.
func (s *Sum) UnmarshalCBOR(data []byte) error {
	if len(data) > 0 && data[0] == fourElements {
		var words [4]uint64
		err := codec.UnmarshalShort(data, &words)
		*s = Sum{Count: words[0], Weight: words[1], Hi: words[2], Lo: words[3]}
		return err
	}
	var h hashedSum
	err := codec.UnmarshalShort(data, &h)
	*s = Sum{Count: h.Count, Weight: h.Weight, Hi: h.Hi, Lo: h.Lo, Hash: h.Hash}
	return err
}
