package courier

import (
	"bytes"
	"cmp"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/internal/traverse"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/wire"
)

// opensAtOnce decides whether to use the session that an Init offers without waiting a round trip for proof that
// the Init is no replay. A replay could then have one reply of any size sent, and leave this node with a session
// that the peer does not know. So the peer must be admitted, the reply must go to an address that the peer itself
// has stated, and the session that it replaces must be dead. After that, further replays find a live one.
func (co *Courier) opensAtOnce(p *peers.Peer, a *peers.Arrival, stated *wire.Locator) bool {
	if !p.Standing.Admitted || co.View.Flat() || p.Opening != nil || stated == nil || stated.Seq < p.Introduced ||
		a.Kind == link.Direct && a.Addr.Addr() != stated.Public.Addr() {
		return false
	}
	quiet := co.Now - p.Heard
	return p.Current == nil || quiet > traverse.Forgotten-time.Minute ||
		stated.Seq > p.Introduced && quiet > peers.Silence
}

const (
	// An Init is repeated after openRetry, then twice that, and so on, openTries times in all.
	openRetry = 250 * time.Millisecond
	openTries = 5
	// An Init that has had all its tries is kept for attemptLife, to send again and to match a late
	// Response. A node short of CPU answers late, and would never catch up with fresh handshakes.
	attemptLife = 30 * time.Second
	// OfferLife is how long an unconfirmed session is kept, in case only its confirmation was lost.
	OfferLife = time.Minute
	// OfferFresh is how long replies are sent into an unconfirmed session.
	OfferFresh = 2 * time.Second
	// maxOffers leaves room for a real handshake among replayed ones.
	maxOffers = 3
	// Amplification bounds what an Init earns, since its source is unproved.
	Amplification = 3
	maxAhead      = 16
	maxHeld       = 32
)

// Open starts a handshake, unless one is under way.
func (co *Courier) Open(p *peers.Peer, hint netip.AddrPort) {
	if p.Opening == nil {
		co.expireLapsed(p, attemptLife)
		p.Opening, p.Lapsed = cmp.Or(p.Lapsed, &peers.Opening{Begun: co.Now}), nil
	} else if !hint.IsValid() || hint == p.Opening.Hint {
		return
	}
	p.Opening.Hint = hint
	co.SendInit(p)
}

func (co *Courier) retryOpening(p *peers.Peer) {
	o := p.Opening
	if o == nil || !co.Due(p, o.Retry) {
		return
	}
	co.paths.EndRide(o)
	switch {
	case o.Tries >= openTries:
		p.Opening = nil
		if o.Attempt != nil {
			co.expireLapsed(p, 0)
			p.Lapsed, o.Tries, o.Sent, o.Replaces, o.Cookied, o.Ahead = o, 0, 0, false, false, nil
		}
		co.Counters.Dropped[peers.DropUnreachable] += uint64(len(p.Held))
		p.Held = nil
	case o.Attempt != nil && !co.MayDoubt(p):
		co.postpone(p)
	default:
		if o.Attempt != nil {
			co.overlay.Lookup(p)
			co.paths.RotateRelay(p)
			if o.Tries > 1 {
				co.overlay.Steer(p)
			}
		}
		co.SendInit(p)
	}
}

// postpone counts a try, and sets the time of the next.
func (co *Courier) postpone(p *peers.Peer) {
	o := p.Opening
	o.Retry = co.Now + max(openRetry<<max(o.Tries-1, 0), openRetry+co.Limits.Leeway)
	o.Tries++
	co.Wake(p, o.Retry)
}

// EndOpening gives up the handshake that this node has begun.
func (co *Courier) EndOpening(p *peers.Peer) {
	if p.Opening != nil && p.Opening.Attempt != nil {
		delete(co.byIndex, p.Opening.Attempt.Index)
	}
	p.Opening = nil
}

func (co *Courier) expireLapsed(p *peers.Peer, life time.Duration) {
	if p.Lapsed != nil && co.Now-p.Lapsed.Begun >= life {
		delete(co.byIndex, p.Lapsed.Attempt.Index)
		p.Lapsed = nil
	}
}

// SendInit sends the Init by the most promising way the first time, and by every way after that.
func (co *Courier) SendInit(p *peers.Peer) {
	o := p.Opening
	co.postpone(p)

	direct, sure := co.DirectEndpoint(p)
	if o.Hint.IsValid() {
		direct, sure = o.Hint, true
	}
	if !sure && p.Locator == nil {
		if o.Tries <= 3 && p.Lookups < 3 {
			p.LookupAfter = 0
		}
		co.overlay.Lookup(p)
		return
	}
	again, w := o.Attempt != nil, peers.Way{Kind: link.Direct}
	if o.Bait && !again {
		direct, w = netip.AddrPort{}, co.overlay.Routed(p)
	} else if !sure || again && co.MayRetry() {
		w = co.paths.Indirect(p)
	}
	if !again && !co.buildInit(p, w) {
		return
	}
	if o.Sent == 0 {
		o.Sent = co.Now
	}
	packet := o.Attempt.Packet
	if direct.IsValid() {
		co.Emit(p, peers.Way{Kind: link.Direct, Addr: direct}, pace.Control, packet)
	}
	if w.Kind == link.Direct {
		return
	}
	co.Emit(p, w, pace.Control, packet)
	if again && w.Kind == link.Relayed && co.MayRetry() {
		co.Emit(p, co.overlay.Routed(p), pace.Control, packet)
	}
}

// Introduce adds what each end says of itself in a handshake.
func (co *Courier) Introduce(frames []byte) []byte {
	return wire.AppendFrame(wire.AppendFrame(frames, wire.FrameSelf, co.Self.Locator), wire.FrameProtocol,
		&co.Config.Protocol)
}

