package record

import (
	"cmp"
	"math/rand/v2"
)

// Stamp orders the writes to one name. The zero value means never written.
//
// From its high bits to its low ones, a counter holds:
//
//	epoch   28 bits: the epoch in which it was reserved, so that it outranks whatever an earlier epoch left unfinished
//	life    12 bits: how often the bucket had been deleted in that epoch
//	writes  24 bits: about how often the name has been written
//
// Epoch and life together are its term. The first releases counted writes alone, which reads as epoch zero.
type Stamp struct {
	_       struct{} `cbor:",toarray"`
	Counter uint64
	Tie     uint64 // random
}

const (
	writeBits = 24
	lifeBits  = 12
	epochUnit = 1 << (writeBits + lifeBits)
	// MaxJump is how far one write may raise a name's counter, so that no writer can use the counters up at once.
	MaxJump = 1 << 20
	// RecoveryLeap is the unit by which a rescue, in releases up to 0.4, moved the epoch on.
	RecoveryLeap = 1 << 20
)

// NewTie draws a tie-break. It is never zero.
func NewTie() uint64 { return rand.Uint64() | 1<<63 }

// Compare orders stamps.
func (v Stamp) Compare(other Stamp) int {
	return cmp.Or(cmp.Compare(v.Counter, other.Counter), cmp.Compare(v.Tie, other.Tie))
}

// IsZero reports whether v means never written.
func (v Stamp) IsZero() bool { return v == Stamp{} }

// Writes is about how often the name had been written, as of this stamp.
func (v Stamp) Writes() uint64 {
	if v.Counter < epochUnit {
		return v.Counter
	}
	return v.Counter % (1 << writeBits)
}

// Epoch is the one in which the stamp was reserved.
func (v Stamp) Epoch() uint64 { return v.Counter / epochUnit }

// EpochStart lies below the stamps of v's epoch and of all later ones, whatever their names.
func (v Stamp) EpochStart() Stamp { return Stamp{Counter: v.Epoch() * epochUnit} }

func term(counter uint64) uint64 { return counter >> writeBits << writeBits }

// NextCounter is the counter that follows last in an epoch, in a bucket with the given floor. It fails if
// the name has used up its term, and must wait for the next epoch.
func NextCounter(last, epoch, floor uint64) (counter uint64, ok bool) {
	if start := max(epoch*epochUnit, floor); last < start {
		return start + last%(1<<(writeBits-1)) + 1, true // half of each term is always left
	}
	return last + 1, term(last+1) == term(last)
}

// Reaches reports whether a writer may ask for counter where next is the one that is due.
func Reaches(counter, next uint64) bool {
	return counter <= next || term(counter) == term(next) && counter-next < MaxJump
}

// NextFloor is the floor of a bucket that is closed by the given stamp of its policy. It lies above every
// counter that has been reserved in the bucket so far. It fails if the epoch has no term left.
func NextFloor(floor uint64, closing Stamp) (next uint64, ok bool) {
	next = term(max(floor, closing.Counter)) + 1<<writeBits
	return next, next%epochUnit != 0
}
