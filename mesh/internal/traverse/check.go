package traverse

import (
	"cmp"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/wire"
)

// AppendCheck asks for an end-to-end answer now and then: always over the trees, where any hop may
// fail one way only, and on other paths once data has gone unanswered or the next hop has long been quiet.
func (ps *Paths) AppendCheck(b []byte, p *peers.Peer, w peers.Way) []byte {
	if p.Unanswered == 0 {
		p.Unanswered = ps.Now
	}
	next := cmp.Or(w.Relay, p)
	proved := w.Kind != link.Routed && ps.Now-p.Unanswered < checkGap/2+ps.Limits.Leeway &&
		ps.Now-next.HeardDirect < staleAfter
	if proved || p.Check.Deadline != 0 || ps.Now-p.Check.Sent < checkGap {
		return b
	}
	wait := lazyDelay + ps.Limits.Leeway + p.Patience()<<min(p.Check.Misses/2, MaxBackoff/2)
	p.Check = peers.Check{
		Nonce: ps.Random.Uint32(), Sent: ps.Now, Deadline: ps.Now + wait, Misses: p.Check.Misses,
		Bypassing: len(p.Avoid) > 0,
	}
	p.FirstHop = nil
	ps.Wake(p, p.Check.Deadline)
	ping := wire.Ping{Nonce: p.Check.Nonce, Mode: wire.PingLazy}
	if p.Check.Misses > 0 {
		ping.Mode = wire.PingAgain
	}
	return wire.AppendFrame(b, wire.FramePing, &ping)
}

// Resend sends an unanswered check's packet over the trees: when it is overdue, and again when the
// peer's new locator comes.
func (ps *Paths) Resend(p *peers.Peer) {
	if c := &p.Check; c.Packet != nil && c.Misses <= 1 && ps.Now-c.Sent < peers.HeldLife && ps.MayRetry() {
		ps.courier.Emit(p, ps.overlay.Routed(p), c.Class, c.Packet)
	}
}

// PingKey asks a node for a Ponged event. Without a session it only starts one, so call it again.
func (ps *Paths) PingKey(to identity.Key, nonce uint32) error {
	p := ps.PeerFor(to)
	if p == nil {
		return peers.ErrNoRoom
	}
	p.Used, p.OptionalUntil = ps.Now, 0
	if p.Ready() {
		ps.courier.SendFrames(p, ps.Choose(p), wire.AppendFrame(nil, wire.FramePing, &wire.Ping{Nonce: nonce}))
	} else {
		ps.courier.Open(p, netip.AddrPort{})
	}
	ps.Flush()
	return nil
}

// OnPing answers a ping in the way that it asks for.
func (ps *Paths) OnPing(p *peers.Peer, a *peers.Arrival, ping *wire.Ping) {
	ping.Hops = uint8(a.Hops)
	switch {
	case ping.Mode == wire.PingLazy || ping.Mode == wire.PingAgain:
		p.Owed, p.OwedAt = wire.Ping{Nonce: ping.Nonce, Mode: wire.PingLazy}, ps.Now+lazyDelay
		if a.Bypassed {
			p.Owed.Mode = wire.PingAgain
		}
		// It may be the answers that are lost.
		if ping.Mode == wire.PingAgain && a.Kind == link.Routed && ps.Now-p.AvoidedAt > 2*checkGap {
			ps.overlay.Steer(p)
		}
		ps.Wake(p, p.OwedAt)
	case ping.Mode == wire.PingNow:
		ps.courier.SendFrames(p, ps.Choose(p), wire.AppendFrame(nil, wire.FramePong, ping))
	case a.Kind >= link.Direct:
		ps.courier.SendFrames(p, ps.WayBack(p, a), wire.AppendFrame(nil, wire.FramePong, ping))
	}
}

// OnPong takes the answer to a ping, a probe or a check.
func (ps *Paths) OnPong(p *peers.Peer, a *peers.Arrival, pong *wire.Ping) {
	switch {
	case ps.Proves(p, pong):
	case pong.Mode == wire.PingNow:
		ps.Env.Notify(peers.Event{Kind: peers.Ponged, Key: p.Key, Nonce: pong.Nonce, Via: a.Kind, Hops: int(pong.Hops)})
	case pong.Mode == wire.PingDirect && a.Kind >= link.Direct:
		p.TrustDirect()
		if took := time.Duration(uint32(ps.Now.Microseconds())-pong.Nonce) * time.Microsecond; took < ShunTime {
			p.SampleRTT(ps.Now, took, 0)
		}
	case pong.Mode >= wire.PingLazy && pong.Nonce == p.Check.Nonce:
		ps.overlay.Checked(p, pong.Mode == wire.PingAgain)
		p.SampleRTT(ps.Now, ps.Now-p.Check.Sent, lazyDelay)
		p.Check = peers.Check{Sent: p.Check.Sent}
	}
}
