package traverse

import (
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/internal/peers"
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
	// One port in a thousand is a hit, so five rounds are usual and sprayRounds fail once in twenty.
	spraySockets = 64
	roundPorts   = 192
	sprayRounds  = 16
	firstPort    = 1024
	// sprayGap spaces the steps. It is above most round trips, so that few rounds follow the hit.
	sprayGap = 150 * time.Millisecond
	// sprayTime allows for the proofs, with a cold public relay, and all the rounds.
	sprayTime = 4 * time.Second
	// A pair tries again after sprayRetry, and after twice as long for each failure in a row.
	sprayRetry      = 20 * time.Second
	maxSprayBackoff = 8
)

// At the easy end an opener takes no public port, but it holds an entry in the home's router until that times out.
// A home's hosts share this many a second, and begin no attempt while they are this far ahead of that.
const openerRate, openerBurst = 96, 1024

// Openers that make no hole have a far smaller budget. It stops a node whose router defeats them, and bounds
// what two homes that vouch falsely can have sent.
const wasteRate, wasteBurst = 8, 1024

// sprayable reports whether this node can lead an attempt with a peer.
func (ps *Paths) sprayable(p *peers.Peer) bool {
	l := p.Locator
	return ps.NAT.Kind() == nat.Symmetric && l != nil && l.NAT == nat.PortRestricted &&
		l.Traits&wire.TraitRemaps == 0 && ps.maySpray(p, l.Public)
}

func (ps *Paths) maySpray(p *peers.Peer, at netip.AddrPort) bool {
	return ps.Config.Punch && ps.Config.Sockets != nil && ps.Standing.Admitted && p.Standing.Admitted &&
		!ps.View.Flat() && p.Ready() && !ps.Starved() && !ps.Away && !ps.Streamed() &&
		ps.Dialable(at) && !nat.Private(at) && at.Addr() != ps.NAT.Public().Addr()
}

// mayOpen reports whether the budgets allow for another attempt. One that has begun is finished.
func (ps *Paths) mayOpen() bool {
	if ps.NAT.Kind() == nat.Symmetric {
		return ps.mayWaste() && ps.HasPorts(spraySockets, peers.ForBulk)
	}
	return ps.mayWaste() && ps.holes.spent <= openerBurst/float64(1+len(ps.Self.Siblings))
}

// mayWaste brings the budgets for openers up to date, and reports whether another attempt may fail.
func (ps *Paths) mayWaste() bool {
	h := &ps.holes
	passed := (ps.Now - h.spentAt).Seconds() / float64(1+len(ps.Self.Siblings))
	h.spentAt, h.wasted = ps.Now, max(h.wasted-wasteRate*passed, 0)
	h.spent = max(h.spent-openerRate*passed, 0)
	return h.wasted <= wasteBurst
}

func (ps *Paths) beginSpray(p *peers.Peer, hard bool) {
	p.Spray = &peers.Spraying{Hard: hard, Until: ps.Now + sprayTime, Nonce: ps.Random.Uint64() | 1}
	ps.holes.spraying++
	ps.Wake(p, p.Spray.Until)
}

// EndSpray ends an attempt at a hole, and counts its waste.
func (ps *Paths) EndSpray(p *peers.Peer) {
	s := p.Spray
	if s.Opened && p.Hole != s.Target {
		ps.Config.Sockets.Release(s.Target)
	}
	ps.holes.wasted += float64(s.Sent)
	if s.Sent > 0 || s.Hard && !p.Hole.IsValid() {
		p.SprayAfter = ps.Now + sprayRetry<<p.SprayFailures
	}
	p.Spray = nil
	ps.holes.spraying--
}

func (ps *Paths) tendSpray(p *peers.Peer) {
	switch s := p.Spray; {
	case s == nil:
	case ps.Due(p, s.Until):
		ps.EndSpray(p)
		if s.Hard || s.Sent > 0 {
			p.SprayFailures = min(p.SprayFailures+1, maxSprayBackoff)
		}
	case s.Hard && ps.Due(p, s.Next):
		ps.askVouchers(p)
		ps.sendSpray(p)
	}
}

