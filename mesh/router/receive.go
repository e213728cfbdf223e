package router

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/wire"
)

// arrival is how a packet came.
type arrival struct {
	kind     link.Kind
	addr     netip.AddrPort // if it came directly
	via      *peer          // the relay or the last hop, if not
	src      wire.ID        // whom that peer named as its source
	hops     int
	stranger bool
	origin   wire.Origin // of the stranger
	bypassed bool        // its route kept off some hubs
}

// Receive takes a packet from the socket, and may change it.
func (r *Router) Receive(now time.Duration, from netip.AddrPort, packet []byte) {
	r.begin(now)
	if packet = r.whole(from, packet); packet != nil {
		r.onPacket(&arrival{kind: directKind(from), addr: from, hops: 1}, packet)
	}
	r.flush()
}

// parse decodes a message, and counts a failure.
func parse[T any, M interface {
	*T
	wire.Message
}](r *Router, b []byte) (M, bool) {
	m := M(new(T))
	if wire.Parse(b, m) != nil {
		r.drop(DropMalformed)
		return nil, false
	}
	return m, true
}

func (r *Router) onPacket(a *arrival, packet []byte) {
	if len(packet) == 0 || len(packet) > wire.MaxPacket {
		r.drop(DropMalformed)
		return
	}
	t, body, direct := wire.PacketType(packet[0]), packet[1:], a.kind >= link.Direct
	if a.kind == link.Direct && (t == wire.PacketHello || t == wire.PacketOpener || t == wire.PacketInit) && r.portKept() {
		r.nat.Knocked(r.now, a.addr)
	}
	switch {
	case t == wire.PacketSealed:
		r.onSealed(a, packet)
	case t == wire.PacketOpener:
		r.onOpener(a.addr)
	case t == wire.PacketInit:
		r.onInit(a, packet)
	case t == wire.PacketResponse:
		r.onResponse(a, packet)
	case t == wire.PacketReset:
		if m, ok := parse[wire.Reset](r, body); ok {
			r.onReset(a, m)
		}
	case t == wire.PacketCookie && direct:
		if m, ok := parse[wire.Cookie](r, body); ok {
			r.onCookie(a.addr, m)
		}
	case (t == wire.PacketHello || t == wire.PacketIdentity) && direct:
		if m, ok := parse[wire.Hello](r, body); ok {
			r.onHello(a.addr, t, m)
		}
	case t == wire.PacketKnock && direct:
		if m, ok := parse[wire.Knock](r, body); ok {
			r.onKnocked(a.addr, m)
		}
	default:
		r.drop(DropMalformed)
	}
}

func (r *Router) onSealed(a *arrival, packet []byte) {
	if len(packet) < session.Overhead {
		r.drop(DropMalformed)
		return
	}
	index, _ := session.Index(packet)
	p := r.byIndex[index]
	if p == nil {
		r.drop(DropNoSession)
		r.sendReset(a, index)
		return
	}
	if a.kind < link.Direct && a.src != p.id {
		r.drop(DropForgedSource)
		return
	}
	s, offered := p.sessionAt(index)
	if s == nil {
		if o := p.opening; o != nil && len(o.ahead) < maxAhead {
			o.ahead = append(o.ahead, overtaker{*a, bytes.Clone(packet)})
		} else {
			r.drop(DropNoSession)
		}
		return
	}
	frames, err := s.Open(packet)
	if errors.Is(err, session.ErrReplay) {
		r.drop(DropDuplicate)
		return
	} else if err != nil {
		r.drop(DropBadPacket)
		return
	}
	if s == p.previous {
		p.previousUsed = r.now
	}
	if offered >= 0 {
		delete(r.byInit, p.confirmed)
		p.confirmed = p.offers[offered].id
		r.install(p, s, p.offers[offered].protocol)
		p.offers = slices.Delete(p.offers, offered, offered+1)
		if a.kind >= link.Direct {
			p.trustDirect()
		}
	}
	r.heardFrom(p, a)
	r.onFrames(p, a, frames)
	if len(packet) > MaxPayload {
		r.bulkFrom(p, a)
	}
	if offered >= 0 {
		r.established(p)
	}
}

// sessionAt finds a session by index, with its place among the offers or -1.
func (p *peer) sessionAt(index uint32) (*session.Session, int) {
	for _, s := range [...]*session.Session{p.current, p.previous} {
		if s != nil && s.Local == index {
			return s, -1
		}
	}
	for i, o := range p.offers {
		if o.session != nil && o.session.Local == index {
			return o.session, i
		}
	}
	return nil, -1
}

