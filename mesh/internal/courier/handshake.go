package courier

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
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

func (co *Courier) onInit(a *peers.Arrival, packet []byte) {
	id, cookie, err := session.Peek(packet)
	if err != nil {
		co.Drop(peers.DropMalformed)
		return
	}
	if p := co.byInit[id]; p != nil && (a.Kind >= link.Direct || a.Src == p.ID) {
		co.onInitAgain(p, a, id, len(packet))
		return
	}
	if !co.admitInit(a, packet, cookie) {
		return
	}
	read, err := co.local.Read(packet)
	if errors.Is(err, session.ErrForged) || err == nil && a.Kind < link.Direct && wire.IDOf(read.Key) != a.Src {
		co.Drop(peers.DropForgedSource)
		co.penalise(a)
		return
	} else if err != nil {
		co.Drop(peers.DropBadHandshake)
		co.penalise(a)
		return
	}
	if !co.View.Standing(read.Key).Admitted && !co.admitGuest(a) {
		return
	}
	p := co.PeerFor(read.Key)
	if p == nil {
		co.Drop(peers.DropNoRoom)
		return
	}
	co.accept(p, a, read, &peers.Offer{ID: id, Credit: Amplification * len(packet), At: co.Now})
}

// onInitAgain answers a copy of an Init without any cryptography.
func (co *Courier) onInitAgain(p *peers.Peer, a *peers.Arrival, id session.InitID, size int) {
	i := slices.IndexFunc(p.Offers, func(o *peers.Offer) bool { return o.ID == id })
	if i < 0 {
		co.Drop(peers.DropDuplicate) // it came the long way, and the session is confirmed
		return
	}
	if !co.Limits.Anonymous.Allow(co.Now, co.SourceAt(a), peers.IPOverhead) {
		co.Drop(peers.DropOverBudget)
		return
	}
	// The Response was lost or is late. This copy's own way back is the one known to work.
	o := p.Offers[i]
	o.Credit += Amplification * size
	if a.Kind > link.Routed || o.Back.Kind > link.Routed && co.Now-o.At > openRetry/2 {
		o.Back = co.paths.WayBack(p, a)
		if o.Session == nil && a.Kind < link.Direct && p.PresumedAt == o.At {
			co.paths.Disappoint(p)
		}
	}
	if a.Bypassed && co.Now-p.AvoidedAt > openRetry {
		co.overlay.Steer(p)
	}
	co.emitOffered(p, o, pace.Control, o.Response)
}

func (co *Courier) accept(p *peers.Peer, a *peers.Arrival, read *session.Offer, o *peers.Offer) {
	var punch *wire.Punch
	var stated *wire.Locator
	var early, ridden []byte
	for rest := read.Frames; len(rest) > 0; {
		t, body, next, err := wire.NextFrame(rest)
		if err != nil {
			co.Drop(peers.DropMalformed)
			return
		}
		switch rest = next; t {
		case wire.FrameSelf:
			if l, ok := peers.Parse[wire.Locator](co.Table, body); ok && l.Key == p.Key {
				stated = l
			}
		case wire.FrameRelay:
			ridden = body
		case wire.FramePunch:
			punch, _ = peers.Parse[wire.Punch](co.Table, body)
		case wire.FrameData:
			early = body
		}
	}
	atOnce := (early != nil || ridden != nil) && co.opensAtOnce(p, a, stated)
	if stated != nil {
		p.Introduced = max(p.Introduced, stated.Seq)
		if p.Current == nil || p.Locator == nil || stated.Seq > p.Locator.Seq {
			p.Locator = stated
		}
	}
	o.Back = co.paths.WayBack(p, a)
	o.Protocol = statedProtocol(read.Frames)
	frames := co.Introduce(nil)
	if punch != nil && a.Kind < link.Direct && co.paths.MayPunch(p) &&
		!co.LacksPort(p, punch.Flags&wire.PunchUrgent != 0) {
		if co.paths.Presumable(punch) {
			o.Back = peers.Way{Kind: link.Direct, Addr: punch.From}
		} else if reply := co.paths.AnswerPunch(p, punch); reply != nil {
			frames = wire.AppendFrame(frames, wire.FramePunch, reply)
		}
	}
	index := co.newIndex(p)
	var err error
	if o.Session, o.Response, err = read.Accept(index, frames); err != nil {
		delete(co.byIndex, index)
		co.Drop(peers.DropBadHandshake)
		return
	}
	if len(p.Offers) >= maxOffers {
		co.dropOffer(p)
	}
	co.byInit[o.ID] = p
	p.Offers, p.Used, p.Told = append(p.Offers, o), co.Now, co.Self.Locator.Seq
	co.emitOffered(p, o, pace.Control, o.Response)
	if atOnce {
		co.install(p, o.Session, o.Protocol)
		o.Session, p.HoleUntil, p.PresumedAt = nil, 0, 0
		p.TrustDirect()
		co.paths.HeardFrom(p, a)
		if a.Kind < link.Direct && o.Back.Kind == link.Direct {
			co.paths.Presume(p, o.Back.Addr)
		}
	}
	if ridden != nil && a.Kind >= link.Direct && p.Standing.Admitted {
		co.paths.OnRelay(p, wire.FrameRelay, ridden) // a replay is passed on too, and its receiver drops it
	}
	if early != nil {
		co.Env.Deliver(peers.Datagram{
			From: p.Key, Payload: early, Early: true, Opened: atOnce, Via: a.Kind, Hops: a.Hops,
			Source: co.StrangerAt(p, a),
		})
	}
}

