package traverse

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

// When a home's address changes, only peers with open ports still hear its nodes. They say so at once.
// The node then tests its links, so that those which still vouch for the old address drop out of the
// vote, and tells its recent peers through their public relays. Nobody has to find out by a timeout.
const (
	// Links have twice the slowest one's round trip to answer, within these bounds. rollCallGap bounds what a liar can
	// set off.
	leastRollCall, mostRollCall = 200 * time.Millisecond, time.Second
	rollCallGap                 = 5 * time.Second
	// A peer that is no neighbour has a vote for noticeLife, and at most maxNotices of them do.
	noticeLife = 10 * time.Second
	maxNotices = 4
	// tellBatch peers are told in each tick, the most recently heard first.
	tellBatch = 128
)

// moving is what a node knows of a change of its own address.
type moving struct {
	calledAt time.Duration // the last roll call
	closesAt time.Duration // zero once it has
	notices  []notice
	untold   []*peers.Peer
}

type notice struct {
	nat.Sighting
	at time.Duration
}

// OnMoved takes a peer's word that this node's packets come from a new address.
func (ps *Paths) OnMoved(p *peers.Peer, a *peers.Arrival, seen netip.AddrPort) {
	m := &ps.moving
	if !p.Standing.Admitted || a.Kind != link.Direct || !nat.Dialable(seen) {
		return
	}
	if !peers.Elsewhere(seen, ps.NAT.Public()) {
		ps.PortChanged(p)
		ps.NAT.Sighted(nat.Sighting{By: a.Addr, Seen: seen})
		return
	}
	ps.Self.Sighted = true
	if p.Link != nil && p.Link.Up() {
		p.Link.Observed = seen
	} else {
		m.notices = slices.DeleteFunc(m.notices, func(n notice) bool { return n.By.Addr() == a.Addr.Addr() })
		m.notices = append(m.notices[max(len(m.notices)+1-maxNotices, 0):], notice{
			nat.Sighting{By: a.Addr, Seen: seen}, ps.Now,
		})
	}
	if ps.Now-m.calledAt < rollCallGap {
		return
	}
	wait := leastRollCall
	for _, q := range ps.Links {
		if q.Link.Up() && !nat.Private(q.Addr) {
			ps.overlay.Keepalive(q, wire.LinkProbe)
			wait = max(wait, min(2*q.Link.RTT(), mostRollCall))
		}
	}
	m.calledAt, m.closesAt = ps.Now, ps.Now+wait
	ps.NextTick = min(ps.NextTick, m.closesAt)
}

// noticed adds the votes of peers that are not neighbours, unless a neighbour still sees the old address.
// Any member can send a notice, so they must never outvote those that this node chose.
func (ps *Paths) noticed(sightings []nat.Sighting) []nat.Sighting {
	m := &ps.moving
	m.notices = slices.DeleteFunc(m.notices, func(n notice) bool { return ps.Now-n.at > noticeLife })
	if slices.ContainsFunc(sightings, func(s nat.Sighting) bool { return s.Seen.Addr() == ps.NAT.Public().Addr() }) {
		return sightings
	}
	for _, n := range m.notices {
		sightings = append(sightings, n.Sighting)
	}
	return sightings
}

// EndRollCall takes the links that have not answered out of use, until they do.
func (ps *Paths) EndRollCall() {
	m := &ps.moving
	if m.closesAt == 0 {
		return
	}
	if ps.Now < m.closesAt {
		ps.NextTick = min(ps.NextTick, m.closesAt)
		return
	}
	m.closesAt, ps.Self.Sighted = 0, true
	for _, p := range ps.Links {
		if p.Link.Up() && !nat.Private(p.Addr) && p.HeardDirect < m.calledAt {
			p.Link.Stall()
		}
	}
}

// selfMoved gives up the holes that led to the old address, and lists the peers to tell.
func (ps *Paths) selfMoved() {
	m := &ps.moving
	ps.ForgetPorts()
	for len(ps.holes.kept) > 0 {
		ps.CloseHole(ps.holes.kept[0])
	}
	m.untold = ps.recentPeers()
	for _, p := range m.untold {
		if p.HeardDirect < m.calledAt {
			p.HoleUntil, p.PresumedAt, p.ShunUntil, p.DoubtUntil, p.Punch = 0, 0, 0, 0, peers.Punching{}
		}
		p.SprayAfter = 0
	}
}

// recentPeers lists the admitted peers outside the home that have lately been heard, the latest last.
func (ps *Paths) recentPeers() (recent []*peers.Peer) {
	for _, p := range ps.Peers {
		atHome := nat.Private(p.Addr) && p.Heard == p.HeardDirect
		if ps.Now-p.Heard <= nat.HoleLife && !atHome && p.Standing.Admitted {
			recent = append(recent, p)
		}
	}
	slices.SortFunc(recent, func(a, b *peers.Peer) int {
		return cmp.Or(cmp.Compare(a.Heard, b.Heard), cmp.Compare(a.ID, b.ID))
	})
	return recent
}

// Narrowed lists the peers to tell that the line carries less than they were told. Their full packets would vanish, and
// so would bring no answer to carry the news.
func (ps *Paths) Narrowed() { ps.moving.untold = ps.recentPeers() }

// TellMoved sends the new locator to the next few peers.
func (ps *Paths) TellMoved() {
	m := &ps.moving
	rest := max(len(m.untold)-tellBatch, 0)
	for _, p := range m.untold[rest:] {
		if ps.Peers[p.Key] == p {
			ps.courier.SendFrames(p, ps.Choose(p), nil)
		}
	}
	m.untold = m.untold[:rest]
	if rest == 0 {
		m.untold = nil
	}
}

// PeerMoved gives up the ways that led to a peer's old address.
func (ps *Paths) PeerMoved(p *peers.Peer, l *wire.Locator) {
	if p.Locator == nil || !peers.Elsewhere(p.Locator.Public, l.Public) || !peers.Elsewhere(p.Addr, l.Public) {
		return
	}
	p.HoleUntil, p.PresumedAt, p.ShunUntil, p.DoubtUntil, p.Punch.FailedUntil = 0, 0, 0, 0, 0
	p.PunchedRelays, p.SprayAfter = nil, 0
	if p.Link == nil || !p.Link.Up() {
		return
	}
	p.Link.Stall()
	if l.NAT != nat.Symmetric && ps.Dialable(l.Public) {
		p.ProbedAt = 0
		ps.Probe(p, l.Public)
	}
}
