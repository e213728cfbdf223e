package router

import (
	"bytes"
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// An Init is repeated after openRetry, then twice that, and so on, openTries times in all.
	openRetry = 250 * time.Millisecond
	openTries = 5
	// An Init that has had all its tries is kept for attemptLife, to send again and to match a late
	// Response. A node short of CPU answers late, and would never catch up with fresh handshakes.
	attemptLife = 30 * time.Second
	// offerLife is how long an unconfirmed session is kept, in case only its confirmation was lost.
	offerLife = time.Minute
	// offerFresh is how long replies are sent into an unconfirmed session.
	offerFresh = 2 * time.Second
	// maxOffers leaves room for a real handshake among replayed ones.
	maxOffers = 3
	// amplification bounds what an Init earns, since its source is unproved.
	amplification = 3
	maxAhead      = 16
	maxHeld       = 32
	heldLife      = 3 * time.Second
)

// held is a payload that waits for a session.
type held struct {
	payload []byte
	opts    SendOptions
	since   time.Duration
}

// opening is a handshake that this node has begun.
type opening struct {
	attempt  *session.Attempt // nil until there is somewhere to send it
	hint     netip.AddrPort   // where the peer has just said that it is
	begun    time.Duration
	tries    int
	sent     time.Duration // the first try, since a Response may answer any
	retry    time.Duration
	told     uint64
	replaces bool // the peer has said that it lost the present session
	cookied  bool
	ahead    []overtaker
	bait     bool        // the first try asks for an answer that this node's NAT will not let in
	rider    *wire.Relay // a packet that the Init asks the peer to pass on
}

// overtaker is a packet in the new session that has come before the Response, by a shorter way or after its loss.
type overtaker struct {
	arrival
	packet []byte
}

// offer is a session that a peer has asked for. The request may be a replay, so until a packet
// arrives in it, it replaces no session, moves no endpoint and gets only a few bytes.
type offer struct {
	session  *session.Session // nil if it was put to use at once
	id       session.InitID
	response []byte
	protocol wire.Protocol
	back     way
	credit   int
	at       time.Duration
}

func (p *peer) ready() bool { return p.current != nil && (p.opening == nil || !p.opening.replaces) }

// open starts a handshake, unless one is under way.
func (r *Router) open(p *peer, hint netip.AddrPort) {
	if p.opening == nil {
		r.expireLapsed(p, attemptLife)
		p.opening, p.lapsed = cmp.Or(p.lapsed, &opening{begun: r.now}), nil
	} else if !hint.IsValid() || hint == p.opening.hint {
		return
	}
	p.opening.hint = hint
	r.sendInit(p)
}

func (r *Router) retryOpening(p *peer) {
	o := p.opening
	if o == nil || !r.due(p, o.retry) {
		return
	}
	r.endRide(o)
	switch {
	case o.tries >= openTries:
		if p.opening = nil; o.attempt != nil {
			r.expireLapsed(p, 0)
			p.lapsed, o.tries, o.sent, o.replaces, o.cookied, o.ahead = o, 0, 0, false, false, nil
		}
		r.counters.Dropped[DropUnreachable] += uint64(len(p.held))
		p.held = nil
	case o.attempt != nil && !r.mayDoubt(p):
		r.postpone(p)
	default:
		if o.attempt != nil {
			r.lookup(p)
			r.rotateRelay(p)
			if o.tries > 1 {
				r.steer(p)
			}
		}
		r.sendInit(p)
	}
}

// postpone counts a try, and sets the time of the next.
func (r *Router) postpone(p *peer) {
	o := p.opening
	o.retry = r.now + max(openRetry<<max(o.tries-1, 0), openRetry+r.limits.leeway)
	o.tries++
	r.wake(p, o.retry)
}

func (r *Router) endOpening(p *peer) {
	if p.opening != nil && p.opening.attempt != nil {
		delete(r.byIndex, p.opening.attempt.Index)
	}
	p.opening = nil
}

func (r *Router) expireLapsed(p *peer, life time.Duration) {
	if p.lapsed != nil && r.now-p.lapsed.begun >= life {
		delete(r.byIndex, p.lapsed.attempt.Index)
		p.lapsed = nil
	}
}

