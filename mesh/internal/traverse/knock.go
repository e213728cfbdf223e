package traverse

import (
	"net/netip"

	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/wire"
)

// TendNAT follows the public endpoint, and asks neighbours to have it knocked at.
func (ps *Paths) TendNAT() {
	if ps.Self.Sighted {
		ps.Self.Sighted = false
		sightings := make([]nat.Sighting, 0, len(ps.Links))
		for _, p := range ps.Links {
			// Strangers are heard only while there is nobody better, or they could outvote the truth.
			if l := p.Link; l.Usable() && !nat.Private(p.Addr) && nat.Dialable(l.Observed) && (p.Standing.Admitted ||
				ps.overlay.HostLinks() == 0) {
				sightings = append(sightings, nat.Sighting{By: p.Addr, Seen: l.Observed})
			}
		}
		was := ps.NAT.Public()
		ps.NAT.Observe(ps.Now, ps.noticed(sightings))
		if peers.Elsewhere(was, ps.NAT.Public()) {
			ps.selfMoved()
		}
	}
	if ps.NAT.Kind() == nat.Symmetric || ps.NAT.Public().Addr().IsLoopback() {
		return
	}
	ps.testRemapping()
	if helper := ps.RandomLink(ps.RemoteHost); helper != nil && ps.NAT.Round(ps.Now) {
		ps.Queue(helper, wire.FrameKnock, &wire.Knock{Nonce: ps.knock})
	}
}

// OnKnockRequest has a neighbour knocked at: by a sibling, which shares this node's address but not
// its port, and by nodes at other addresses.
func (ps *Paths) OnKnockRequest(p *peers.Peer, m *wire.Knock) {
	if !ps.Limits.Anonymous.Allow(ps.Now, ps.SourceOf(p), peers.LookupCost) {
		return
	}
	if m.Target.IsValid() {
		if p.Standing.Host && ps.Dialable(m.Target) && !nat.Private(m.Target) && ps.HasPorts(1, peers.ForComfort) {
			ps.Transmit(m.Target, pace.Control, wire.Packet(wire.PacketKnock, &wire.Knock{Nonce: m.Nonce}))
		}
		return
	}
	m.Target = p.Addr
	if sibling := ps.RandomLink(func(q *peers.Peer) bool {
		return q.Standing.Host &&
			nat.Private(q.Addr)
	}); sibling != nil {
		ps.Queue(sibling, wire.FrameKnock, m)
	}
	for range knocks {
		if other := ps.RandomLink(func(q *peers.Peer) bool {
			return ps.RemoteHost(q) &&
				q.Addr.Addr() != p.Addr.Addr()
		}); other != nil {
			ps.Queue(other, wire.FrameKnock, m)
		}
	}
}

// OnKnocked takes a knock that this node has asked for.
func (ps *Paths) OnKnocked(from netip.AddrPort, m *wire.Knock) {
	if m.Nonce == ps.knock && !nat.Private(from) {
		ps.NAT.Knocked(ps.Now, from)
	}
}

// PortKept reports that the public port may be a forwarded one. Any first packet from a peer is then
// as good as a knock, which matters in a small mesh, where a node has soon sent to every address.
func (ps *Paths) PortKept() bool {
	return len(ps.Self.Local) > 0 && ps.NAT.Public().Port() == ps.Self.Local[0].Port()
}
