package traverse

import (
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// presumeLife is how long a hole that the peer has vouched for is used without a packet through it.
	presumeLife = 5 * time.Second
	// presumeWait is how long its packets may go on coming the long way meanwhile.
	presumeWait = 200 * time.Millisecond
	// failedMemory is how long a pair that could not punch goes straight to a relay.
	failedMemory = time.Minute
	knocks       = 2 // for each request
)

// ConnectKey starts opening a path fit for bulk data.
func (ps *Paths) ConnectKey(to identity.Key) {
	if p := ps.PeerFor(to); p != nil {
		p.Used, p.OptionalUntil = ps.Now, 0
		if fresh := ps.WantBulk(p); fresh || !p.Ready() {
			ps.Connect(p)
		}
		ps.Flush()
	}
}

// WantBulk notes that a direct path is worth asking for, and reports whether that is news.
func (ps *Paths) WantBulk(p *peers.Peer) bool {
	if _, sure := ps.DirectEndpoint(p); sure || !ps.Config.Punch || p.Punch.Until != 0 {
		return false
	}
	p.Punch.Since, p.Punch.Until = ps.Now, ps.Now+peers.PunchTime
	ps.Wake(p, ps.Now+peers.OpenerGap)
	return true
}

// Connect takes the next step towards a session and a path fit for bulk data.
func (ps *Paths) Connect(p *peers.Peer) {
	if !p.Ready() {
		if ps.courier.FreshOffer(p) == nil {
			ps.courier.Open(p, netip.AddrPort{})
		}
	} else if w := ps.Choose(p); w.Kind < link.Direct && ps.Punchable(p) {
		ps.courier.SendFrames(p, w, nil)
	} else if w.Kind == link.Relayed && ps.Now >= p.RelayUntil {
		// The answer proves the public relay, and shows the peer which one to use.
		ps.courier.SendFrames(p, w, wire.AppendFrame(nil, wire.FramePing, &wire.Ping{}))
	}
}

func (ps *Paths) retryPunch(p *peers.Peer) {
	if ps.Due(p, p.Punch.OpenerAt) {
		p.Punch.OpenerAt = 0
		ps.sendOpener(p, p.Locator.Public)
	}
	switch {
	case p.Punch.Until == 0:
	case ps.Now < p.Punch.Until:
		if ps.Now-p.Punch.OpenedAt >= peers.OpenerGap {
			ps.Connect(p)
		}
		ps.Wake(p, ps.Now+peers.OpenerGap)
	default:
		if _, sure := ps.DirectEndpoint(p); !sure && p.Heard > p.Punch.Since &&
			p.Keyed < p.Punch.Since+peers.OpenerGap {
			p.Punch.FailedUntil = ps.Now + failedMemory
		}
		p.Punch.Until = 0
	}
}

// MayPunch reports that punching is on, and has not lately failed with this peer.
func (ps *Paths) MayPunch(p *peers.Peer) bool {
	return ps.Config.Punch && ps.Now >= p.Punch.FailedUntil
}

// Punchable reports that the two NATs allow a hole, and that it may be tried now.
func (ps *Paths) Punchable(p *peers.Peer) bool {
	l := p.Locator
	return ps.MayPunch(p) && !ps.SparesPort(p, false) && l != nil && ps.Dialable(l.Public) && !ps.SameLine(l) &&
		ps.MayMeet(l)
}

// AppendPunch opens this node's NAT towards a peer and says so, in a packet that goes the long way.
// The answer can then come straight back, so a hole costs no round trip of its own.
func (ps *Paths) AppendPunch(b []byte, p *peers.Peer, w peers.Way) []byte {
	if !ps.Punchable(p) || ps.Now-p.Punch.OpenedAt < peers.OpenerGap {
		return b
	}
	var flags wire.PunchFlags
	if p.Locator.NAT == nat.Open {
		flags = wire.PunchMissed
	}
	switch {
	case ps.mayGuess(p):
		p.Punch.Guesses = guessCopies
	case !ps.touchy(p):
		ps.sendOpener(p, p.Locator.Public)
	case w.Kind != link.Relayed:
		return b // the opener cannot be timed
	case p.Punch.OpenedAt > p.HeardDirect && ps.Now-p.Punch.OpenedAt < failedMemory:
		// The last try may have spoiled the hole, and another would keep it spoiled.
		if p.Heard > p.Punch.OpenedAt {
			p.Punch.FailedUntil = p.Punch.OpenedAt + failedMemory
		}
		return b
	default:
		// The opener must not arrive before the peer has answered, and must leave before that answer arrives. One round
		// trip to the public relay is between the two, whatever the distances are.
		p.Punch.OpenerAt = ps.Now + ps.tripTo(w.Relay)
		ps.Wake(p, p.Punch.OpenerAt)
	}
	return wire.AppendFrame(b, wire.FramePunch, ps.Opened(p, p.Locator.Public, flags))
}

