package record

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
)

// Sum is the digest of a set of stamps. Sums add and subtract, so they are kept up to date at a
// constant cost for each write. The zero value is the empty set's.
type Sum struct {
	_      struct{} `cbor:",toarray"`
	Count  uint64
	Weight uint64 // the total of the stamps' Writes: a difference estimates how many writes one side lacks
	Hi, Lo uint64
}

// SumOf is the digest of one stamp, or zero for the zero stamp.
func SumOf(key Key, v Stamp) Sum {
	if v.IsZero() {
		return Sum{}
	}
	var b [48]byte
	copy(b[:], key.Bucket[:])
	copy(b[16:], key.Name[:])
	binary.BigEndian.PutUint64(b[32:], v.Counter)
	binary.BigEndian.PutUint64(b[40:], v.Tie)
	h := sha256.Sum256(b[:])
	return Sum{Count: 1, Weight: v.Writes(), Hi: binary.BigEndian.Uint64(h[:]), Lo: binary.BigEndian.Uint64(h[8:])}
}

// Change is what to add to a sum when a key goes from one stamp to another.
func Change(key Key, from, to Stamp) Sum { return SumOf(key, to).Sub(SumOf(key, from)) }

// Add is the digest of the union of two disjoint sets.
func (s Sum) Add(o Sum) Sum {
	lo, carry := bits.Add64(s.Lo, o.Lo, 0)
	return Sum{Count: s.Count + o.Count, Weight: s.Weight + o.Weight, Hi: s.Hi + o.Hi + carry, Lo: lo}
}

// Sub undoes Add.
func (s Sum) Sub(o Sum) Sum {
	lo, borrow := bits.Sub64(s.Lo, o.Lo, 0)
	return Sum{Count: s.Count - o.Count, Weight: s.Weight - o.Weight, Hi: s.Hi - o.Hi - borrow, Lo: lo}
}

// Ahead estimates how many writes s has that o lacks.
func (s Sum) Ahead(o Sum) uint64 { return s.Weight - min(s.Weight, o.Weight) }

func (s Sum) String() string { return fmt.Sprintf("%016x%016x", s.Hi, s.Lo) }

// Fanout is how many children a Range has.
const Fanout = 16

// maxDepth is the depth of a range of one name.
const maxDepth = 2 * len(Name{})

// Range is the names in a bucket that share their first Depth hexadecimal digits with First.
type Range struct {
	_      struct{} `cbor:",toarray"`
	Bucket BucketID
	First  Name
	Depth  uint8
}

// RangeSum is someone's digest of a range.
type RangeSum struct {
	_     struct{} `cbor:",toarray"`
	Range Range
	Sum   Sum
}

// Splits reports whether the range has children.
func (r Range) Splits() bool { return int(r.Depth) < maxDepth }

// Contains reports whether the name lies in the range.
func (r Range) Contains(name Name) bool {
	for i := range min(int(r.Depth), maxDepth) {
		if digit(name, i) != digit(r.First, i) {
			return false
		}
	}
	return true
}

// Branch is the number of the child that holds the name.
func (r Range) Branch(name Name) int { return digit(name, min(int(r.Depth), maxDepth-1)) }

// Child is one sixteenth of a range that Splits.
func (r Range) Child(i int) Range {
	r.First[r.Depth/2] |= byte(i&0xf) << (4 * (1 - r.Depth%2))
	r.Depth++
	return r
}

func digit(name Name, i int) int { return int(name[i/2]>>(4*(1-i%2))) & 0xf }
