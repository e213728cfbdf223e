package traverse

import (
	"bytes"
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
	// ShunTime is how long a direct path that failed a probe is left alone, unless a probe succeeds.
	ShunTime = 15 * time.Second
	// A direct path is given up after doubtTime without an answer to its probes, which outlasts full
	// buffers at both ends, or after slowDoubtTime if the peer is still heard on it.
	doubtTime     = 900 * time.Millisecond
	slowDoubtTime = 3 * time.Second
	probeGap      = 300 * time.Millisecond
	// suspectGap merges the suspicions that one loss raises in several calls.
	suspectGap = 150 * time.Millisecond
	// MaxBackoff is how often the gaps between efforts to reach a silent peer double.
	MaxBackoff = 4
	// Routed traffic asks for an end-to-end answer every checkGap, which may wait lazyDelay for a ride.
	checkGap   = 900 * time.Millisecond
	lazyDelay  = 100 * time.Millisecond
	staleAfter = 2 * time.Minute
)

// HeardFrom learns from an authentic, fresh packet.
func (ps *Paths) HeardFrom(p *peers.Peer, a *peers.Arrival) {
	if p.Heard == p.HeardDirect && !nat.Private(p.Addr) && ps.NAT.Kind() != nat.Open {
		ps.Life.Arrived(ps.Now, ps.Now-p.Heard, a.Kind >= link.Direct)
	}
	p.Unanswered = 0
	p.Heard, p.Used, p.Suspicions, ps.HeardAt = ps.Now, ps.Now, 0, ps.Now
	ps.Found(p)
	if a.Kind >= link.Direct {
		if p.Link != nil {
			p.Link.Traffic(ps.Now)
		}
		if ps.Now-p.HeardDirect > nat.HoleLife && ps.Now-p.Punch.OpenedAt > nat.HoleLife && a.Kind == link.Direct {
			ps.NAT.Reached()
		}
		if a.Kind == link.Direct && nat.Private(p.Addr) && ps.Now-p.HeardDirect < nat.HoleLife &&
			ps.Now >= p.ShunUntil {
			return // the LAN works, and is better than a router's hairpin
		}
		if p.Standing.Admitted && (peers.Elsewhere(p.Addr, a.Addr) || p.Remapped(a.Addr) ||
			ps.NAT.Kind() == nat.Open && p.Renumbered(a.Addr)) {
			ps.Queue(p, wire.FrameMoved, &wire.Moved{Seen: a.Addr})
		}
		if pause := ps.Now - p.HeardDirect; a.Addr != p.Addr {
			p.Pause = 0
		} else if pause > time.Second {
			p.Pause = pause
		}
		p.Addr, p.HeardDirect, p.HoleUntil, p.PresumedAt = a.Addr, ps.Now, ps.Now+p.HoleLife(), 0
		p.Punch.Until, p.Punch.FailedUntil, p.Punch.OpenerAt = 0, 0, 0
		if p.Spray != nil {
			ps.holeMade(p, a.Addr)
		}
		if ps.Now < p.ShunUntil {
			ps.Probe(p, p.Addr)
		}
		return
	}
	if a.Kind == link.Relayed {
		ps.followRelay(p, a.Via)
	}
	// The peer is not using the direct path, so it may know better.
	if p.PresumedAt != 0 && ps.Now-p.PresumedAt > max(presumeWait, 3*ps.Limits.UsualTrip)+ps.Limits.Leeway {
		ps.Disappoint(p)
	} else if _, sure := ps.DirectEndpoint(p); sure && p.PresumedAt == 0 && ps.Now-p.HeardDirect > time.Second {
		ps.doubt(p)
	}
}

// Choose picks the way for the next packet, and works on a better one.
func (ps *Paths) Choose(p *peers.Peer) peers.Way {
	addr, sure := ps.DirectEndpoint(p)
	if sure {
		return peers.Way{Kind: peers.DirectKind(addr), Addr: addr}
	}
	if addr.IsValid() && ps.Now-p.ProbedAt > time.Second {
		ps.Probe(p, addr)
	}
	return ps.Indirect(p)
}

