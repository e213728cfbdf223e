package peers

import (
	"net/netip"

	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

// Elsewhere reports whether two public endpoints of one family differ in address.
func Elsewhere(a, b netip.AddrPort) bool {
	return a.Addr() != b.Addr() && a.IsValid() && b.IsValid() && a.Addr().Is4() == b.Addr().Is4() &&
		!nat.Private(a) && !nat.Private(b)
}

// DirectKind says whether an endpoint is on the LAN or beyond it.
func DirectKind(addr netip.AddrPort) link.Kind {
	if nat.Private(addr) {
		return link.LAN
	}
	return link.Direct
}

// DirectEndpoint says where p might be reached directly, and whether that can be relied on.
func (tb *Table) DirectEndpoint(p *Peer) (addr netip.AddrPort, sure bool) {
	trusted := tb.Now >= p.ShunUntil
	if p.Link != nil && p.Link.Up() {
		return p.Addr, trusted && p.Link.Usable()
	}
	if !tb.Config.Punch && p.Link == nil {
		return netip.AddrPort{}, false
	}
	if tb.Now < p.HoleUntil {
		return p.Addr, trusted
	}
	l := p.Locator
	switch {
	case l == nil:
		return netip.AddrPort{}, false
	case tb.SameLine(l):
		addr = tb.localEndpoint(l, nat.Private)
		return addr, trusted && addr.IsValid() && addr == p.Addr
	case l.NAT == nat.Open && tb.Dialable(l.Public) && !tb.SparesPort(p, false):
		return l.Public, trusted
	}
	return tb.EndpointIPv6(l), false
}

// EndpointIPv6 is zero unless both a node and this one have a public IPv6 address.
func (tb *Table) EndpointIPv6(l *wire.Locator) netip.AddrPort {
	return tb.localEndpoint(l, func(e netip.AddrPort) bool { return e.Addr().Is6() && !nat.Private(e) })
}

// SameLine reports whether a node seems to be behind this node's NAT, or on its private network.
func (tb *Table) SameLine(l *wire.Locator) bool {
	return l.Public.Addr() == tb.NAT.Public().Addr() && !l.Public.Addr().IsLoopback()
}

// localEndpoint finds one of a node's own endpoints, of a sort that this node has too.
func (tb *Table) localEndpoint(l *wire.Locator, sort func(netip.AddrPort) bool) netip.AddrPort {
	for _, theirs := range l.Local {
		for _, mine := range tb.Self.Local {
			if sort(theirs) && sort(mine) && theirs.Addr().Is4() == mine.Addr().Is4() && tb.Dialable(theirs) {
				return theirs
			}
		}
	}
	return netip.AddrPort{}
}

// Dialable reports whether to send to a public or LAN endpoint that another node has named. A node
// out on the internet cannot aim this one at its own loopback.
func (tb *Table) Dialable(e netip.AddrPort) bool {
	if tb.Streamed() && !tb.StreamsReach(e) {
		return false
	}
	public := tb.NAT.Public().Addr()
	return nat.Dialable(e) && (!e.Addr().IsLoopback() || !public.IsValid() || public.IsLoopback())
}

// Streamed reports that this node's packets leave only by TCP.
func (tb *Table) Streamed() bool { return tb.StreamsReach != nil }

// MayMeet reports whether the NATs allow a direct path to a node.
func (tb *Table) MayMeet(l *wire.Locator) bool {
	if tb.Streamed() {
		return l.NAT == nat.Open && tb.Dialable(l.Public)
	}
	return nat.Punchable(tb.NAT.Kind(), l.NAT)
}

// Arrival is how a packet came.
type Arrival struct {
	Kind     link.Kind
	Addr     netip.AddrPort // if it came directly
	Length   int            // of the packet, likewise
	Via      *Peer          // the relay or the last hop, if it came otherwise
	Src      wire.ID        // whom that peer named as its source
	Hops     int
	Stranger bool
	Origin   wire.Origin // of the stranger
	Bypassed bool        // its route kept off some hubs
}

// Reachable reports a peer, which may be nil, that has a session and a sure direct path.
func (tb *Table) Reachable(p *Peer) bool {
	if p == nil || !p.Ready() {
		return false
	}
	_, sure := tb.DirectEndpoint(p)
	return sure
}

// Way is one way to send to a peer.
type Way struct {
	Kind  link.Kind
	Addr  netip.AddrPort // Direct and LAN; if Relayed, of a public relay that has no session yet
	Relay *Peer          // Relayed
	Label wire.Label     // Routed
}

// Room is the largest packet that fits the way.
func (w Way) Room() int {
	if w.Kind >= link.Direct || w.Kind == link.Relayed && !w.Addr.IsValid() {
		return MaxRelayedPacket
	}
	return MaxRoutedPacket
}