// sendSpray tells the peer how far this end has come.
func (ps *Paths) sendSpray(p *peers.Peer) {
	s := p.Spray
	m := wire.Spray{From: ps.NAT.Public(), Nonce: s.Nonce, Echo: s.Echo}
	if s.Vouched() {
		m.Proof = s.Proof
	}
	if s.Opened {
		m.Flags = wire.SprayOpened
	}
	if s.Hard {
		s.Next = ps.Now + sprayGap
		ps.Wake(p, s.Next)
	}
	ps.courier.SendFrames(p, ps.Indirect(p), wire.AppendFrame(nil, wire.FrameSpray, &m))
}

// OnSpray takes the peer's next step in an attempt at a hole.
func (ps *Paths) OnSpray(p *peers.Peer, a *peers.Arrival, m *wire.Spray) {
	if p.Spray == nil && m.Flags == 0 && m.Echo == 0 && ps.NAT.Kind() == nat.PortRestricted {
		if !ps.maySpray(p, m.From) || ps.Now < p.SprayAfter || ps.holes.spraying >= maxSpraying || !ps.mayOpen() {
			ps.courier.SendFrames(p, ps.WayBack(p, a),
				wire.AppendFrame(nil, wire.FrameSpray, &wire.Spray{Flags: wire.SprayRefused}))
			return
		}
		ps.beginSpray(p, false)
	}
	s := p.Spray
	if s == nil {
		return
	}
	if !s.Target.IsValid() {
		s.Target = m.From
	}
	if m.Flags&wire.SprayRefused != 0 || m.From != s.Target || !ps.maySpray(p, s.Target) {
		ps.EndSpray(p)
		return
	}
	if !s.Proved && m.Echo == s.Nonce && len(m.Proof) > 0 {
		s.Proved = ps.proves(m.Proof, wire.Whereabouts{Key: p.Key, At: s.Target.Addr(), Nonce: s.Nonce})
		if !s.Proved {
			ps.EndSpray(p)
			p.SprayAfter = max(p.SprayAfter, ps.Now+sprayRetry)
			return
		}
	}
	if s.Echo != m.Nonce {
		s.Echo, s.Proof = m.Nonce, nil
	}
	ps.askVouchers(p)
	switch {
	case s.Hard:
		if ps.openSockets(s) {
			ps.sendSpray(p)
		}
	case s.Proved && m.Flags&wire.SprayOpened != 0:
		ps.sprayRound(s)
	default:
		ps.sendSpray(p)
	}
}

// openSockets opens the hard end's mappings, if both ends now have their proofs.
func (ps *Paths) openSockets(s *peers.Spraying) bool {
	if !s.Hard || s.Opened || !s.Proved || !s.Vouched() {
		return false
	}
	s.Opened = true
	sockets := spraySockets
	if s.Recruits {
		sockets = ps.recruited()
	}
	ps.NoteSprayed(sockets)
	ps.spendOpeners(s, sockets)
	ps.Config.Sockets.Spray(s.Target, sockets, []byte{byte(wire.PacketOpener)})
	return true
}

func (ps *Paths) sprayRound(s *peers.Spraying) {
	if s.Sent >= sprayRounds*roundPorts || ps.Now < s.Next {
		return
	}
	s.Next = ps.Now + sprayGap/2
	ps.spendOpeners(s, roundPorts)
	for range roundPorts {
		port := uint16(firstPort + ps.Random.IntN(1<<16-firstPort))
		ps.Transmit(netip.AddrPortFrom(s.Target.Addr(), port), pace.Control, []byte{byte(wire.PacketOpener)})
	}
}

func (ps *Paths) spendOpeners(s *peers.Spraying, n int) {
	s.Sent += n
	ps.holes.spent += float64(n)
	ps.Counters.Openers += uint64(n)
}

// OnOpener answers a hit. Only a socket of Spray can have heard it.
func (ps *Paths) OnOpener(from netip.AddrPort) {
	if p := ps.holes.leading; p != nil && p.Spray != nil && p.Spray.Opened && p.Spray.Target == from {
		p.ProbedAt, p.Spray.Next = 0, ps.Now+2*sprayGap
		ps.Probe(p, from)
	}
}