// Indirect is the best way to a peer that is not direct. It starts opening a public relay that would be better.
func (ps *Paths) Indirect(p *peers.Peer) peers.Way {
	relay, cold := ps.relayFor(p)
	if cold != nil && relay == nil {
		if w, ok := ps.rideTo(p, cold); ok {
			return w
		}
	}
	if cold != nil && (relay == nil || ps.HasPorts(1, peers.ForComfort)) {
		ps.openPublicRelay(cold)
	}
	if relay != nil {
		ps.warmPunchedRelay(p, relay)
		return peers.Way{Kind: link.Relayed, Relay: relay}
	}
	return ps.overlay.Routed(p)
}

// WayBack is the reverse of an arrival.
func (ps *Paths) WayBack(p *peers.Peer, a *peers.Arrival) peers.Way {
	if a.Kind == link.Routed {
		return ps.overlay.Routed(p)
	}
	return peers.Way{Kind: a.Kind, Addr: a.Addr, Relay: a.Via}
}

// Spread sends a copy of a small packet by the next best way. The replay window drops the later one.
func (ps *Paths) Spread(p *peers.Peer, used peers.Way, class pace.Class, packet []byte) {
	switch {
	case ps.Now >= p.SpreadUntil || used.Kind == link.Routed || len(packet) > peers.MaxRoutedPacket || !ps.MayRetry():
		return
	case used.Kind >= link.Direct && p.Suspicions < 2:
		packet = bytes.Clone(packet) // opening a public relay uses the buffer that it is in
		ps.courier.Emit(p, ps.Indirect(p), class, packet)
	default:
		ps.courier.Emit(p, ps.overlay.Routed(p), class, packet)
	}
	p.SpreadUntil = 0
}

// PathTo says how a datagram would travel now, what Connect should reach, and the round trip if known.
func (ps *Paths) PathTo(to identity.Key) (kind, best link.Kind, rtt time.Duration) {
	p := ps.Known(to)
	if p == nil {
		l, _ := ps.Directory.Get(wire.IDOf(to))
		return link.None, ps.bestFor(l), 0
	}
	best, rtt = ps.bestFor(p.Locator), p.RoundTrip(ps.Now)
	if p.Link != nil && p.Link.Up() {
		rtt = p.Link.RTT()
	}
	if best >= link.Direct && (ps.Now < p.Punch.FailedUntil || ps.Now < p.ShunUntil || ps.SparesPort(p, true)) {
		best = link.Relayed
	}
	if !p.Ready() {
		return link.None, best, rtt
	}
	kind = link.Routed
	if addr, sure := ps.DirectEndpoint(p); sure {
		kind = peers.DirectKind(addr)
	} else if relay, _ := ps.relayFor(p); relay != nil && (best < link.Direct || p.Punch.Overdue(ps.Now)) {
		// Bulk data waits a moment for a hole rather than spend a relay's uplink.
		kind = link.Relayed
	}
	return kind, max(kind, best), rtt
}

// WayTo tells apart the paths of one kind to a peer, and gives the share of the relay's uplink that is in use.
func (ps *Paths) WayTo(to identity.Key, kind link.Kind) (way uint64, load float64) {
	if kind != link.Routed && kind != link.Relayed {
		return 0, 0
	}
	p := ps.Peers[to]
	if relay, _ := ps.relayFor(p); relay != nil {
		return uint64(relay.ID), ps.statedLoad(relay)
	}
	return p.Variant, 0
}

func (ps *Paths) bestFor(l *wire.Locator) link.Kind {
	switch {
	case !ps.Config.Punch:
		return link.Routed
	case l == nil:
		return link.None
	case ps.SameLine(l):
		return link.LAN
	case ps.MayMeet(l):
		return link.Direct
	}
	return link.Relayed
}

// SuspectKey reports that a peer's answers have stopped.
func (ps *Paths) SuspectKey(to identity.Key) {
	if p := ps.Peers[to]; p != nil && p.Ready() && ps.Now-p.Unanswered >= ps.Limits.Leeway &&
		ps.Now-p.SuspectedAt >= suspectGap<<min(max(p.Suspicions-2, 0), MaxBackoff) {
		ps.suspect(p)
		ps.Flush()
	}
}

