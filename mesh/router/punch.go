package router

import (
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// openerGap spaces the attempts at a hole; punchTime allows three of them.
	openerGap = 300 * time.Millisecond
	punchTime = time.Second
	// presumeLife is how long a hole that the peer has vouched for is used without a packet through it.
	presumeLife = 5 * time.Second
	// presumeWait is how long its packets may go on coming the long way meanwhile.
	presumeWait = 200 * time.Millisecond
	// failedMemory is how long a pair that could not punch goes straight to a relay.
	failedMemory = time.Minute
	knocks       = 2 // for each request
)

// punching is an attempt at a direct path.
type punching struct {
	openedAt    time.Duration
	openerAt    time.Duration // when to send an opener that has been held back; zero if there is none
	guesses     int           // packets still to be sent straight as well
	since       time.Duration
	until       time.Duration // bulk data is waiting until then
	failedUntil time.Duration
	missedUntil time.Duration // its word against this node's open port has been counted
	waryUntil   time.Duration // an answer was lost, so the peer should test the hole before using it
}

func (p *punching) overdue(now time.Duration) bool { return p.until != 0 && now-p.since > openerGap }

// Connect starts opening a path fit for bulk data.
func (r *Router) Connect(now time.Duration, to identity.Key) {
	r.begin(now)
	if p := r.peerFor(to); p != nil {
		p.used = r.now
		if fresh := r.wantBulk(p); fresh || !p.ready() {
			r.connect(p)
		}
		r.flush()
	}
}

// wantBulk notes that a direct path is worth asking for, and reports whether that is news.
func (r *Router) wantBulk(p *peer) bool {
	if _, sure := r.directEndpoint(p); sure || !r.cfg.Punch || p.punch.until != 0 {
		return false
	}
	p.punch.since, p.punch.until = r.now, r.now+punchTime
	r.wake(p, r.now+openerGap)
	return true
}

func (r *Router) connect(p *peer) {
	if !p.ready() {
		if r.freshOffer(p) == nil {
			r.open(p, netip.AddrPort{})
		}
	} else if w := r.choose(p); w.kind < link.Direct && r.punchable(p) {
		r.sendFrames(p, w, nil)
	} else if w.kind == link.Relayed && r.now >= p.relayUntil {
		// The answer proves the door, and shows the peer which one to use.
		r.sendFrames(p, w, wire.AppendFrame(nil, wire.FramePing, &wire.Ping{}))
	}
}

func (r *Router) retryPunch(p *peer) {
	if r.due(p, p.punch.openerAt) {
		p.punch.openerAt = 0
		r.sendOpener(p, p.locator.Public)
	}
	switch {
	case p.punch.until == 0:
	case r.now < p.punch.until:
		if r.now-p.punch.openedAt >= openerGap {
			r.connect(p)
		}
		r.wake(p, r.now+openerGap)
	default:
		if _, sure := r.directEndpoint(p); !sure && p.heard > p.punch.since && p.keyed < p.punch.since+openerGap {
			p.punch.failedUntil = r.now + failedMemory
		}
		p.punch.until = 0
	}
}

func (r *Router) mayPunch(p *peer) bool { return r.cfg.Punch && r.now >= p.punch.failedUntil }

func (r *Router) punchable(p *peer) bool {
	l := p.locator
	return r.mayPunch(p) && l != nil && r.dialable(l.Public) && !r.sameLine(l) && nat.Punchable(r.nat.Kind(), l.NAT)
}

// appendPunch opens this node's NAT towards a peer and says so, in a packet that goes the long way.
// The answer can then come straight back, so a hole costs no round trip of its own.
func (r *Router) appendPunch(b []byte, p *peer, w way) []byte {
	if !r.punchable(p) || r.now-p.punch.openedAt < openerGap {
		return b
	}
	var flags wire.PunchFlags
	if p.locator.NAT == nat.Open {
		flags = wire.PunchMissed
	}
	switch {
	case r.mayGuess(p):
		p.punch.guesses = guessCopies
	case !r.touchy(p):
		r.sendOpener(p, p.locator.Public)
	case w.kind != link.Relayed:
		return b // the opener cannot be timed
	case p.punch.openedAt > p.heardDirect && r.now-p.punch.openedAt < failedMemory:
		// The last try may have spoiled the hole, and another would keep it spoiled.
		if p.heard > p.punch.openedAt {
			p.punch.failedUntil = p.punch.openedAt + failedMemory
		}
		return b
	default:
		p.punch.openerAt = r.now + r.openerDelay(w.relay)
		r.wake(p, p.punch.openerAt)
	}
	return wire.AppendFrame(b, wire.FramePunch, r.opened(p, p.locator.Public, flags))
}

func (r *Router) sendOpener(p *peer, to netip.AddrPort) {
	p.punch.guesses = 0
	r.emit(p, way{kind: link.Direct, addr: to}, pace.Control, []byte{byte(wire.PacketOpener)})
}

// opened makes the frame that says that this node's NAT is open towards an endpoint.
func (r *Router) opened(p *peer, to netip.AddrPort, flags wire.PunchFlags) *wire.Punch {
	p.punch.openedAt = r.now
	if r.now >= p.punch.waryUntil && r.now >= p.shunUntil {
		flags |= wire.PunchPresume
	}
	if p.punch.until != 0 {
		flags |= wire.PunchUrgent
	}
	return &wire.Punch{Flags: flags, NAT: r.nat.Kind(), From: r.nat.Public(), Aimed: to}
}