// sendReset tells a peer that this node has lost their session.
func (r *Router) sendReset(a *arrival, index uint32) {
	packet := wire.Packet(wire.PacketReset, &wire.Reset{Index: index})
	if a.kind >= link.Direct {
		r.answer(a.addr, packet)
		return
	}
	cost := lookupCost
	if a.kind == link.Relayed { // after a restart, hundreds of peers need one soon
		cost = len(packet) + session.Overhead + wire.RelayOverhead + ipOverhead
	}
	if !r.limits.anonymous.Allow(r.now, uint64(a.via.id), cost) {
		return
	}
	if a.kind == link.Relayed {
		r.sendRelay(a.via, wire.FrameRelay, wire.Relay{Peer: a.src, Packet: packet})
	} else if l, _ := r.directory.Get(a.src); l != nil {
		r.originate(wire.Routed{Dst: a.src, Label: l.Label, Packet: packet, Class: pace.Control, Stranger: a.stranger, Origin: a.origin}, nil, 0)
	} else {
		r.ask(a.src, 0)
	}
}

func (r *Router) onFrames(p *peer, a *arrival, frames []byte) {
	for len(frames) > 0 && p.current != nil {
		t, body, rest, err := wire.NextFrame(frames)
		if err != nil {
			r.drop(DropMalformed)
			return
		}
		frames = rest
		if !r.onPeerFrame(p, a, t, body) && a.kind >= link.Direct {
			r.onNeighbourFrame(p, a, t, body)
		}
	}
}

// onPeerFrame handles the frames that may come by any way.
func (r *Router) onPeerFrame(p *peer, a *arrival, t wire.FrameType, body []byte) bool {
	switch t {
	case wire.FrameData:
		r.env.Deliver(Datagram{From: p.key, Payload: body, Via: a.kind, Hops: a.hops})
	case wire.FrameSelf:
		if l, ok := parse[wire.Locator](r, body); ok && l.Key == p.key {
			r.onSelf(p, l)
		}
	case wire.FramePing:
		if m, ok := parse[wire.Ping](r, body); ok {
			r.onPing(p, a, m)
		}
	case wire.FramePong:
		if m, ok := parse[wire.Ping](r, body); ok {
			r.onPong(p, a, m)
		}
	case wire.FramePunch:
		if m, ok := parse[wire.Punch](r, body); ok && a.kind < link.Direct {
			r.onPunch(p, m)
		}
	case wire.FrameSpray:
		if m, ok := parse[wire.Spray](r, body); ok && a.kind < link.Direct {
			r.onSpray(p, a, m)
		}
	case wire.FrameHatches:
		if m, ok := parse[wire.Hatches](r, body); ok && p.standing.Admitted {
			p.hatches = *m
		}
	default:
		return false
	}
	return true
}

// onNeighbourFrame handles the frames that cross one link only.
func (r *Router) onNeighbourFrame(p *peer, a *arrival, t wire.FrameType, body []byte) {
	switch t {
	case wire.FrameRouted:
		r.onRouted(p, body)
	case wire.FrameRelay, wire.FrameRelayed, wire.FrameBounced:
		r.onRelay(p, t, body)
	case wire.FrameKeepalive:
		if m, ok := parse[wire.Keepalive](r, body); ok {
			r.onKeepalive(p, a, m)
		}
	case wire.FrameMoved:
		if m, ok := parse[wire.Moved](r, body); ok {
			r.onMoved(p, a, m.Seen)
		}
	case wire.FrameVouch:
		if m, ok := parse[wire.Vouch](r, body); ok {
			r.onVouch(p, a, m)
		}
	case wire.FrameFound:
		if m, ok := parse[wire.Locator](r, body); ok {
			r.onFound(p, m)
		}
	default:
		if p.link != nil {
			r.onLinkFrame(p, t, body)
		}
	}
}

// onLinkFrame handles the frames that only a standing neighbour may send.
func (r *Router) onLinkFrame(p *peer, t wire.FrameType, body []byte) {
	switch t {
	case wire.FrameHopAck:
		if m, ok := parse[wire.HopAck](r, body); ok {
			p.link.acknowledge(r.now, m.Number)
		}
	case wire.FrameSize:
		if m, ok := parse[wire.Size](r, body); ok {
			r.queue(p, wire.FrameSized, m)
		}
	case wire.FrameSized:
		if m, ok := parse[wire.Size](r, body); ok {
			r.line.prober.Arrived(int(*m))
		}
	case wire.FrameUnlink:
		r.onUnlink(p)
	case wire.FrameAnnounce:
		if m, ok := parse[wire.Announce](r, body); ok {
			r.onAnnounce(p, m)
		}
	case wire.FrameWant:
		if m, ok := parse[wire.Trees](r, body); ok {
			r.onWant(p, *m)
		}
	case wire.FramePublish:
		if m, ok := parse[wire.Publish](r, body); ok {
			r.onPublish(p, m)
		}
	case wire.FrameLookup:
		if m, ok := parse[wire.Lookup](r, body); ok {
			r.onLookup(p, m)
		}
	case wire.FrameSample:
		if m, ok := parse[wire.Sample](r, body); ok {
			r.sendSample(p, *m)
		}
	case wire.FrameVouched:
		if m, ok := parse[wire.Vouch](r, body); ok {
			r.onVouched(p, m)
		}
	case wire.FrameKnock:
		if m, ok := parse[wire.Knock](r, body); ok {
			r.onKnockRequest(p, m)
		}
	}
}