// suspect tests the way in use, and meanwhile doubles small packets. One lost packet must not cost a
// transfer its direct path, so that is given up only if the test fails.
func (ps *Paths) suspect(p *peers.Peer) {
	p.SuspectedAt = ps.Now
	p.Suspicions++
	if ps.Now-p.Heard > suspectGap { // otherwise it is slow, not gone
		p.SpreadUntil = ps.Now + suspectGap
	}
	if p.PresumedAt != 0 {
		ps.Disappoint(p)
	}
	if _, sure := ps.DirectEndpoint(p); sure {
		ps.doubt(p)
	} else if relay, _ := ps.relayFor(p); relay != nil {
		if quiet := ps.Now - relay.HeardDirect; quiet > suspectGap && quiet >= min(ps.Now-p.Heard, peers.Silence) {
			ps.doubt(relay)
		}
		p.Punch.WaryUntil = ps.Now + ShunTime
		if p.Suspicions > 1 {
			ps.RotateRelay(p)
		}
	} else {
		p.Punch.WaryUntil = ps.Now + ShunTime
		ps.overlay.Steer(p)
	}
	if ps.Now-p.Heard > peers.Silence {
		p.Told = 0
		ps.overlay.Lookup(p)
		if p.Suspicions%4 == 0 && p.Opening == nil && ps.MaySeek(p) {
			ps.courier.Open(p, netip.AddrPort{}) // it may have restarted, with no way to say so
		}
	}
}

// doubt probes a direct path, which is shunned unless an answer comes in time.
func (ps *Paths) doubt(p *peers.Peer) {
	if p.DoubtUntil == 0 && ps.MayDoubt(p) {
		p.DoubtedAt = ps.Now
		ps.probeDoubted(p)
	}
}

func (ps *Paths) probeDoubted(p *peers.Peer) {
	if waited := ps.Now - p.DoubtedAt - max(4*ps.Lag, ps.Limits.Leeway); waited >= slowDoubtTime ||
		waited >= doubtTime && p.HeardDirect <= p.DoubtedAt {
		p.DoubtUntil, p.ShunUntil = 0, ps.Now+ShunTime
		if p.Link != nil && p.Link.Up() {
			p.Link.Stall()
		}
		return
	}
	addr, _ := ps.DirectEndpoint(p)
	ps.Probe(p, addr)
	p.DoubtUntil = ps.Now + probeGap + ps.Limits.Leeway/2
	ps.Wake(p, p.DoubtUntil)
}

// Probe asks for an answer on a direct path.
func (ps *Paths) Probe(p *peers.Peer, addr netip.AddrPort) {
	if p.Current != nil && addr.IsValid() && ps.Now-p.ProbedAt >= suspectGap {
		p.ProbedAt = ps.Now
		ping := wire.Ping{Nonce: uint32(ps.Now.Microseconds()), Mode: wire.PingDirect}
		ps.courier.SendFrames(p, peers.Way{Kind: link.Direct, Addr: addr}, wire.AppendFrame(nil, wire.FramePing, &ping))
	}
}

// TendPath acts on those of a peer's deadlines that have come.
func (ps *Paths) TendPath(p *peers.Peer) {
	if ps.Due(p, p.DoubtUntil) {
		ps.probeDoubted(p)
	}
	if ps.Due(p, p.Check.Deadline) {
		p.Check.Deadline = 0
		p.Check.Misses++
		if p.Ready() {
			p.Told = 0
			ps.overlay.Lookup(p)
			ps.suspect(p)
			ps.Resend(p)
			ps.overlay.ResendUnchecked(p)
		}
	}
	if ps.Due(p, p.OwedAt) {
		ps.courier.SendFrames(p, ps.Choose(p), nil)
		p.OwedAt = 0
	}
	ps.retryPunch(p)
	ps.tendSpray(p)
}
