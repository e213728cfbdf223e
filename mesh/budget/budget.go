// Package budget shares a limited rate among any number of sources, in constant memory.
package budget

import (
	"math"
	"time"
)

const (
	cellBits = 10 // a light source that shares a cell with a heavy one is refused with it
	golden   = 0x9e3779b97f4a7c15
)

// Fair is a token bucket from which a source may draw only while its own recent use is less than
// what is left. One source alone gets the whole rate; many heavy ones hold the bucket just above
// their own use, which always leaves room for a light one.
type Fair struct {
	// Reserve is the largest usual cost. Every draw needs room for that, or else a flood of small draws would hold the
	// bucket below what a light source needs for one large one.
	Reserve float64

	rate, burst float64
	tokens      float64
	at          time.Duration
	salt        uint64
	cells       *[1 << cellBits]cell // made on first use
}

type cell struct {
	used float64
	at   time.Duration
}

// New makes a full bucket. The salt must be secret, so that no source can choose whose cell it shares.
func New(rate, burst float64, salt uint64) *Fair {
	return &Fair{rate: rate, burst: burst, tokens: burst, salt: salt}
}

// SetRate changes the rate, in units a second, and the burst.
func (f *Fair) SetRate(rate, burst float64) { f.rate, f.burst = rate, burst }

// Allow draws cost for a source, if it may.
func (f *Fair) Allow(now time.Duration, source uint64, cost int) bool {
	c := f.cell(now, source)
	if c.used+max(float64(cost), min(f.Reserve, f.burst/2)) > f.tokens {
		return false
	}
	f.draw(c, cost)
	return true
}

// Charge draws cost whether or not the source may.
func (f *Fair) Charge(now time.Duration, source uint64, cost int) { f.draw(f.cell(now, source), cost) }

// Strained reports that a quarter of the burst is spent.
func (f *Fair) Strained(now time.Duration) bool {
	f.refill(now)
	return f.tokens < f.burst*3/4
}

func (f *Fair) draw(c *cell, cost int) {
	c.used += float64(cost)
	f.tokens = max(f.tokens-float64(cost), -f.burst)
}

func (f *Fair) refill(now time.Duration) {
	f.tokens = min(f.burst, f.tokens+f.rate*(now-f.at).Seconds())
	f.at = now
}

// cell finds a source's use, which fades in half the time that the bucket takes to fill.
func (f *Fair) cell(now time.Duration, source uint64) *cell {
	f.refill(now)
	if f.cells == nil {
		f.cells = new([1 << cellBits]cell)
	}
	c := &f.cells[Mix(source^f.salt)>>(64-cellBits)]
	c.used *= math.Exp(-2 * (now - c.at).Seconds() * f.rate / f.burst)
	c.at = now
	return c
}

// Mix spreads the bits of x. It is no cryptographic hash.
func Mix(x uint64) uint64 {
	x = (x ^ x>>32) * golden
	return (x ^ x>>29) * golden
}
