package router

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

// When a home's address changes, only peers with open ports still hear its nodes. They say so at once.
// The node then tests its links, so that those which still vouch for the old address drop out of the
// vote, and tells its recent peers through their doors. Nobody has to find out by a timeout.
const (
	// Links have twice the slowest one's round trip to answer, within these bounds. rollCallGap bounds what a liar can set off.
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
	untold   []*peer
}

type notice struct {
	nat.Sighting
	at time.Duration
}

// elsewhere reports whether two public endpoints of one family differ in address.
func elsewhere(a, b netip.AddrPort) bool {
	return a.Addr() != b.Addr() && a.IsValid() && b.IsValid() && a.Addr().Is4() == b.Addr().Is4() && !nat.Private(a) && !nat.Private(b)
}

// onMoved takes a peer's word that this node's packets come from a new address.
func (r *Router) onMoved(p *peer, a *arrival, seen netip.AddrPort) {
	m := &r.moving
	if !p.standing.Admitted || a.kind != link.Direct || !nat.Dialable(seen) {
		return
	}
	if !elsewhere(seen, r.nat.Public()) {
		r.nat.Sighted(nat.Sighting{By: a.addr, Seen: seen})
		return
	}
	r.self.sighted = true
	if p.link != nil && p.link.Up() {
		p.link.observed = seen
	} else {
		m.notices = slices.DeleteFunc(m.notices, func(n notice) bool { return n.By.Addr() == a.addr.Addr() })
		m.notices = append(m.notices[max(len(m.notices)+1-maxNotices, 0):], notice{nat.Sighting{By: a.addr, Seen: seen}, r.now})
	}
	if r.now-m.calledAt < rollCallGap {
		return
	}
	wait := leastRollCall
	for _, q := range r.links {
		if q.link.Up() && !nat.Private(q.addr) {
			r.keepalive(q, wire.LinkProbe)
			wait = max(wait, min(2*q.link.RTT(), mostRollCall))
		}
	}
	m.calledAt, m.closesAt = r.now, r.now+wait
	r.nextTick = min(r.nextTick, m.closesAt)
}

// noticed adds the votes of peers that are not neighbours, unless a neighbour still sees the old address.
// Any member can send a notice, so they must never outvote those that this node chose.
func (r *Router) noticed(sightings []nat.Sighting) []nat.Sighting {
	m := &r.moving
	m.notices = slices.DeleteFunc(m.notices, func(n notice) bool { return r.now-n.at > noticeLife })
	if slices.ContainsFunc(sightings, func(s nat.Sighting) bool { return s.Seen.Addr() == r.nat.Public().Addr() }) {
		return sightings
	}
	for _, n := range m.notices {
		sightings = append(sightings, n.Sighting)
	}
	return sightings
}

// endRollCall takes the links that have not answered out of use, until they do.
func (r *Router) endRollCall() {
	m := &r.moving
	if m.closesAt == 0 {
		return
	}
	if r.now < m.closesAt {
		r.nextTick = min(r.nextTick, m.closesAt)
		return
	}
	m.closesAt, r.self.sighted = 0, true
	for _, p := range r.links {
		if p.link.Up() && !nat.Private(p.addr) && p.heardDirect < m.calledAt {
			p.link.Stall()
		}
	}
}

// selfMoved gives up the holes that led to the old address, and lists the peers to tell.
func (r *Router) selfMoved() {
	m := &r.moving
	m.untold = nil
	for len(r.holes.kept) > 0 {
		r.closeHole(r.holes.kept[0])
	}
	for _, p := range r.peers {
		if r.now-p.heard > nat.HoleLife || nat.Private(p.addr) && p.heard == p.heardDirect || !p.standing.Admitted {
			continue
		}
		if p.heardDirect < m.calledAt {
			p.holeUntil, p.presumedAt, p.shunUntil, p.doubtUntil, p.punch = 0, 0, 0, 0, punching{}
		}
		p.sprayAfter = 0
		m.untold = append(m.untold, p)
	}
	slices.SortFunc(m.untold, func(a, b *peer) int { return cmp.Or(cmp.Compare(a.heard, b.heard), cmp.Compare(a.id, b.id)) })
}

// tellMoved sends the new locator to the next few peers.
func (r *Router) tellMoved() {
	m := &r.moving
	rest := max(len(m.untold)-tellBatch, 0)
	for _, p := range m.untold[rest:] {
		if r.peers[p.key] == p {
			r.sendFrames(p, r.choose(p), nil)
		}
	}
	if m.untold = m.untold[:rest]; rest == 0 {
		m.untold = nil
	}
}

// peerMoved gives up the ways that led to a peer's old address.
func (r *Router) peerMoved(p *peer, l *wire.Locator) {
	if p.locator == nil || !elsewhere(p.locator.Public, l.Public) || !elsewhere(p.addr, l.Public) {
		return
	}
	p.holeUntil, p.presumedAt, p.shunUntil, p.doubtUntil, p.punch.failedUntil = 0, 0, 0, 0, 0
	p.hatches, p.sprayAfter = nil, 0
	if p.link == nil || !p.link.Up() {
		return
	}
	p.link.Stall()
	if l.NAT != nat.Symmetric && r.dialable(l.Public) {
		p.probedAt = 0
		r.probe(p, l.Public)
	}
}
