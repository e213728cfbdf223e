package traverse

import (
	"time"

	"keyroute.example/keyroute/mesh/internal/peers"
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
func (ps *Paths) testRemapping() {
	if !ps.Config.Punch || !ps.Standing.Admitted || !ps.NAT.Untested() || ps.overlay.TreesJoined() == 0 {
		return
	}
	for _, shelf := range [...]locate.Shelf{locate.Doors, locate.Hosts, locate.Hosts, locate.Hosts} {
		l := ps.Directory.Sample(shelf)
		if l == nil || l.NAT != nat.Open || ps.SameLine(l) || !ps.Dialable(l.Public) {
			continue
		}
		if p := ps.PeerFor(l.Key); p != nil && p.Current == nil && p.Opening == nil && p.Lapsed == nil && p.Link == nil {
			ps.NAT.Tested(ps.Now, l.Public.Addr())
			p.Opening = &peers.Opening{Begun: ps.Now, Bait: true}
			ps.courier.SendInit(p)
			return
		}
	}
}

// touchy reports a peer whose hole an early opener would spoil. A NAT that lets any port in need not care.
func (ps *Paths) touchy(p *peers.Peer) bool {
	return p.Locator.Traits&wire.TraitRemaps != 0 && (ps.NAT.Kind() == nat.PortRestricted || ps.NAT.Kind() == nat.Unknown)
}

// openerDelay is how long after its Punch has left for a door an opener to a touchy peer should follow. The opener must
// not arrive before the peer has answered, and must leave before that answer arrives. One round trip to the door is
// between the two, whatever the distances are.
func (ps *Paths) openerDelay(door *peers.Peer) time.Duration {
	switch {
	case door.Link != nil && door.Link.Up():
		return door.Link.Least()
	case door.Least != 0 && door.Least < 2*ps.Limits.UsualTrip && door.Locator != nil && door.Locator.NAT == nat.Open:
		return door.Least
	}
	return ps.Limits.UsualTrip
}
