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
	for _, shelf := range [...]locate.Shelf{locate.PublicRelays, locate.Hosts, locate.Hosts, locate.Hosts} {
		l := ps.Directory.Sample(shelf)
		if l == nil || l.NAT != nat.Open || ps.SameLine(l) || !ps.Dialable(l.Public) {
			continue
		}
		if p := ps.PeerFor(l.Key); p != nil && p.Current == nil && p.Opening == nil &&
			p.Lapsed == nil && p.Link == nil {
			ps.NAT.Tested(ps.Now, l.Public.Addr())
			p.Opening = &peers.Opening{Begun: ps.Now, Bait: true}
			ps.courier.SendInit(p)
			return
		}
	}
}

// touchy reports a peer whose hole an early opener would spoil. A NAT that lets any port in need not care.
func (ps *Paths) touchy(p *peers.Peer) bool {
	return p.Locator.Traits&wire.TraitRemaps != 0 && (ps.NAT.Kind() == nat.PortRestricted ||
		ps.NAT.Kind() == nat.Unknown)
}

// tripTo is the round trip to a relay, without queues.
func (ps *Paths) tripTo(relay *peers.Peer) time.Duration {
	switch {
	case relay.Link != nil && relay.Link.Up():
		return relay.Link.Least()
	case relay.Least != 0 && relay.Least < 2*ps.Limits.UsualTrip && relay.Locator != nil &&
		relay.Locator.NAT == nat.Open:
		return relay.Least // to any other node, it may be that of a first contact
	}
	return ps.Limits.UsualTrip
}
