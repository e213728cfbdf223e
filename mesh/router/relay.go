package router

import (
	"bytes"
	"time"

	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// A relay stamps its load on what it passes. The figure fades to a usual one over loadMemory.
	loadMemory  = 2 * time.Second
	loadRefresh = 10 * time.Millisecond
	// The usual load of a door is a little above the mean that doors have stated. That of a hatch is low: there are
	// many, and each serves a few nodes.
	unheardLoad = 0.1
	// Relays are ranked by load, plus these. Doors come after hatches, since first contacts have no other way. A host's
	// line comes after any that is less than half busy, since it serves data.
	doorHandicap, hostHandicap = 0.2, 0.6
	// A pair changes relay for one that is emptier by switchGain, and only between transfers, since to
	// a transfer a change looks like loss.
	switchGain = 0.15
	bulkPause  = 250 * time.Millisecond
	// doorRetry spaces the attempts to reach a door.
	doorRetry = 5 * time.Second
)

// relayFor picks the relay to p: the one in use, or else the emptiest of its doors and hatches.
// Relays keep no state, as the packets of both ends keep their own mappings open. cold is a door worth opening.
func (r *Router) relayFor(p *peer) (relay *peer, cold *wire.Door) {
	if !r.cfg.Punch {
		return nil, nil
	}
	if r.now < p.relayUntil && r.reachable(p.relay) {
		relay = p.relay
	}
	if relay != nil && r.now-p.bulkAt < bulkPause {
		return relay, nil
	}
	other, cold := r.emptiestRelay(p, func(*peer) bool { return true })
	if relay == nil || other != nil && r.loadOf(other) < r.loadOf(relay)-switchGain {
		relay = other
	}
	return relay, cold
}

// emptiestRelay picks among those of p's doors and hatches that suit. Each pair starts at another place
// in the lists, so that ties do not all go to one.
func (r *Router) emptiestRelay(p *peer, suits func(*peer) bool) (relay *peer, cold *wire.Door) {
	if p.locator == nil {
		return nil, nil
	}
	var least float64
	weigh := func(d *peer) {
		if load := r.loadOf(d); relay == nil || load < least {
			relay, least = d, load
		}
	}
	unfit := func(d *peer) bool { return d == p.failedRelay && r.now < p.failedUntil || !suits(d) }
	doors, first := p.locator.Doors, int((r.id^p.id)%wire.MaxHatches)
	for i := range doors {
		door := &doors[(first+i)%len(doors)]
		switch d := r.peers[door.Key]; {
		case door.Key == r.key || d != nil && unfit(d):
		case r.reachable(d):
			weigh(d)
		case cold == nil && (d == nil || r.now >= d.doorAfter):
			cold = door
		}
	}
	for i := range p.hatches {
		if h := r.byID[p.hatches[(first+i)%len(p.hatches)]]; r.reachable(h) && h.standing.Admitted && !h.metered() && !unfit(h) {
			weigh(h)
		}
	}
	return relay, cold
}

// loadOf ranks relays.
func (r *Router) loadOf(relay *peer) float64 {
	load := r.statedLoad(relay)
	if !relay.likeHatch() {
		load += doorHandicap
	}
	if relay.onHostLine() {
		load += hostHandicap
	}
	return load
}

func (r *Router) statedLoad(relay *peer) float64 {
	usual := unheardLoad
	if !relay.likeHatch() {
		usual += r.holes.doorLoad
	}
	stale := min(float64(r.now-relay.loadAt)/float64(loadMemory), 1)
	return float64(relay.load)/wire.FullLoad*(1-stale) + usual*stale
}

// likeHatch reports a node that can only relay as a hatch, and never as a door.
func (p *peer) likeHatch() bool { return p.locator != nil && p.locator.NAT == nat.PortRestricted }

func (p *peer) metered() bool { return p.locator != nil && p.locator.Traits&wire.TraitMetered != 0 }

