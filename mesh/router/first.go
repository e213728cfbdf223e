package router

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/wire"
)

// A member's device calls hundreds of hosts, each once in a minute or so. Nearly every call is therefore a first
// one, and this file is what brings it close to one round trip.

const (
	// A hole is renewed keepAhead before it would lapse, which leaves time for a second try, until it has gone
	// unused for keepLife.
	keepAhead = 3 * time.Second
	keepLife  = 10 * time.Minute
	// Renewals are paid for by use. Each call that ends a pause of callPause pays for keepShare of them, so on
	// average a call holds an entry in the host's router half a minute longer, however many members there are.
	callPause = time.Second
	keepShare = 1.5
	keepBurst = 256

	// Most routers keep a hole far longer than HoleLife. For guessLife, the first guessCopies packets through a
	// door are also sent straight. Whichever copy comes second is dropped as a replay.
	guessLife   = 4 * time.Minute
	guessCopies = 4

	// A packet may ride in the handshake with a door only while the locator that names the door is this recent,
	// since members' devices sleep, and only if the two fit the narrowest usual line.
	doorTrust = 15 * time.Minute
	maxRide   = 1300

	// forgotten is the silence after which a peer takes its session for lost, and begins another.
	forgotten = idleLife / 2
)

// keepHole renews a hole that this node has lately used. Only members' devices do: hosts call each other too seldom.
func (r *Router) keepHole(p *peer) {
	idle := r.now - p.sentAt
	if r.standing.Host || r.cfg.Metered || idle > keepLife || r.now >= p.holeUntil || p.link != nil || p.hole.IsValid() ||
		p.locator == nil || p.locator.NAT == nat.Open || nat.Private(p.addr) || !r.due(p, p.holeUntil-keepAhead) {
		return
	}
	// The longer a hole has gone unused, the more must be left for the others.
	if r.limits.keeps.Take(r.clock(), 1, keepBurst*float64(idle)/float64(keepLife)) {
		r.probe(p, p.addr)
		r.wake(p, r.now+keepAhead/2)
	}
}

// noteCall records that the layer above sends to a peer.
func (r *Router) noteCall(p *peer) {
	if !r.standing.Host && r.now-p.sentAt > callPause {
		r.limits.keeps.Earn()
		r.wake(p, r.now+nat.BriefLife-keepAhead)
	}
	p.used, p.sentAt = r.now, r.now
}

// mayGuess reports whether a hole that is no longer sure to be open is still likely to be.
func (r *Router) mayGuess(p *peer) bool {
	return p.ready() && p.heardDirect == p.heard && r.now-p.heardDirect < guessLife && r.now >= p.shunUntil &&
		p.locator != nil && p.addr == p.locator.Public && p.locator.Traits&wire.TraitRemaps == 0
}

// guess sends a copy of a packet that is going the long way straight to the peer. It also serves as the opener.
func (r *Router) guess(p *peer, class pace.Class, packet []byte) {
	if p.punch.guesses > 0 && r.now-p.punch.openedAt < openerGap {
		p.punch.guesses--
		r.transmitTo(p, p.addr, class, packet)
	}
}

// opensAtOnce decides whether to use the session that an Init offers without waiting a round trip for proof that
// the Init is no replay. A replay could then have one reply of any size sent, and leave this node with a session
// that the peer does not know. So the peer must be admitted, the reply must go to an address that the peer itself
// has stated, and the session that it replaces must be dead. After that, further replays find a live one.
func (r *Router) opensAtOnce(p *peer, a *arrival, stated *wire.Locator) bool {
	if !p.standing.Admitted || r.view.Flat() || p.opening != nil || stated == nil || stated.Seq < p.introduced ||
		a.kind == link.Direct && a.addr.Addr() != stated.Public.Addr() {
		return false
	}
	quiet := r.now - p.heard
	return p.current == nil || quiet > forgotten-time.Minute || stated.Seq > p.introduced && quiet > silence
}

// rideTo returns the way through a door that this node has no session with, if a packet may ride in the handshake.
func (r *Router) rideTo(p *peer, door *wire.Door) (way, bool) {
	_, stored := r.directory.Get(p.id)
	if r.now-max(stored, p.heard) > doorTrust || !r.standing.Admitted || r.view.Flat() || !r.dialable(door.Endpoint) {
		return way{}, false
	}
	d := r.peerFor(door.Key)
	if d == nil || !d.standing.Admitted || d.current != nil || d.opening != nil || d.lapsed != nil {
		return way{}, false
	}
	return way{kind: link.Relayed, relay: d, addr: door.Endpoint}, true
}

// ride opens the session with a door, and has it pass a packet on at once. It reports whether the packet fitted.
func (r *Router) ride(p, door *peer, at netip.AddrPort, class pace.Class, packet []byte) bool {
	fits := session.InitOverhead+len(r.introduce(nil))+wire.RelayOverhead+len(packet) <= maxRide && door.opening == nil
	door.used, door.doorAfter = r.now, r.now+doorRetry
	if fits {
		door.opening = &opening{begun: r.now, rider: &wire.Relay{Class: class, Peer: p.id, Packet: bytes.Clone(packet)}}
	}
	r.open(door, at)
	return fits
}

// endRide sends a packet over the trees if the door that was to pass it on has not answered.
func (r *Router) endRide(o *opening) {
	if m := o.rider; m != nil {
		if p := r.byID[m.Peer]; p != nil {
			r.emit(p, r.routed(p), m.Class, m.Packet)
		}
		o.rider = nil
	}
}

// Delay is how long a peer's answer to a datagram sent now should take to begin arriving, if it is large.
func (r *Router) Delay(to identity.Key) time.Duration {
	p, trip := r.peers[to], r.limits.usualTrip
	if p == nil {
		id := wire.IDOf(to)
		p = &peer{id: id, locator: r.locatorOf(id)}
	}
	addr, sure := r.directEndpoint(p)
	switch {
	case sure && nat.Private(addr), p.locator != nil && r.sameLine(p.locator) && r.now >= p.shunUntil && p.heard == p.heardDirect:
		return lanTrip
	case sure && p.link != nil && p.link.Up():
		return p.link.RTT()
	case sure && p.least != 0:
		return min(p.least, 3*trip/2) // the least may be that of a first contact
	case sure:
		return trip
	case p.locator == nil:
		return 4 * trip // it has to be looked up
	}
	relay, _ := r.relayFor(p)
	switch {
	case !r.punchable(p) && relay != nil:
		// A transfer that meets another at the relay waits for about half of it.
		load := min(r.statedLoad(relay), 0.8)
		return 2*trip + time.Duration(float64(trip)*load/(1-load))
	case !r.punchable(p):
		return 3 * trip
	case r.mayGuess(p):
		return 5 * trip / 4
	}
	return 3 * trip / 2
}

// lanTrip stands for the round trip inside a home.
const lanTrip = 2 * time.Millisecond

// fitUsualTrip takes the median of the neighbours' round trips for that to a peer that has not been measured.
func (r *Router) fitUsualTrip() {
	trips := make([]time.Duration, 0, 2*DefaultDegree)
	for _, p := range r.links {
		if p.link.Usable() && !nat.Private(p.addr) {
			trips = append(trips, p.link.RTT())
		}
	}
	if slices.Sort(trips); len(trips) > 0 {
		r.limits.usualTrip = trips[len(trips)/2]
	}
}
