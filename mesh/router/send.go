package router

import (
	"errors"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/wire"
)

// Payload limits.
const (
	MaxPayload     = 1000
	MaxBulkPayload = maxRelayedPacket - session.Overhead - 1

	// The largest packets that fit inside another, when relayed and when routed with any label.
	maxRelayedPacket = wire.MaxPacket - session.Overhead - wire.RelayOverhead
	maxRoutedPacket  = wire.MaxPacket - session.Overhead - wire.RoutedOverhead - wire.MaxLabel
)

// Errors of Send.
var (
	ErrTooLarge = errors.New("payload is too large for the path")
	ErrNoRoom   = errors.New("no room for another peer")
)

// SendOptions describes a batch of datagrams.
type SendOptions struct {
	Class    pace.Class
	Early    bool // harmless if replayed, so it may ride in an Init
	Punch    bool // Connect as well
	Unlikely bool // the peer is thought to sleep, so it is not worth a search
}

// way is one way to send to a peer.
type way struct {
	kind  link.Kind
	addr  netip.AddrPort // Direct and LAN; if Relayed, of a door that has no session yet
	relay *peer          // Relayed
	label wire.Label     // Routed
}

// Send sends each payload to another node as one unreliable datagram.
func (r *Router) Send(now time.Duration, to identity.Key, opts SendOptions, payloads ...[]byte) error {
	r.begin(now)
	p := r.peerFor(to)
	if p == nil {
		return ErrNoRoom
	}
	defer r.flush()
	r.noteCall(p)
	if opts.Unlikely {
		p.unlikelyUntil = r.now + unlikelyLife
	}
	opts.Class = min(opts.Class, pace.Classes-1)
	if opts.Punch && (p.locator == nil || r.punchable(p)) {
		r.wantBulk(p)
	}
	if p.ready() && p.opening == nil && (r.now-p.heard > forgotten || r.now-p.keyed > sessionLife && r.now-p.heard > wakeQuiet) {
		// The peer may have forgotten the session, and a new one costs no more time than finding out.
		r.expireLapsed(p, 0)
		p.opening = &opening{begun: r.now, replaces: true}
		defer r.sendInit(p)
	}
	if p.ready() {
		if len(p.offers) > 0 && p.offers[len(p.offers)-1].at > p.heard {
			// The peer may have restarted, in which case only the new session reaches it.
			for _, payload := range payloads {
				r.sendOffered(p, opts.Class, payload)
			}
		}
		return r.sendPayloads(p, opts, payloads...)
	}
	for _, payload := range payloads {
		if len(payload) > MaxPayload {
			return ErrTooLarge
		}
		if !r.sendOffered(p, opts.Class, payload) {
			r.hold(p, opts, payload)
		}
	}
	if r.freshOffer(p) == nil {
		r.open(p, netip.AddrPort{})
	}
	return nil
}

func (r *Router) sendPayloads(p *peer, opts SendOptions, payloads ...[]byte) error {
	r.rekey(p)
	w := r.choose(p)
	room := w.room()
	for _, payload := range payloads {
		if len(payload) > MaxBulkPayload || session.Overhead+1+len(payload) > room {
			return ErrTooLarge
		}
		packet := r.appendCheck(r.appendRiders(session.Begin(r.inner[:]), p, w), p, w)
		if len(packet)+1+len(payload)+session.TagSize > room {
			r.emit(p, w, pace.Control, p.current.Seal(packet))
			packet = session.Begin(r.inner[:])
		}
		packet = p.current.Seal(append(append(packet, byte(wire.FrameData)), payload...))
		r.emit(p, w, opts.Class, packet)
		if w.kind == link.Routed {
			r.sentRouted(p, opts.Class, packet)
		}
		if opts.Class < pace.Live {
			r.limits.retries.Earn()
			r.spread(p, w, opts.Class, packet)
		}
		p.check.keep(r.now, opts.Class, packet)
	}
	return nil
}