func (r *Router) presumable(m *wire.Punch) bool {
	return m.Flags&wire.PunchPresume != 0 && r.dialable(m.From) && !nat.Private(m.From) &&
		m.NAT.Admits(m.Aimed, r.nat.Kind(), r.nat.Public())
}

// answerPunch opens this side of a hole that cannot be presumed, and returns the frame that says so.
func (r *Router) answerPunch(p *peer, m *wire.Punch) *wire.Punch {
	if m.Flags&wire.PunchReply != 0 || !r.dialable(m.From) || nat.Private(m.From) {
		return nil
	}
	r.sendOpener(p, m.From)
	return r.opened(p, m.From, wire.PunchReply|m.Flags&wire.PunchUrgent)
}

// presume takes a hole to be open on the peer's word.
func (r *Router) presume(p *peer, at netip.AddrPort) {
	if p.addr != at || r.now >= p.holeUntil {
		p.addr, p.presumedAt = at, r.now
	}
	p.holeUntil = max(p.holeUntil, r.now+presumeLife)
}

// disappoint gives up a hole that the peer's word did not make good. Bulk data is relayed until the peer is heard directly.
func (r *Router) disappoint(p *peer) {
	p.holeUntil, p.presumedAt, p.punch.failedUntil = 0, 0, r.now+shunTime
}

func (r *Router) onPunch(p *peer, m *wire.Punch) {
	if !r.cfg.Punch || !r.dialable(m.From) || nat.Private(m.From) {
		return
	}
	if m.Flags&wire.PunchMissed != 0 && m.Aimed == r.nat.Public() && p.standing.Admitted && r.now-p.heardDirect > nat.HoleLife && r.now >= p.punch.missedUntil {
		p.punch.missedUntil = r.now + failedMemory
		r.nat.Missed()
	}
	urgent := m.Flags&wire.PunchUrgent != 0
	if r.presumable(m) && r.now >= p.shunUntil && r.mayPunch(p) {
		if r.presume(p, m.From); urgent || r.nat.Remaps() { // the peer's opener is on its way, and must come second
			r.probe(p, m.From)
		}
		return
	}
	if p.presumedAt != 0 {
		p.holeUntil, p.presumedAt = 0, 0
	}
	if m.NAT != nat.Symmetric {
		r.probe(p, m.From)
	}
	// The peer's mapping towards this node is not the one it named, or it aimed at an old address.
	if urgent && (m.NAT == nat.Symmetric || m.NAT == nat.Unknown || m.Aimed != r.nat.Public()) {
		if reply := r.answerPunch(p, m); reply != nil {
			r.sendFrames(p, r.indirect(p), wire.AppendFrame(nil, wire.FramePunch, reply))
		}
	}
}

// tendNAT follows the public endpoint, and asks neighbours to have it knocked at.
func (r *Router) tendNAT() {
	if r.self.sighted {
		r.self.sighted = false
		sightings := make([]nat.Sighting, 0, len(r.links))
		for _, p := range r.links {
			// Strangers are heard only while there is nobody better, or they could outvote the truth.
			if l := p.link; l.Usable() && !nat.Private(p.addr) && nat.Dialable(l.observed) && (p.standing.Admitted || r.tally().hosts == 0) {
				sightings = append(sightings, nat.Sighting{By: p.addr, Seen: l.observed})
			}
		}
		was := r.nat.Public()
		if r.nat.Observe(r.now, r.noticed(sightings)); elsewhere(was, r.nat.Public()) {
			r.selfMoved()
		}
	}
	if r.nat.Kind() == nat.Symmetric || r.nat.Public().Addr().IsLoopback() {
		return
	}
	r.testRemapping()
	if helper := r.randomLink(r.remoteHost); helper != nil && r.nat.Round(r.now) {
		r.queue(helper, wire.FrameKnock, &wire.Knock{Nonce: r.knock})
	}
}

func (r *Router) remoteHost(p *peer) bool { return p.standing.Host && !nat.Private(p.addr) }

// onKnockRequest has a neighbour knocked at: by a sibling, which shares this node's address but not
// its port, and by nodes at other addresses.
func (r *Router) onKnockRequest(p *peer, m *wire.Knock) {
	if !r.limits.anonymous.Allow(r.now, r.sourceOf(p), lookupCost) {
		return
	}
	if m.Target.IsValid() {
		if p.standing.Host && r.dialable(m.Target) && !nat.Private(m.Target) {
			r.transmit(m.Target, pace.Control, wire.Packet(wire.PacketKnock, &wire.Knock{Nonce: m.Nonce}))
		}
		return
	}
	m.Target = p.addr
	if sibling := r.randomLink(func(q *peer) bool { return q.standing.Host && nat.Private(q.addr) }); sibling != nil {
		r.queue(sibling, wire.FrameKnock, m)
	}
	for range knocks {
		if other := r.randomLink(func(q *peer) bool { return r.remoteHost(q) && q.addr.Addr() != p.addr.Addr() }); other != nil {
			r.queue(other, wire.FrameKnock, m)
		}
	}
}

func (r *Router) onKnocked(from netip.AddrPort, m *wire.Knock) {
	if m.Nonce == r.knock && !nat.Private(from) {
		r.nat.Knocked(r.now, from)
	}
}

// portKept reports that the public port may be a forwarded one. Any first packet from a peer is then
// as good as a knock, which matters in a small mesh, where a node has soon sent to every address.
func (r *Router) portKept() bool {
	return len(r.self.local) > 0 && r.nat.Public().Port() == r.self.local[0].Port()
}
