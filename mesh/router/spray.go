package router

import (
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/wire"
)

// A symmetric NAT gives each destination a port that nobody can foresee, and a port-restricted one lets
// in only ports that it has sent to. So the hard end opens many mappings, and the easy end tries random
// ports until it hits one of them.
//
// Neither end can be turned on a third party. It sprays only for an admitted peer that asks, round by
// round, and only at an address where hosts in two homes vouch that the peer receives.
const (
	// One port in 252 is a hit, so four rounds are usual and sprayRounds fail once in sixty.
	spraySockets = 256
	roundPorts   = 64
	sprayRounds  = 16
	firstPort    = 1024
	// sprayGap spaces the steps. It is above most round trips, so that few rounds follow the hit.
	sprayGap = 150 * time.Millisecond
	// sprayTime allows for the proofs, with a cold door, and all the rounds.
	sprayTime = 4 * time.Second
	// A pair tries again after sprayRetry, and after twice as long for each failure in a row.
	sprayRetry      = 20 * time.Second
	maxSprayBackoff = 8
)

// Each opener holds an entry in the home's router until that times out. A home's hosts share this
// many a second, and this many at once. At the easy end an entry takes no public port, so it may have more.
const openerRate, openerBurst, easyShare = 48, 1536, 2

// Openers that make no hole have a far smaller budget. It stops a node whose router defeats them, and bounds
// what two homes that vouch falsely can have sent.
const wasteRate, wasteBurst = 8, 2048

// Sockets lets a router behind a symmetric NAT open mappings from further sockets. Its methods must not
// call the router.
type Sockets interface {
	// Spray sends a packet to an endpoint from each of n new sockets. The first of them to hear from
	// there is kept: what it receives goes to the router, and it carries all packets to that endpoint.
	Spray(to netip.AddrPort, n int, packet []byte)
	// Release closes the sockets for an endpoint.
	Release(to netip.AddrPort)
}

// spraying is one end of an attempt at a hole.
type spraying struct {
	hard        bool // this is the symmetric end, which leads
	until, next time.Duration
	target      netip.AddrPort // as the peer claims
	nonce       uint64
	proved      bool           // the peer does receive at target
	echo        uint64         // the peer's nonce
	proof       []wire.Voucher // of this node's address, for echo
	askAfter    time.Duration  // for more of those
	opened      bool
	sent        int // openers, until they have made a hole
}

func (s *spraying) vouched() bool { return len(s.proof) == wire.ProofHomes }

// sprayable reports whether this node can lead an attempt with a peer.
func (r *Router) sprayable(p *peer) bool {
	l := p.locator
	return r.nat.Kind() == nat.Symmetric && l != nil && l.NAT == nat.PortRestricted && l.Traits&wire.TraitRemaps == 0 && r.maySpray(p, l.Public)
}

func (r *Router) maySpray(p *peer, at netip.AddrPort) bool {
	return r.cfg.Punch && r.cfg.Sockets != nil && r.standing.Admitted && p.standing.Admitted && !r.view.Flat() && p.ready() && !r.starved() && !r.away &&
		r.dialable(at) && !nat.Private(at) && at.Addr() != r.nat.Public().Addr()
}

// mayOpen reports whether the budgets allow for another attempt. One that has begun is finished.
func (r *Router) mayOpen() bool {
	h := &r.holes
	share := 1 / float64(1+len(r.self.siblings))
	passed := share * (r.now - h.spentAt).Seconds()
	h.spentAt, h.wasted = r.now, max(h.wasted-wasteRate*passed, 0)
	if r.nat.Kind() != nat.Symmetric {
		share, passed = easyShare*share, easyShare*passed
	}
	h.spent = max(h.spent-openerRate*passed, 0)
	return h.spent <= max(openerBurst*share-spraySockets, 0) && h.wasted <= wasteBurst
}

func (r *Router) beginSpray(p *peer, hard bool) {
	p.spray = &spraying{hard: hard, until: r.now + sprayTime, nonce: r.random.Uint64() | 1}
	r.holes.spraying++
	r.wake(p, p.spray.until)
}