func (r *Router) rekey(p *peer) {
	if p.opening == nil && (p.current.Worn() || r.now-p.keyed > sessionLife) {
		r.open(p, netip.AddrPort{})
	}
}

func (w way) room() int {
	if w.kind >= link.Direct || w.kind == link.Relayed && !w.addr.IsValid() {
		return maxRelayedPacket
	}
	return maxRoutedPacket
}

// appendRiders adds the frames that travel with whatever else goes to a peer.
func (r *Router) appendRiders(b []byte, p *peer, w way) []byte {
	// Coordinates change often, and matter only to a peer that is not reached directly.
	if l := r.self.locator; p.told < r.self.endpointsSeq || p.told < l.Seq && w.kind == link.Routed {
		p.told = l.Seq
		b = wire.AppendFrame(b, wire.FrameSelf, l)
	}
	if p.owedAt != 0 {
		p.owedAt = 0
		b = wire.AppendFrame(b, wire.FramePong, &p.owed)
	}
	if w.kind < link.Direct {
		b = r.appendHatches(r.appendPunch(b, p, w), p)
	}
	return b
}

// sendFrames sends a few small frames to a peer, with any riders.
func (r *Router) sendFrames(p *peer, w way, frames []byte) {
	if p.current != nil {
		packet := append(r.appendRiders(session.Begin(r.inner[:]), p, w), frames...)
		r.emit(p, w, pace.Control, p.current.Seal(packet))
	}
}

// emit sends a finished packet for p by one way.
func (r *Router) emit(p *peer, w way, class pace.Class, packet []byte) {
	if packet == nil || !p.standing.Admitted && !r.spend(r.sourceOf(p), len(packet)) {
		return
	}
	if w.kind >= link.Direct {
		r.transmitTo(p, w.addr, class, packet)
		return
	}
	r.guess(p, class, packet)
	switch {
	case w.kind == link.Relayed && w.addr.IsValid():
		if !r.ride(p, w.relay, w.addr, class, packet) {
			r.emit(p, r.routed(p), class, packet)
		}
	case w.kind == link.Relayed:
		if len(packet) > MaxPayload {
			p.relay = w.relay
			r.carried(p, len(packet))
		}
		r.sendRelay(w.relay, wire.FrameRelay, wire.Relay{Class: class, Peer: p.id, Packet: packet})
	case !r.mayRoute(p):
		r.drop(DropUnreachable)
	default:
		p.routedAt = r.now
		m := wire.Routed{Class: class, Stranger: !p.standing.Admitted || !r.standing.Admitted, Dst: p.id, Label: w.label, Packet: packet}
		if m.Stranger {
			m.Origin = r.originOf(p)
		}
		r.originate(m, r.avoiding(p), p.variant)
	}
}

func (r *Router) transmit(to netip.AddrPort, class pace.Class, packet []byte) {
	r.nat.Sent(r.now, to)
	r.env.Transmit(to, class, packet)
}

// queue adds a frame to those that go straight to a neighbour at the end of this call, and returns
// its size.
func (r *Router) queue(p *peer, t wire.FrameType, m wire.Message) int {
	before := len(p.frames)
	if before == 0 {
		r.queued = append(r.queued, p)
	}
	p.frames = wire.AppendFrame(p.frames, t, m)
	size := len(p.frames) - before
	if len(p.frames) > wire.MaxPacket-session.Overhead {
		r.sendQueued(p, p.frames[:before])
		p.frames = p.frames[before:]
	}
	return size
}

func (r *Router) flush() {
	for i, p := range r.queued {
		r.sendQueued(p, p.frames)
		p.frames, r.queued[i] = nil, nil
	}
	r.queued = r.queued[:0]
}

func (r *Router) sendQueued(p *peer, frames []byte) {
	if p.current == nil || len(frames) == 0 || !p.addr.IsValid() {
		return
	}
	packet := p.current.Seal(append(session.Begin(r.outer[:]), frames...))
	r.emit(p, way{kind: link.Direct, addr: p.addr}, pace.Control, packet)
}
