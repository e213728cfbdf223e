// Package mtu finds the largest packet that a node's own line carries, and sends larger ones in parts.
// Tunnels, mobile networks and some fibre lines carry less than 1,500 bytes, and many NATs drop IP
// fragments, so without this small calls would work there and bulk data would vanish.
package mtu

import (
	"cmp"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/wire"
)

// The UDP payloads that any line must carry, and any IPv6 path.
const Least, LeastIPv6 = 548, 1232

// sizes are UDP payloads that fit lines of 1,492, 1,420, 1,280 and 576 bytes.
var sizes = []int{wire.MaxPacket, 1372, LeastIPv6, Least}

const (
	// A test asks a new neighbour in each round, since the narrow line may be the neighbour's.
	rounds   = 5
	roundGap = 400 * time.Millisecond
	testGap  = 10 * time.Minute
	// A line that is in use must show every checkGap that it still carries what it did, which takes one probe.
	checkGap = 15 * time.Second
)

// Prober tests a line. Until it knows better, it assumes that every packet fits.
type Prober struct {
	limit, best    int
	goal           int // the size that ends the test in progress
	round          int
	next, nextTest time.Duration // of a round or a check, and of a test for any size
	used           bool          // since the last test began
}

// Limit is the largest UDP payload that the line carries, or zero if it carries every packet.
func (p *Prober) Limit() uint16 { return uint16(p.limit) }

// Restart has the line tested again, as when the node has moved.
func (p *Prober) Restart() { p.best, p.round, p.next, p.nextTest = 0, 0, 0, 0 }

// Use notes that the line carries calls.
func (p *Prober) Use() { p.used = true }

// Due lists the sizes of the probes to send now.
func (p *Prober) Due(now time.Duration) []int {
	switch {
	case now < p.next:
		return nil
	case p.round > 0 && (p.best >= p.goal || p.round == rounds):
		p.conclude(now)
		return nil
	case p.round > 0:
		p.round, p.next = p.round+1, now+roundGap
		return slices.DeleteFunc(slices.Clone(sizes), func(size int) bool { return size <= p.best || size > p.goal })
	case now >= p.nextTest:
		p.goal, p.nextTest = wire.MaxPacket, now+testGap
	case p.used:
		p.goal = p.widest()
	default:
		return nil
	}
	p.round, p.next, p.used = 1, now+roundGap, false
	return []int{p.goal}
}

func (p *Prober) widest() int { return cmp.Or(p.limit, wire.MaxPacket) }

func (p *Prober) conclude(now time.Duration) {
	if p.best > 0 {
		if p.best < p.widest() { // probes are also lost by chance
			p.nextTest = now + checkGap
		}
		p.limit = p.best % wire.MaxPacket
	}
	p.best, p.round, p.next = 0, 0, now+checkGap
}

// Arrived records that a probe got through.
func (p *Prober) Arrived(size int) {
	if p.round > 0 && slices.Contains(sizes, size) {
		p.best = max(p.best, size)
	}
}
