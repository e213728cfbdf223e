// Package mtu finds the largest packet that a node's own line carries, and sends larger ones in parts.
// Tunnels, mobile networks and some fibre lines carry less than 1,500 bytes, and many NATs drop IP
// fragments, so without this small calls would work there and bulk data would vanish.
package mtu

import (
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
)

// Prober tests a line. Until it knows better, it assumes that every packet fits.
type Prober struct {
	limit, best int
	round       int
	next        time.Duration
}

// Limit is the largest UDP payload that the line carries, or zero if it carries every packet.
func (p *Prober) Limit() uint16 { return uint16(p.limit) }

// Restart has the line tested again, as when the node has moved.
func (p *Prober) Restart() { p.best, p.round, p.next = 0, 0, 0 }

// Due lists the sizes of the probes to send now.
func (p *Prober) Due(now time.Duration) []int {
	if now < p.next {
		return nil
	}
	if p.best == wire.MaxPacket || p.round == rounds {
		if p.best > 0 {
			p.limit = p.best % wire.MaxPacket
		}
		p.best, p.round, p.next = 0, 0, now+testGap
		return nil
	}
	p.next = now + roundGap
	if p.round++; p.round == 1 {
		return sizes[:1]
	}
	return slices.DeleteFunc(slices.Clone(sizes), func(size int) bool { return size <= p.best })
}

// Arrived records that a probe got through.
func (p *Prober) Arrived(size int) {
	if p.round > 0 && slices.Contains(sizes, size) {
		p.best = max(p.best, size)
	}
}