func (r *Router) endSpray(p *peer) {
	s := p.spray
	if s.opened && p.hole != s.target {
		r.cfg.Sockets.Release(s.target)
	}
	r.holes.wasted += float64(s.sent)
	if s.sent > 0 || s.hard && !p.hole.IsValid() {
		p.sprayAfter = r.now + sprayRetry<<p.sprayFailures
	}
	p.spray = nil
	r.holes.spraying--
}

func (r *Router) tendSpray(p *peer) {
	switch s := p.spray; {
	case s == nil:
	case r.due(p, s.until):
		r.endSpray(p)
		if s.hard || s.sent > 0 {
			p.sprayFailures = min(p.sprayFailures+1, maxSprayBackoff)
		}
	case s.hard && r.due(p, s.next):
		r.askVouchers(p)
		r.sendSpray(p)
	}
}

// sendSpray tells the peer how far this end has come.
func (r *Router) sendSpray(p *peer) {
	s := p.spray
	m := wire.Spray{From: r.nat.Public(), Nonce: s.nonce, Echo: s.echo}
	if s.vouched() {
		m.Proof = s.proof
	}
	if s.opened {
		m.Flags = wire.SprayOpened
	}
	if s.hard {
		s.next = r.now + sprayGap
		r.wake(p, s.next)
	}
	r.sendFrames(p, r.indirect(p), wire.AppendFrame(nil, wire.FrameSpray, &m))
}

func (r *Router) onSpray(p *peer, a *arrival, m *wire.Spray) {
	if p.spray == nil && m.Flags == 0 && m.Echo == 0 && r.nat.Kind() == nat.PortRestricted {
		if !r.maySpray(p, m.From) || r.now < p.sprayAfter || r.holes.spraying >= maxSpraying || !r.mayOpen() {
			r.sendFrames(p, r.wayBack(p, a), wire.AppendFrame(nil, wire.FrameSpray, &wire.Spray{Flags: wire.SprayRefused}))
			return
		}
		r.beginSpray(p, false)
	}
	s := p.spray
	if s == nil {
		return
	}
	if !s.target.IsValid() {
		s.target = m.From
	}
	if m.Flags&wire.SprayRefused != 0 || m.From != s.target || !r.maySpray(p, s.target) {
		r.endSpray(p)
		return
	}
	if !s.proved && m.Echo == s.nonce && len(m.Proof) > 0 {
		if s.proved = r.proves(m.Proof, wire.Whereabouts{Key: p.key, At: s.target.Addr(), Nonce: s.nonce}); !s.proved {
			r.endSpray(p)
			p.sprayAfter = max(p.sprayAfter, r.now+sprayRetry)
			return
		}
	}
	if s.echo != m.Nonce {
		s.echo, s.proof = m.Nonce, nil
	}
	r.askVouchers(p)
	switch {
	case s.hard:
		if r.openSockets(s) {
			r.sendSpray(p)
		}
	case s.proved && m.Flags&wire.SprayOpened != 0:
		r.sprayRound(s)
	default:
		r.sendSpray(p)
	}
}

// openSockets opens the hard end's mappings, if both ends now have their proofs.
func (r *Router) openSockets(s *spraying) bool {
	if !s.hard || s.opened || !s.proved || !s.vouched() {
		return false
	}
	s.opened = true
	r.spendOpeners(s, spraySockets)
	r.cfg.Sockets.Spray(s.target, spraySockets, []byte{byte(wire.PacketOpener)})
	return true
}

func (r *Router) sprayRound(s *spraying) {
	if s.sent >= sprayRounds*roundPorts || r.now < s.next {
		return
	}
	s.next = r.now + sprayGap/2
	r.spendOpeners(s, roundPorts)
	for range roundPorts {
		port := uint16(firstPort + r.random.IntN(1<<16-firstPort))
		r.transmit(netip.AddrPortFrom(s.target.Addr(), port), pace.Control, []byte{byte(wire.PacketOpener)})
	}
}

func (r *Router) spendOpeners(s *spraying, n int) {
	s.sent += n
	r.holes.spent += float64(n)
	r.counters.Openers += uint64(n)
}

// onOpener answers a hit. Only a socket of Spray can have heard it.
func (r *Router) onOpener(from netip.AddrPort) {
	if p := r.holes.leading; p != nil && p.spray != nil && p.spray.opened && p.spray.target == from {
		p.probedAt, p.spray.next = 0, r.now+2*sprayGap
		r.probe(p, from)
	}
}
