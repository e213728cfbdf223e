package courier

import (
	"net/netip"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/internal/overlay"
	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/internal/traverse"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/wire"
)

// Send sends each payload to another node as one unreliable datagram.
func (co *Courier) Send(to identity.Key, opts peers.SendOptions, payloads ...[]byte) error {
	p := co.PeerFor(to)
	if p == nil {
		return peers.ErrNoRoom
	}
	defer co.Flush()
	co.paths.NoteCall(p)
	if opts.Unlikely {
		p.UnlikelyUntil = co.Now + peers.UnlikelyLife
	}
	opts.Class = min(opts.Class, pace.Classes-1)
	if opts.Punch && (p.Locator == nil || co.paths.Punchable(p)) {
		co.paths.WantBulk(p)
	}
	if p.Ready() && p.Opening == nil && (co.Now-p.Heard > traverse.Forgotten ||
		co.Now-p.Keyed > peers.SessionLife && co.Now-p.Heard > overlay.WakeQuiet) {
		// The peer may have forgotten the session, and a new one costs no more time than finding out.
		co.expireLapsed(p, 0)
		p.Opening = &peers.Opening{Begun: co.Now, Replaces: true}
		defer co.SendInit(p)
	}
	if p.Ready() {
		if len(p.Offers) > 0 && p.Offers[len(p.Offers)-1].At > p.Heard {
			// The peer may have restarted, in which case only the new session reaches it.
			for _, payload := range payloads {
				co.sendOffered(p, opts.Class, payload)
			}
		}
		return co.sendPayloads(p, opts, payloads...)
	}
	for _, payload := range payloads {
		if len(payload) > peers.MaxPayload {
			return peers.ErrTooLarge
		}
		if !co.sendOffered(p, opts.Class, payload) {
			co.hold(p, opts, payload)
		}
	}
	if co.FreshOffer(p) == nil {
		co.Open(p, netip.AddrPort{})
	}
	return nil
}

func (co *Courier) sendPayloads(p *peers.Peer, opts peers.SendOptions, payloads ...[]byte) error {
	co.Rekey(p)
	w := co.paths.Choose(p)
	room := w.Room()
	for _, payload := range payloads {
		if len(payload) > peers.MaxBulkPayload || session.Overhead+1+len(payload) > room {
			return peers.ErrTooLarge
		}
		packet := co.paths.AppendCheck(co.appendRiders(session.Begin(co.Inner[:]), p, w), p, w)
		if len(packet)+1+len(payload)+session.TagSize > room {
			co.Emit(p, w, pace.Control, p.Current.Seal(packet))
			packet = session.Begin(co.Inner[:])
		}
		packet = p.Current.Seal(append(append(packet, byte(wire.FrameData)), payload...))
		co.Emit(p, w, opts.Class, packet)
		if w.Kind == link.Routed {
			co.overlay.SentRouted(p, opts.Class, packet)
		}
		if opts.Class < pace.Live {
			co.Limits.Retries.Earn()
			co.paths.Spread(p, w, opts.Class, packet)
		}
		p.Check.Keep(co.Now, opts.Class, packet)
	}
	return nil
}

// appendRiders adds the frames that travel with whatever else goes to a peer.
func (co *Courier) appendRiders(b []byte, p *peers.Peer, w peers.Way) []byte {
	// Coordinates change often, and matter only to a peer that is not reached directly.
	if l := co.Self.Locator; p.Told < co.Self.EndpointsSeq || p.Told < l.Seq && w.Kind == link.Routed {
		p.Told = l.Seq
		b = wire.AppendFrame(b, wire.FrameSelf, l)
	}
	if p.OwedAt != 0 {
		p.OwedAt = 0
		b = wire.AppendFrame(b, wire.FramePong, &p.Owed)
	}
	if w.Kind < link.Direct {
		b = co.paths.AppendPunchedRelays(co.paths.AppendPunch(b, p, w), p)
	}
	return b
}

// SendFrames sends a few small frames to a peer, with any riders.
func (co *Courier) SendFrames(p *peers.Peer, w peers.Way, frames []byte) {
	if p.Current != nil {
		packet := append(co.appendRiders(session.Begin(co.Inner[:]), p, w), frames...)
		co.Emit(p, w, pace.Control, p.Current.Seal(packet))
	}
}

// Refer sends a peer the locator of a third node. Over the trees that would cost as much as the peer's own lookup.
func (co *Courier) Refer(to, third identity.Key) {
	p, frame := co.Known(to), co.foundFrame(wire.IDOf(third))
	if p == nil || !p.Ready() || frame == nil {
		return
	}
	if w := co.paths.Choose(p); w.Kind != link.Routed {
		co.Emit(p, w, pace.Control, p.Current.Seal(append(session.Begin(co.Inner[:]), frame...)))
	}
	co.Flush()
}

// foundFrame holds the newest locator of a node, and is nil if none is known. It leaves a dormant peer as it is.
func (co *Courier) foundFrame(id wire.ID) []byte {
	l := co.LocatorOf(id)
	if d := co.dormant[id]; d != nil {
		own, ok := peers.Parse[wire.Locator](co.Table, d.locator)
		if ok && (l == nil || own.Seq > l.Seq) {
			l = own
		}
	}
	if l == nil {
		return nil
	}
	return wire.AppendFrame(nil, wire.FrameFound, l)
}

// Emit sends a finished packet for p by one way.
func (co *Courier) Emit(p *peers.Peer, w peers.Way, class pace.Class, packet []byte) {
	if packet == nil || !co.Affords(p, packet) {
		return
	}
	if w.Kind >= link.Direct {
		co.TransmitTo(p, w.Addr, class, packet)
		return
	}
	co.paths.Guess(p, class, packet)
	switch {
	case w.Kind == link.Relayed && w.Addr.IsValid():
		if !co.paths.Ride(p, w.Relay, w.Addr, class, packet) {
			co.Emit(p, co.overlay.Routed(p), class, packet)
		}
	case w.Kind == link.Relayed:
		if len(packet) > peers.MaxPayload {
			co.paths.SendsBy(p, w.Relay)
			co.paths.Carried(p, len(packet))
		}
		co.paths.SendRelay(w.Relay, wire.FrameRelay, wire.Relay{Class: class, Peer: p.ID, Packet: packet})
	case wire.PacketType(packet[0]) != wire.PacketResponse && !co.MayRoute(p):
		// Whoever has just sent an Init is not being sought.
		co.Drop(peers.DropUnreachable)
	default:
		p.RoutedAt = co.Now
		m := wire.Routed{
			Class: class, Stranger: !p.Standing.Admitted || !co.Standing.Admitted, Dst: p.ID,
			Label: w.Label, Packet: packet,
		}
		if m.Stranger {
			m.Origin = co.OriginOf(p)
		}
		co.overlay.Originate(m, co.overlay.Avoiding(p), p.Variant)
	}
}
