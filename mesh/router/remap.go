package router

import (
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/locate"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

// A Linux router that does not filter its own input remembers a packet that comes unasked. For the next half minute,
// its devices' packets to that sender leave from another port, which a port-restricted sender does not let in. So an
// ordinary opener spoils the very hole that it is meant to make. A node finds out whether its router does this, and
// says so in its locator. Its peers then time their openers, and guess at no holes.

// testRemapping has a node with an open port answer a handshake before this node has sent it anything. The
// handshake's second try goes straight there, and that node says if it came from another port.
func (r *Router) testRemapping() {
	if !r.cfg.Punch || !r.standing.Admitted || !r.nat.Untested() || r.treesJoined() == 0 {
		return
	}
	for _, shelf := range [...]locate.Shelf{locate.Doors, locate.Hosts, locate.Hosts, locate.Hosts} {
		l := r.directory.Sample(shelf)
		if l == nil || l.NAT != nat.Open || r.sameLine(l) || !r.dialable(l.Public) {
			continue
		}
		if p := r.peerFor(l.Key); p != nil && p.current == nil && p.opening == nil && p.lapsed == nil && p.link == nil {
			r.nat.Tested(r.now, l.Public.Addr())
			p.opening = &opening{begun: r.now, bait: true}
			r.sendInit(p)
			return
		}
	}
}

// remapped reports that a peer whose NAT should have one port for everyone is heard from another for the first time.
func (p *peer) remapped(from netip.AddrPort) bool {
	l := p.locator
	return from != p.addr && l != nil && l.NAT == nat.PortRestricted && l.Traits&wire.TraitRemaps == 0 &&
		from.Addr() == l.Public.Addr() && from != l.Public
}

// touchy reports a peer whose hole an early opener would spoil. A NAT that lets any port in need not care.
func (r *Router) touchy(p *peer) bool {
	return p.locator.Traits&wire.TraitRemaps != 0 && (r.nat.Kind() == nat.PortRestricted || r.nat.Kind() == nat.Unknown)
}

// openerDelay is how long after its Punch has left for a door an opener to a touchy peer should follow. The opener must
// not arrive before the peer has answered, and must leave before that answer arrives. One round trip to the door is
// between the two, whatever the distances are.
func (r *Router) openerDelay(door *peer) time.Duration {
	switch {
	case door.link != nil && door.link.Up():
		return door.link.Least()
	case door.least != 0 && door.least < 2*r.limits.usualTrip && door.locator != nil && door.locator.NAT == nat.Open:
		return door.least
	}
	return r.limits.usualTrip
}