func (ps *Paths) sendOpener(p *peers.Peer, to netip.AddrPort) {
	p.Punch.Guesses = 0
	ps.courier.Emit(p, peers.Way{Kind: link.Direct, Addr: to}, pace.Control, []byte{byte(wire.PacketOpener)})
}

// Opened makes the frame that says that this node's NAT is open towards an endpoint.
func (ps *Paths) Opened(p *peers.Peer, to netip.AddrPort, flags wire.PunchFlags) *wire.Punch {
	p.Punch.OpenedAt = ps.Now
	if ps.Now >= p.Punch.WaryUntil && ps.Now >= p.ShunUntil {
		flags |= wire.PunchPresume
	}
	if p.Punch.Until != 0 {
		flags |= wire.PunchUrgent
	}
	return &wire.Punch{Flags: flags, NAT: ps.NAT.Kind(), From: ps.NAT.Public(), Aimed: to}
}

// Presumable reports that a Punch promises a hole which this node's packets will fit.
func (ps *Paths) Presumable(m *wire.Punch) bool {
	return m.Flags&wire.PunchPresume != 0 && ps.Dialable(m.From) && !nat.Private(m.From) &&
		m.NAT.Admits(m.Aimed, ps.NAT.Kind(), ps.NAT.Public())
}

// AnswerPunch opens this side of a hole that cannot be presumed, and returns the frame that says so.
func (ps *Paths) AnswerPunch(p *peers.Peer, m *wire.Punch) *wire.Punch {
	if m.Flags&wire.PunchReply != 0 || !ps.Dialable(m.From) || nat.Private(m.From) {
		return nil
	}
	ps.sendOpener(p, m.From)
	return ps.Opened(p, m.From, wire.PunchReply|m.Flags&wire.PunchUrgent)
}

// Presume takes a hole to be open on the peer's word.
func (ps *Paths) Presume(p *peers.Peer, at netip.AddrPort) {
	if p.Addr != at || ps.Now >= p.HoleUntil {
		p.Addr, p.PresumedAt = at, ps.Now
	}
	p.HoleUntil = max(p.HoleUntil, ps.Now+presumeLife)
}

// Disappoint gives up a hole that the peer's word did not make good. Bulk data is relayed until the peer is heard
// directly.
func (ps *Paths) Disappoint(p *peers.Peer) {
	p.HoleUntil, p.PresumedAt, p.Punch.FailedUntil = 0, 0, ps.Now+ShunTime
}

// OnPunch uses or tests the hole that a peer has opened.
func (ps *Paths) OnPunch(p *peers.Peer, m *wire.Punch) {
	if !ps.Config.Punch || !ps.Dialable(m.From) || nat.Private(m.From) || ps.Streamed() && m.NAT != nat.Open {
		return
	}
	if m.Flags&wire.PunchMissed != 0 && m.Aimed == ps.NAT.Public() && p.Standing.Admitted &&
		ps.Now-p.HeardDirect > nat.HoleLife && ps.Now >= p.Punch.MissedUntil {
		p.Punch.MissedUntil = ps.Now + failedMemory
		ps.NAT.Missed()
	}
	urgent := m.Flags&wire.PunchUrgent != 0
	if ps.SparesPort(p, urgent) {
		return
	}
	if ps.Presumable(m) && ps.Now >= p.ShunUntil && ps.MayPunch(p) {
		ps.Presume(p, m.From)
		if urgent || ps.NAT.Remaps() { // the peer's opener is on its way, and must come second
			ps.Probe(p, m.From)
		}
		return
	}
	if p.PresumedAt != 0 {
		p.HoleUntil, p.PresumedAt = 0, 0
	}
	if m.NAT != nat.Symmetric {
		ps.Probe(p, m.From)
	}
	// The peer's mapping towards this node is not the one it named, or it aimed at an old address.
	if urgent && (m.NAT == nat.Symmetric || m.NAT == nat.Unknown || m.Aimed != ps.NAT.Public()) {
		if reply := ps.AnswerPunch(p, m); reply != nil {
			ps.courier.SendFrames(p, ps.Indirect(p), wire.AppendFrame(nil, wire.FramePunch, reply))
		}
	}
}