func (co *Courier) emitOffered(p *peers.Peer, o *peers.Offer, class pace.Class, packet []byte) bool {
	if len(packet) > o.Credit {
		return false
	}
	o.Credit -= len(packet)
	co.Emit(p, o.Back, class, packet)
	return true
}

// sendOffered sends a payload into the newest unconfirmed session, if that can pay for it.
func (co *Courier) sendOffered(p *peers.Peer, class pace.Class, payload []byte) bool {
	o := co.FreshOffer(p)
	if o == nil || len(payload) > peers.MaxPayload {
		return false
	}
	packet := append(append(session.Begin(co.Inner[:]), byte(wire.FrameData)), payload...)
	return co.emitOffered(p, o, class, o.Session.Seal(packet))
}

// FreshOffer is the session that the peer has just asked for and not yet confirmed, or nil.
func (co *Courier) FreshOffer(p *peers.Peer) *peers.Offer {
	if n := len(p.Offers); n > 0 && p.Offers[n-1].Session != nil && co.Now-p.Offers[n-1].At < OfferFresh {
		return p.Offers[n-1]
	}
	return nil
}

func (co *Courier) expireOffers(p *peers.Peer, life time.Duration) {
	for len(p.Offers) > 0 && co.Now-p.Offers[0].At >= life {
		co.dropOffer(p)
	}
}

func (co *Courier) dropOffer(p *peers.Peer) {
	co.retire(p, p.Offers[0].Session)
	delete(co.byInit, p.Offers[0].ID)
	p.Offers = slices.Delete(p.Offers, 0, 1)
}

// confirm ends an offer in whose session a packet has come. Further copies of its Init need no answer.
func (co *Courier) confirm(p *peers.Peer, offer int) {
	delete(co.byInit, p.Confirmed)
	p.Confirmed = p.Offers[offer].ID
	p.Offers = slices.Delete(p.Offers, offer, offer+1)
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

// admitInit decides whether an Init is worth opening. Under load its source must be proved first,
// or forged addresses could each draw a share.
func (co *Courier) admitInit(a *peers.Arrival, packet []byte, cookie uint64) bool {
	if a.Kind >= link.Direct && co.Limits.Handshakes.Strained(co.Now) {
		period := uint64(co.Now / peers.CookieLife)
		if fresh := co.cookie(a.Addr, period); cookie != fresh && cookie != co.cookie(a.Addr, period-1) {
			index, _ := session.Index(packet)
			co.Answer(a.Addr, wire.Packet(wire.PacketCookie, &wire.Cookie{Index: index, Value: fresh}))
			return false
		}
	}
	if !co.Limits.Handshakes.Allow(co.Now, co.SourceAt(a), 1) {
		co.Drop(peers.DropOverBudget)
		return false
	}
	return true
}

func (co *Courier) cookie(from netip.AddrPort, period uint64) uint64 {
	mac := hmac.New(sha256.New, co.Limits.CookieKey)
	mac.Write(from.AppendTo(binary.BigEndian.AppendUint64(nil, period)))
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

func (co *Courier) admitGuest(a *peers.Arrival) bool {
	if !co.Limits.Guests.Allow(co.Now, co.SourceAt(a), 1) {
		co.penalise(a)
		co.Drop(peers.DropOverBudget)
		return false
	}
	return true
}

func (co *Courier) penalise(a *peers.Arrival) {
	co.Limits.Handshakes.Charge(co.Now, co.SourceAt(a), peers.Penalty)
}