func statedProtocol(frames []byte) wire.Protocol {
	for {
		t, body, rest, err := wire.NextFrame(frames)
		if err != nil {
			return wire.FirstProtocol
		}
		if stated := new(wire.Protocol); t == wire.FrameProtocol && wire.Parse(body, stated) == nil {
			return *stated
		}
		frames = rest
	}
}

// ProtocolOf is the number that a peer has stated, or zero if there is no session with it.
func (co *Courier) ProtocolOf(of identity.Key) wire.Protocol {
	if p := co.Known(of); p != nil && p.Ready() {
		return p.Protocol
	}
	return 0
}

func (co *Courier) buildInit(p *peers.Peer, w peers.Way) bool {
	o := p.Opening
	frames := co.Introduce(make([]byte, 0, wire.MaxPacket))
	o.Told = co.Self.Locator.Seq
	if o.Bait {
		frames = wire.AppendFrame(frames, wire.FramePunch, co.paths.Opened(p, p.Locator.Public, 0))
	} else if w.Kind < link.Direct {
		frames = co.paths.AppendPunch(frames, p, w)
	}
	// The first payload rides along if it may, and if the Init then still fits beside any label.
	if o.Rider != nil {
		frames = o.Rider.AppendFrame(frames, wire.FrameRelay)
	} else if len(p.Held) > 0 && p.Held[0].Opts.Early &&
		len(frames)+1+len(p.Held[0].Payload) <= peers.MaxRoutedPacket-session.InitOverhead {
		frames = append(append(frames, byte(wire.FrameData)), p.Held[0].Payload...)
		p.Held = p.Held[1:]
	}
	index := co.newIndex(p)
	attempt, err := co.local.Initiate(p.Key, index, frames)
	if err != nil { // the key is not a point of the curve
		delete(co.byIndex, index)
		o.Tries = openTries
		return false
	}
	o.Attempt = attempt
	return true
}

func (co *Courier) onResponse(a *peers.Arrival, packet []byte) {
	index, _ := session.Index(packet)
	p := co.byIndex[index]
	var o *peers.Opening
	if p != nil {
		o = cmp.Or(p.Lapsed, p.Opening)
	}
	if o == nil || o.Attempt == nil || o.Attempt.Index != index {
		co.Drop(peers.DropDuplicate)
		return
	}
	if a.Kind < link.Direct && a.Src != p.ID {
		co.Drop(peers.DropForgedSource)
		return
	}
	s, frames, err := o.Attempt.Finish(packet)
	if err != nil {
		co.Drop(peers.DropBadHandshake)
		return
	}
	p.Opening, p.Lapsed, p.Told = nil, nil, o.Told
	if o.Sent != 0 {
		p.SampleRTT(co.Now, co.Now-o.Sent, 0)
	}
	co.install(p, s, statedProtocol(frames))
	if a.Kind >= link.Direct {
		p.TrustDirect()
	}
	co.paths.HeardFrom(p, a)
	co.onFrames(p, a, frames)
	if !co.established(p) {
		co.SendFrames(p, co.paths.Choose(p), nil) // any packet confirms the session
	}
	for _, early := range o.Ahead {
		co.onSealed(&early.Arrival, early.Packet)
	}
}

// install makes s the session to send in. The one before still receives for a while.
func (co *Courier) install(p *peers.Peer, s *session.Session, protocol wire.Protocol) {
	co.retire(p, p.Previous)
	p.Protocol = protocol
	p.Previous, p.Current, p.Keyed, p.PreviousUsed = p.Current, s, co.Now, co.Now
	co.byRemote[s.Remote] = p
	if p.Opening != nil {
		p.Opening.Replaces = false
	}
}

// established sends what waited for a session, and reports whether there was anything.
func (co *Courier) established(p *peers.Peer) (sent bool) {
	waiting := p.Held
	p.Held = nil
	for _, h := range waiting {
		if co.Now-h.Since < peers.HeldLife {
			_ = co.sendPayloads(p, h.Opts, h.Payload) // it is small enough for any path
			sent = true
		}
	}
	if p.Link != nil {
		co.overlay.Pursue(p)
	}
	return sent
}

func (co *Courier) hold(p *peers.Peer, opts peers.SendOptions, payload []byte) {
	if len(p.Held) >= maxHeld {
		co.Drop(peers.DropUnreachable)
		return
	}
	p.Held = append(p.Held, peers.Held{Payload: bytes.Clone(payload), Opts: opts, Since: co.Now})
}

func (co *Courier) onCookie(from netip.AddrPort, c *wire.Cookie) {
	p := co.byIndex[c.Index]
	if p == nil || p.Opening == nil || p.Opening.Attempt == nil || p.Opening.Cookied {
		return
	}
	p.Opening.Cookied = true
	p.Opening.Attempt.SetCookie(c.Value)
	co.Emit(p, peers.Way{Kind: link.Direct, Addr: from}, pace.Control, p.Opening.Attempt.Packet)
}

// onReset starts a new session with a peer that seems to have restarted. A Reset is not
// authenticated, so the old session stays until the new one exists.
func (co *Courier) onReset(a *peers.Arrival, reset *wire.Reset) {
	p := co.byRemote[reset.Index]
	if p == nil || p.Current == nil || p.Current.Remote != reset.Index || p.Opening != nil ||
		co.Now-p.Keyed < openRetry {
		return
	}
	co.Open(p, a.Addr)
	if p.Opening != nil {
		p.Opening.Replaces = true
	}
}
