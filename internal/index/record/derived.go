package record

// A write that repeats another's content must lose to every write that outranks the other, even one that is still on
// its way. So its stamp lies just above the other's. Stamps are read as numbers of 128 bits here. Ties are random,
// so the chance that a rival with the same counter lies in between is the distance over 2^64.

import (
	"math/bits"
	"math/rand/v2"
)

// From its high bits to its low ones, the distance holds the epochs that have passed, the reservations that have been
// made in the last of them, and bits that keep two racing writers apart. Amended draws half of their range, and leaves
// the rest to Beside.
const (
	turnBits   = 16
	randomBits = 32
	besideBits = 26
)

// NewTie draws a tie-break that is so high that no amendment of the counter before reaches it.
func NewTie() uint64 { return rand.Uint64() | 1<<63 }

// Beside returns a stamp that is only just above v.
func (v Stamp) Beside() Stamp { return v.plus(0, besideBits) }

// HasRoomBeside reports whether Beside stays below each later amendment of the origin that v was worked out from.
func (v Stamp) HasRoomBeside(origin Stamp) bool {
	return (v.Tie-origin.Tie)%(1<<randomBits) < 1<<randomBits-1<<besideBits
}

// Amended returns a stamp just above v for a write that has since been given the reserved one. It is higher for
// each later reservation, so an amendment that failed stays below the next. It fails if the epoch has no turn left.
func (v Stamp) Amended(reserved Stamp) (amended Stamp, ok bool) {
	turn := (reserved.Writes() - v.Writes()) % (1 << (writeBits - 1)) // see NextCounter
	epochs := reserved.Epoch() - v.Epoch()
	return v.plus(epochs<<turnBits+turn, randomBits-1), turn < 1<<turnBits && reserved.Counter > v.Counter
}

func (v Stamp) plus(steps uint64, random int) Stamp {
	high, low := bits.Mul64(steps, 1<<randomBits)
	tie, carry := bits.Add64(v.Tie, low+1+rand.Uint64N(1<<random-1), 0)
	return Stamp{Counter: v.Counter + high + carry, Tie: tie}
}

// Lifted returns a stamp that outranks all that were reserved before the epoch, and none that is reserved in it. That
// is v, if v is of the epoch or has been lifted in it.
func (v Stamp) Lifted(epoch uint64) Stamp {
	if last := epoch*epochUnit - 1<<writeBits; epoch > 0 && v.Counter < last { // the last term before the epoch
		v.Counter = last + v.Counter%(1<<(writeBits-1))
	}
	return v
}

// IsLifted reports whether v lies where Lifted puts stamps.
func (v Stamp) IsLifted() bool { return v.Lifted(v.Epoch()+1) == v }

// Passes reports whether v has been lifted above the other.
func (v Stamp) Passes(other Stamp) bool {
	return v.IsLifted() && other.Lifted(v.Epoch()+1) != other
}
