package traverse

import (
	"bytes"
	"cmp"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/internal/peers"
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

	// Most routers keep a hole far longer than HoleLife. For guessLife, the first guessCopies packets through a
	// public relay are also sent straight. Whichever copy comes second is dropped as a replay.
	guessLife   = 4 * time.Minute
	guessCopies = 4

	// A packet may ride in the handshake with a public relay only while the locator that names the public relay is this recent,
	// since members' devices sleep, and only if the two fit the narrowest usual line.
	publicRelayTrust = 15 * time.Minute
	maxRide          = 1300

	// Forgotten is the silence after which a peer takes its session for lost, and begins another.
	Forgotten = peers.IdleLife / 2
)

// RenewHoles renews those that are due. That can wait for a tick, so it costs no wake-ups of its own.
func (ps *Paths) RenewHoles() {
	for p := ps.NextRenewal(); p != nil; p = ps.NextRenewal() {
		ps.keepHole(p)
	}
}

// keepHole renews a hole that this node has lately used. Only members' devices do: hosts call each other too seldom.
func (ps *Paths) keepHole(p *peers.Peer) {
	idle := ps.Now - p.SentAt
	if ps.Standing.Host || ps.Config.Metered || idle > keepLife || ps.Now >= p.HoleUntil || p.Link != nil ||
		p.Hole.IsValid() ||
		p.Locator == nil || p.Locator.NAT == nat.Open || nat.Private(p.Addr) {
		return
	}
	if at := p.HoleUntil - keepAhead; ps.Now < at {
		ps.Renew(p, at)
		return
	}
	// The longer a hole has gone unused, the more must be left for the others.
	if ps.Limits.Keeps.Take(ps.Clock(), 1, peers.KeepBurst*float64(idle)/float64(keepLife)) {
		ps.Probe(p, p.Addr)
		ps.Renew(p, ps.Now+keepAhead/2)
	}
}

// NoteCall records that the layer above sends to a peer.
func (ps *Paths) NoteCall(p *peers.Peer) {
	if !ps.Standing.Host && ps.Now-p.SentAt > peers.CallPause {
		ps.Limits.Keeps.Earn()
		ps.Renew(p, ps.Now+nat.BriefLife-keepAhead)
	}
	p.Used, p.SentAt = ps.Now, ps.Now
	p.OptionalUntil = 0
}

// mayGuess reports whether a hole that is no longer sure to be open is still likely to be.
func (ps *Paths) mayGuess(p *peers.Peer) bool {
	return p.Ready() && p.HeardDirect == p.Heard && ps.Now-p.HeardDirect < guessLife && ps.Now >= p.ShunUntil &&
		p.Locator != nil && p.Addr == p.Locator.Public && p.Locator.Traits&wire.TraitRemaps == 0
}

// Guess sends a copy of a packet that is going the long way straight to the peer. It also serves as the opener.
func (ps *Paths) Guess(p *peers.Peer, class pace.Class, packet []byte) {
	if p.Punch.Guesses > 0 && ps.Now-p.Punch.OpenedAt < peers.OpenerGap {
		p.Punch.Guesses--
		ps.TransmitTo(p, p.Addr, class, packet)
	}
}

// rideTo returns the way through a public relay that this node has no session with, if a packet may ride in the handshake.
func (ps *Paths) rideTo(p *peers.Peer, publicRelay *wire.PublicRelay) (peers.Way, bool) {
	_, stored := ps.Directory.Get(p.ID)
	if ps.Now-max(stored, p.Heard) > publicRelayTrust || !ps.Standing.Admitted || ps.View.Flat() ||
		!ps.Dialable(publicRelay.Endpoint) {
		return peers.Way{}, false
	}
	d := ps.PeerFor(publicRelay.Key)
	if d == nil || !d.Standing.Admitted || d.Current != nil || d.Opening != nil || d.Lapsed != nil {
		return peers.Way{}, false
	}
	return peers.Way{Kind: link.Relayed, Relay: d, Addr: publicRelay.Endpoint}, true
}

// Ride opens the session with a public relay, and has it pass a packet on at once. It reports whether the packet fitted.
func (ps *Paths) Ride(p, publicRelay *peers.Peer, at netip.AddrPort, class pace.Class, packet []byte) bool {
	fits := session.InitOverhead+len(ps.courier.Introduce(nil))+wire.RelayOverhead+len(packet) <= maxRide &&
		publicRelay.Opening == nil
	publicRelay.Used, publicRelay.PublicRelayAfter = ps.Now, ps.Now+publicRelayRetry
	if fits {
		publicRelay.Opening = &peers.Opening{
			Begun: ps.Now, Rider: &wire.Relay{Class: class, Peer: p.ID, Packet: bytes.Clone(packet)},
		}
	}
	ps.courier.Open(publicRelay, at)
	return fits
}

// EndRide sends a packet over the trees if the public relay that was to pass it on has not answered.
func (ps *Paths) EndRide(o *peers.Opening) {
	if m := o.Rider; m != nil {
		if p := ps.ByID[m.Peer]; p != nil {
			ps.courier.Emit(p, ps.overlay.Routed(p), m.Class, m.Packet)
		}
		o.Rider = nil
	}
}

// Delay is how long a peer's answer to a datagram sent now should take to begin arriving, if it is large.
func (ps *Paths) Delay(to identity.Key) time.Duration {
	p, trip := ps.Peers[to], ps.Limits.UsualTrip
	if p == nil {
		id := wire.IDOf(to)
		p = &peers.Peer{ID: id, Locator: ps.LocatorOf(id)}
	}
	addr, sure := ps.DirectEndpoint(p)
	switch {
	case sure && nat.Private(addr), p.Locator != nil && ps.SameLine(p.Locator) && ps.Now >= p.ShunUntil &&
		p.Heard == p.HeardDirect:
		return lanTrip
	case sure && p.Link != nil && p.Link.Up():
		return cmp.Or(p.Link.Least(), p.Link.RTT())
	case sure && p.Least != 0:
		return min(p.Least, 3*trip/2) // the least may be that of a first contact
	case sure:
		return trip
	case p.Locator == nil:
		return 4 * trip // it has to be looked up
	}
	relay, _ := ps.relayFor(p)
	switch {
	case !ps.Punchable(p) && relay != nil:
		// A transfer that meets another at the relay waits for about half of it. A full relay's queue is about nine
		// trips long.
		load := min(ps.statedLoad(relay), 0.9)
		return 2*trip + time.Duration(float64(trip)*load/(1-load))
	case !ps.Punchable(p):
		return 3 * trip
	case ps.mayGuess(p):
		return 5 * trip / 4
	}
	return 3 * trip / 2
}

// lanTrip stands for the round trip inside a home.
const lanTrip = 2 * time.Millisecond
