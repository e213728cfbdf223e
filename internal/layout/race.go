package layout

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
)

// A ranking is a race: each entrant draws an exponentially distributed distance and covers it at the
// speed of its weight. It then wins in proportion to its weight, and a newcomer changes nobody else's
// order.

// entrant is a home or a laptop.
type entrant struct {
	seed, weight uint64
	index        int
}

// finisher is an entrant with its draw.
type finisher struct {
	distance, weight uint64
	index            int
}

// beats compares distance/weight exactly.
func (a finisher) beats(b finisher) bool {
	aHigh, aLow := bits.Mul64(a.distance, b.weight)
	bHigh, bLow := bits.Mul64(b.distance, a.weight)
	return aHigh < bHigh || aHigh == bHigh && aLow < bLow
}

// best returns the first n to finish the race that salt names. The earlier entrant wins a tie.
func best(entrants []entrant, salt uint64, n int) []finisher {
	n = min(n, len(entrants))
	if n <= 0 {
		return nil
	}
	top := make([]finisher, 0, n)
	for _, e := range entrants {
		f := finisher{distance: negativeLog(mix(e.seed ^ salt)), weight: e.weight, index: e.index}
		if len(top) == n {
			if !f.beats(top[n-1]) {
				continue
			}
			top = top[:n-1]
		}
		at := len(top)
		for at > 0 && f.beats(top[at-1]) {
			at--
		}
		top = slices.Insert(top, at, f)
	}
	return top
}

func seedOf(name []byte) uint64 {
	sum := sha256.Sum256(append([]byte("keyroute layout v1\x00"), name...))
	return binary.BigEndian.Uint64(sum[:])
}

// mix is the SplitMix64 finaliser: every input bit affects every output bit.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Logarithms are fixed-point numbers, interpolated between the entries of a table.
const (
	fractionBits = 32
	tableBits    = 8
)

// logTable[i] is log2(1 + i/2^tableBits), found a bit at a time by squaring.
var logTable = func() (table [1<<tableBits + 1]uint64) {
	for i := range uint64(1 << tableBits) {
		x := 1<<63 | i<<(63-tableBits) // in [1, 2), with 63 bits of fraction
		for range fractionBits {
			x, _ = bits.Mul64(x, x) // in [1, 4), with 62
			table[i] = table[i]<<1 | x>>63
			if x>>63 == 0 {
				x <<= 1
			}
		}
	}
	table[1<<tableBits] = 1 << fractionBits
	return table
}()

// negativeLog is -log2(x/2^64), to within 0.2%.
func negativeLog(x uint64) uint64 {
	zeros := bits.LeadingZeros64(x | 1)
	fraction := x << zeros << 1
	i, between := fraction>>(64-tableBits), fraction<<tableBits>>32
	log := logTable[i] + (logTable[i+1]-logTable[i])*between>>32
	return uint64(zeros+1)<<fractionBits - log
}
