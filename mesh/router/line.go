package router

import (
	"math"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/mtu"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/wire"
)

// line is what the router knows of its home's line.
type line struct {
	prober   mtu.Prober
	joiner   mtu.Joiner
	number   uint16 // of the last packet sent in parts
	load     uint8
	shedding shedding
	loadAt   time.Duration
}

// transmitTo sends a packet straight to a peer, in parts if its line or this node's is too narrow.
func (r *Router) transmitTo(p *peer, to netip.AddrPort, class pace.Class, packet []byte) {
	limit := math.MaxInt
	if mine := r.line.prober.Limit(); mine != 0 {
		limit = min(limit, int(mine))
	}
	if p.locator != nil && p.locator.MTU != 0 {
		limit = min(limit, max(int(p.locator.MTU), mtu.Least))
	}
	if to.Addr().Is6() {
		limit -= 20 // its header is that much longer than the one which the probes may have had
	}
	if limit >= len(packet) {
		r.transmit(to, class, packet)
		return
	}
	r.line.number++
	for part := range mtu.Split(packet, limit, r.line.number) {
		r.transmit(to, class, part)
	}
}

// whole returns a packet as it is or, for the last of its parts, joined. Otherwise it returns nil.
func (r *Router) whole(from netip.AddrPort, packet []byte) []byte {
	if len(packet) == 0 || wire.PacketType(packet[0]) != wire.PacketPart {
		return packet
	}
	packet, err := r.line.joiner.Add(from, packet)
	if err != nil {
		r.drop(DropMalformed)
	}
	return packet
}

// tendLine sends padded probes to a neighbour outside the home.
func (r *Router) tendLine() {
	p := r.randomLink(func(p *peer) bool { return p.standing.Admitted && !nat.Private(p.addr) })
	if p == nil {
		return
	}
	for _, size := range r.line.prober.Due(r.now) {
		packet := wire.AppendFrame(session.Begin(r.outer[:]), wire.FrameSize, new(wire.Size(size)))
		padding := r.outer[len(packet) : size-session.TagSize]
		clear(padding)
		padding[0] = byte(wire.FramePadding)
		r.transmit(p.addr, pace.Control, p.current.Seal(r.outer[:size-session.TagSize]))
	}
}
