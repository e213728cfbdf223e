package overlay

// Two groups of hosts that have lost each other join as soon as there is one link between them, since the trees then
// span both. But a member's device carries no trees, and it may be all that the groups have in common: its owner has
// dialled a ticket, or its open port has the only address that did not change. So it introduces its neighbours.

import (
	"time"

	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

// introduceFor is how long keepalives bring introductions to a neighbour that was lost. That outlasts a few lost
// packets.
const introduceFor = 30 * time.Second

// introduce tells a neighbour that may have been lost of a host, and that host of it.
func (ov *Overlay) introduce(p *peers.Peer) {
	l := p.Link
	if ov.Standing.Host || !p.Standing.Admitted || p.Locator == nil {
		return
	}
	if !l.Up() || ov.Now-l.LostAt > introduceFor {
		return
	}
	otherHost := func(q *peers.Peer) bool { return q != p && q.Standing.Host && q.Locator != nil }
	q := ov.RandomLink(func(q *peers.Peer) bool { return otherHost(q) && q.Locator.NAT == nat.Open })
	if q == nil {
		q = ov.RandomLink(otherHost) // each greets the other, which may get through both NATs
	}
	if q == nil {
		return
	}
	ov.Queue(p, wire.FrameFound, q.Locator)
	if p.Standing.Host {
		ov.Queue(q, wire.FrameFound, p.Locator)
	}
}

// introduced reports that a host which a member's device shows is worth greeting: this node has hardly any links, or
// did not know that the host was there. While a mesh is whole that is rare, except in a node that has just started.
func (ov *Overlay) introduced(by *peers.Peer, l *wire.Locator) bool {
	if by.Standing.Host || by.Link == nil || !ov.View.Standing(l.Key).Host {
		return false
	}
	if nat.Private(l.Public) || ov.SameLine(l) {
		return false
	}
	if ov.tally().hosts < needyBelow {
		return true
	}
	known := ov.LocatorOf(wire.IDOf(l.Key))
	if known == nil {
		// A host under one of the same roots is in this mesh already, and a link to it would only move the trees.
		return ov.Now-ov.WokeAt > formingTime && !ov.Forest.SharesRoot(wire.IDOf(l.Key), l.Label)
	}
	return known.Public != l.Public
}