// sendInit sends the Init by the most promising way the first time, and by every way after that.
func (r *Router) sendInit(p *peer) {
	o := p.opening
	r.postpone(p)

	direct, sure := r.directEndpoint(p)
	if o.hint.IsValid() {
		direct, sure = o.hint, true
	}
	if !sure && p.locator == nil {
		if o.tries <= 3 && p.lookups < 3 {
			p.lookupAfter = 0
		}
		r.lookup(p)
		return
	}
	again, w := o.attempt != nil, way{kind: link.Direct}
	if o.bait && !again {
		direct, w = netip.AddrPort{}, r.routed(p)
	} else if !sure || again && r.mayRetry() {
		w = r.indirect(p)
	}
	if !again && !r.buildInit(p, w) {
		return
	}
	if o.sent == 0 {
		o.sent = r.now
	}
	packet := o.attempt.Packet
	if direct.IsValid() {
		r.emit(p, way{kind: link.Direct, addr: direct}, pace.Control, packet)
	}
	if w.kind == link.Direct {
		return
	}
	r.emit(p, w, pace.Control, packet)
	if again && w.kind == link.Relayed && r.mayRetry() {
		r.emit(p, r.routed(p), pace.Control, packet)
	}
}

// introduce adds what each end says of itself in a handshake.
func (r *Router) introduce(frames []byte) []byte {
	return wire.AppendFrame(wire.AppendFrame(frames, wire.FrameSelf, r.self.locator), wire.FrameProtocol, &r.cfg.Protocol)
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

// Protocol is the number that a peer has stated, or zero if there is no session with it.
func (r *Router) Protocol(of identity.Key) wire.Protocol {
	if p := r.peers[of]; p != nil && p.ready() {
		return p.protocol
	}
	return 0
}

func (r *Router) buildInit(p *peer, w way) bool {
	o := p.opening
	frames := r.introduce(make([]byte, 0, wire.MaxPacket))
	o.told = r.self.locator.Seq
	if o.bait {
		frames = wire.AppendFrame(frames, wire.FramePunch, r.opened(p, p.locator.Public, 0))
	} else if w.kind < link.Direct {
		frames = r.appendPunch(frames, p, w)
	}
	// The first payload rides along if it may, and if the Init then still fits beside any label.
	if o.rider != nil {
		frames = o.rider.AppendFrame(frames, wire.FrameRelay)
	} else if len(p.held) > 0 && p.held[0].opts.Early && len(frames)+1+len(p.held[0].payload) <= maxRoutedPacket-session.InitOverhead {
		frames = append(append(frames, byte(wire.FrameData)), p.held[0].payload...)
		p.held = p.held[1:]
	}
	index := r.newIndex(p)
	attempt, err := r.local.Initiate(p.key, index, frames)
	if err != nil { // the key is not a point of the curve
		delete(r.byIndex, index)
		o.tries = openTries
		return false
	}
	o.attempt = attempt
	return true
}

func (r *Router) onInit(a *arrival, packet []byte) {
	id, cookie, err := session.Peek(packet)
	if err != nil {
		r.drop(DropMalformed)
		return
	}
	if p := r.byInit[id]; p != nil && (a.kind >= link.Direct || a.src == p.id) {
		r.onInitAgain(p, a, id, len(packet))
		return
	}
	if !r.admitInit(a, packet, cookie) {
		return
	}
	read, err := r.local.Read(packet)
	if errors.Is(err, session.ErrForged) || err == nil && a.kind < link.Direct && wire.IDOf(read.Key) != a.src {
		r.drop(DropForgedSource)
		r.penalise(a)
		return
	} else if err != nil {
		r.drop(DropBadHandshake)
		r.penalise(a)
		return
	}
	if !r.view.Standing(read.Key).Admitted && !r.admitGuest(a) {
		return
	}
	p := r.peerFor(read.Key)
	if p == nil {
		r.drop(DropNoRoom)
		return
	}
	r.accept(p, a, read, &offer{id: id, credit: amplification * len(packet), at: r.now})
}

// onInitAgain answers a copy of an Init without any cryptography.
func (r *Router) onInitAgain(p *peer, a *arrival, id session.InitID, size int) {
	i := slices.IndexFunc(p.offers, func(o *offer) bool { return o.id == id })
	if i < 0 {
		r.drop(DropDuplicate) // it came the long way, and the session is confirmed
		return
	}
	if !r.limits.anonymous.Allow(r.now, r.sourceAt(a), ipOverhead) {
		r.drop(DropOverBudget)
		return
	}
	// The Response was lost or is late. This copy's own way back is the one known to work.
	o := p.offers[i]
	o.credit += amplification * size
	if a.kind > link.Routed || o.back.kind > link.Routed && r.now-o.at > openRetry/2 {
		if o.back = r.wayBack(p, a); o.session == nil && a.kind < link.Direct && p.presumedAt == o.at {
			r.disappoint(p)
		}
	}
	if a.bypassed && r.now-p.avoidedAt > openRetry {
		r.steer(p)
	}
	r.emitOffered(p, o, pace.Control, o.response)
}

func (r *Router) accept(p *peer, a *arrival, read *session.Offer, o *offer) {
	var punch *wire.Punch
	var stated *wire.Locator
	var early, ridden []byte
	for rest := read.Frames; len(rest) > 0; {
		t, body, next, err := wire.NextFrame(rest)
		if err != nil {
			r.drop(DropMalformed)
			return
		}
		switch rest = next; t {
		case wire.FrameSelf:
			if l, ok := parse[wire.Locator](r, body); ok && l.Key == p.key {
				stated = l
			}
		case wire.FrameRelay:
			ridden = body
		case wire.FramePunch:
			punch, _ = parse[wire.Punch](r, body)
		case wire.FrameData:
			early = body
		}
	}
	atOnce := (early != nil || ridden != nil) && r.opensAtOnce(p, a, stated)
	if stated != nil {
		if p.introduced = max(p.introduced, stated.Seq); p.current == nil || p.locator == nil || stated.Seq > p.locator.Seq {
			p.locator = stated
		}
	}
	o.back = r.wayBack(p, a)
	o.protocol = statedProtocol(read.Frames)
	frames := r.introduce(nil)
	if punch != nil && a.kind < link.Direct && r.mayPunch(p) {
		if r.presumable(punch) {
			o.back = way{kind: link.Direct, addr: punch.From}
		} else if reply := r.answerPunch(p, punch); reply != nil {
			frames = wire.AppendFrame(frames, wire.FramePunch, reply)
		}
	}
	index := r.newIndex(p)
	var err error
	if o.session, o.response, err = read.Accept(index, frames); err != nil {
		delete(r.byIndex, index)
		r.drop(DropBadHandshake)
		return
	}
	if len(p.offers) >= maxOffers {
		r.dropOffer(p)
	}
	r.byInit[o.id] = p
	p.offers, p.used, p.told = append(p.offers, o), r.now, r.self.locator.Seq
	r.emitOffered(p, o, pace.Control, o.response)
	if atOnce {
		r.install(p, o.session, o.protocol)
		o.session, p.holeUntil, p.presumedAt = nil, 0, 0
		p.trustDirect()
		r.heardFrom(p, a)
		if a.kind < link.Direct && o.back.kind == link.Direct {
			r.presume(p, o.back.addr)
		}
	}
	if ridden != nil && a.kind >= link.Direct && p.standing.Admitted {
		r.onRelay(p, wire.FrameRelay, ridden) // a replay is passed on too, and its receiver drops it
	}
	if early != nil {
		r.env.Deliver(Datagram{From: p.key, Payload: early, Early: true, Opened: atOnce, Via: a.kind, Hops: a.hops})
	}
}

func (r *Router) emitOffered(p *peer, o *offer, class pace.Class, packet []byte) bool {
	if len(packet) > o.credit {
		return false
	}
	o.credit -= len(packet)
	r.emit(p, o.back, class, packet)
	return true
}

// sendOffered sends a payload into the newest unconfirmed session, if that can pay for it.
func (r *Router) sendOffered(p *peer, class pace.Class, payload []byte) bool {
	o := r.freshOffer(p)
	if o == nil || len(payload) > MaxPayload {
		return false
	}
	packet := append(append(session.Begin(r.inner[:]), byte(wire.FrameData)), payload...)
	return r.emitOffered(p, o, class, o.session.Seal(packet))
}

func (r *Router) freshOffer(p *peer) *offer {
	if n := len(p.offers); n > 0 && p.offers[n-1].session != nil && r.now-p.offers[n-1].at < offerFresh {
		return p.offers[n-1]
	}
	return nil
}

func (r *Router) expireOffers(p *peer, life time.Duration) {
	for len(p.offers) > 0 && r.now-p.offers[0].at >= life {
		r.dropOffer(p)
	}
}

func (r *Router) dropOffer(p *peer) {
	r.retire(p, p.offers[0].session)
	delete(r.byInit, p.offers[0].id)
	p.offers = p.offers[1:]
}

func (r *Router) onResponse(a *arrival, packet []byte) {
	index, _ := session.Index(packet)
	p := r.byIndex[index]
	var o *opening
	if p != nil {
		o = cmp.Or(p.lapsed, p.opening)
	}
	if o == nil || o.attempt == nil || o.attempt.Index != index {
		r.drop(DropDuplicate)
		return
	}
	if a.kind < link.Direct && a.src != p.id {
		r.drop(DropForgedSource)
		return
	}
	s, frames, err := o.attempt.Finish(packet)
	if err != nil {
		r.drop(DropBadHandshake)
		return
	}
	p.opening, p.lapsed, p.told = nil, nil, o.told
	if o.sent != 0 {
		p.sampleRTT(r.now, r.now-o.sent)
	}
	r.install(p, s, statedProtocol(frames))
	if a.kind >= link.Direct {
		p.trustDirect()
	}
	r.heardFrom(p, a)
	r.onFrames(p, a, frames)
	if !r.established(p) {
		r.sendFrames(p, r.choose(p), nil) // any packet confirms the session
	}
	for _, early := range o.ahead {
		r.onSealed(&early.arrival, early.packet)
	}
}

// install makes s the session to send in. The one before still receives for a while.
func (r *Router) install(p *peer, s *session.Session, protocol wire.Protocol) {
	r.retire(p, p.previous)
	p.protocol = protocol
	p.previous, p.current, p.keyed, p.previousUsed = p.current, s, r.now, r.now
	r.byRemote[s.Remote] = p
	if p.opening != nil {
		p.opening.replaces = false
	}
}

// established sends what waited for a session, and reports whether there was anything.
func (r *Router) established(p *peer) (sent bool) {
	waiting := p.held
	p.held = nil
	for _, h := range waiting {
		if r.now-h.since < heldLife {
			_ = r.sendPayloads(p, h.opts, h.payload) // it is small enough for any path
			sent = true
		}
	}
	if p.link != nil {
		r.pursue(p)
	}
	return sent
}

func (r *Router) hold(p *peer, opts SendOptions, payload []byte) {
	if len(p.held) >= maxHeld {
		r.drop(DropUnreachable)
		return
	}
	p.held = append(p.held, held{bytes.Clone(payload), opts, r.now})
}

func (r *Router) onCookie(from netip.AddrPort, c *wire.Cookie) {
	p := r.byIndex[c.Index]
	if p == nil || p.opening == nil || p.opening.attempt == nil || p.opening.cookied {
		return
	}
	p.opening.cookied = true
	p.opening.attempt.SetCookie(c.Value)
	r.emit(p, way{kind: link.Direct, addr: from}, pace.Control, p.opening.attempt.Packet)
}

// onReset starts a new session with a peer that seems to have restarted. A Reset is not
// authenticated, so the old session stays until the new one exists.
func (r *Router) onReset(a *arrival, reset *wire.Reset) {
	p := r.byRemote[reset.Index]
	if p == nil || p.current == nil || p.current.Remote != reset.Index || p.opening != nil || r.now-p.keyed < openRetry {
		return
	}
	r.open(p, a.addr)
	if p.opening != nil {
		p.opening.replaces = true
	}
}