func (r *Router) reachable(p *peer) bool {
	if p == nil || !p.ready() {
		return false
	}
	_, sure := r.directEndpoint(p)
	return sure
}

func (r *Router) openDoor(door *wire.Door) {
	d := r.peerFor(door.Key)
	if d == nil {
		return
	}
	if d.doorAfter = r.now + doorRetry; !d.standing.Admitted {
		return
	}
	switch d.used = r.now; {
	case !r.dialable(door.Endpoint):
		r.wantBulk(d)
		r.connect(d)
	case d.ready():
		r.probe(d, door.Endpoint)
	default:
		r.open(d, door.Endpoint)
	}
}

func (r *Router) rotateRelay(p *peer) {
	p.failedRelay, _ = r.relayFor(p)
	p.failedUntil, p.relayUntil = r.now+doorRetry, 0
}

func (r *Router) sendRelay(to *peer, t wire.FrameType, m wire.Relay) bool {
	addr, sure := r.directEndpoint(to)
	if !sure || to.current == nil || len(m.Packet) > maxRelayedPacket {
		return false
	}
	r.noteCall(to)
	r.emit(to, way{kind: link.Direct, addr: addr}, m.Class, to.current.Seal(m.AppendFrame(session.Begin(r.outer[:]), t)))
	return true
}

func (r *Router) onRelay(from *peer, t wire.FrameType, body []byte) {
	m, err := wire.ParseRelay(body)
	switch {
	case err != nil:
		r.drop(DropMalformed)
	case t == wire.FrameRelay:
		r.relay(from, m)
	case !from.standing.Admitted:
		r.drop(DropForgedSource) // nobody chooses a stranger as a relay
	case t == wire.FrameRelayed:
		from.load, from.loadAt = m.Load, r.now
		r.weighDoor(from)
		if p := r.byID[m.Peer]; p != nil && len(m.Packet) > MaxPayload {
			r.carried(p, len(m.Packet))
		}
		r.onPacket(&arrival{kind: link.Relayed, via: from, src: m.Peer, hops: 2}, m.Packet)
	default:
		if p := r.byID[m.Peer]; p != nil && r.now-p.used < heldLife {
			if relay, _ := r.relayFor(p); relay == from {
				r.rotateRelay(p)
			}
			r.lookup(p)
			if len(m.Packet) > 1 && r.mayRetry() {
				r.emit(p, r.routed(p), m.Class, m.Packet)
				// The label may be as stale as the door, so it goes again if the lookup finds a newer one.
				if p.check.deadline == 0 {
					p.check = check{sent: r.now, packet: bytes.Clone(m.Packet), class: m.Class}
				}
			}
		}
	}
}

// relay passes a packet on, naming its true sender, or else hands it back.
func (r *Router) relay(from *peer, m wire.Relay) {
	if !from.standing.Admitted && !r.spend(r.sourceOf(from), len(m.Packet)) {
		return
	}
	if r.sheds(m.Class, len(m.Packet)) {
		return
	}
	to := r.byID[m.Peer]
	if to == nil || r.cfg.Metered || !r.sendRelay(to, wire.FrameRelayed, wire.Relay{Class: m.Class, Load: r.ownLoad(), Peer: from.id, Packet: m.Packet}) {
		r.drop(DropNoRoute)
		if m.Class >= pace.Live || len(m.Packet) > maxRoutedPacket {
			m.Packet = m.Packet[:1] // the news alone
		}
		r.sendRelay(from, wire.FrameBounced, m)
		return
	}
	r.counters.RelayedBytes += uint64(len(m.Packet))
}

func (r *Router) ownLoad() uint8 {
	if r.now-r.line.loadAt >= loadRefresh {
		_, load := r.env.Uplink()
		r.line.load, r.line.loadAt = uint8(min(max(load, 0), 1)*wire.FullLoad), r.now
	}
	return r.line.load
}
