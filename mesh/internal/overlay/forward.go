package overlay

import (
	"bytes"
	"slices"

	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/tree"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// maxUnacked bounds the copies kept for one link. Bulk data keeps one, enough to notice silence.
	maxUnacked = 64
	// maxLosses in a row take a link out of use even if the neighbour is heard.
	maxLosses = 2
)

// Originate sends a packet over the trees, keeping off some hubs if it can. A variant other than zero
// picks another first hop and another approach as well.
func (ov *Overlay) Originate(m wire.Routed, avoid []wire.Hub, variant uint64) {
	var label [wire.MaxLabel]byte
	m.Src, m.Distance, m.Label = ov.ID, tree.Far, append(label[:0], m.Label...)
	if variant != 0 {
		tree.Steer(m.Label, variant)
	}
	m.Label, ov.passedTo = tree.Avoiding(m.Label, avoid), nil
	if m.Size() > wire.MaxPacket-session.Overhead {
		ov.Drop(peers.DropTooLarge)
		return
	}
	if variant != 0 && len(ov.Links) > 0 {
		first := ov.Links[budget.Mix(variant)%uint64(len(ov.Links))]
		if first.Link.Usable() && first.Link.Neighbour.Transit && !slices.Contains(avoid, first.ID.Hub()) {
			ov.pass(first, m, m, nil)
			return
		}
	}
	ov.forward(m, nil)
}

func (ov *Overlay) forward(m wire.Routed, from *tree.Neighbour) {
	before := m
	next := ov.Forest.Next(&m, from)
	if next == nil || m.Hops >= tree.MaxHops {
		ov.Drop(peers.DropNoRoute)
		return
	}
	ov.pass(ov.ByID[next.ID], m, before, from)
}

func (ov *Overlay) pass(to *peers.Peer, m, before wire.Routed, from *tree.Neighbour) {
	l := to.Link
	m.Ack, ov.passedTo = 0, to
	if len(l.Unacked) == 0 || m.Class < pace.Live && !m.Stranger && len(l.Unacked) < maxUnacked {
		l.Number = max(l.Number+1, 1)
		m.Ack = l.Number
		before.Label, before.Packet = bytes.Clone(m.Label), bytes.Clone(m.Packet)
		l.Unacked = append(l.Unacked, peers.Unacked{Number: m.Ack, Sent: ov.Now, Packet: before, From: from})
		ov.Wake(to, ov.Now+l.Timeout())
	}
	ov.courier.Emit(to, peers.Way{Kind: link.Direct, Addr: to.Addr}, m.Class,
		to.Current.Seal(m.AppendFrame(session.Begin(ov.Outer[:]))))
}

// RetryHops deals with packets that a next hop has not acknowledged. If it has said nothing since,
// it is taken out of use until it does, and they go another way. If it has, it is only slow or
// lossy, and sending again would make that worse, so it gets longer.
func (ov *Overlay) RetryHops(p *peers.Peer) {
	for l := p.Link; l != nil && len(l.Unacked) > 0; l.Unacked = slices.Delete(l.Unacked, 0, 1) {
		oldest, wait := l.Unacked[0], l.Timeout()+ov.Limits.Leeway/4
		silent := p.HeardDirect <= oldest.Sent
		if !silent {
			wait *= 3
		}
		if !ov.Due(p, oldest.Sent+wait) {
			return
		}
		if silent {
			l.Stall()
			ov.tendLink(p)
			ov.reroute(l)
			return
		}
		l.Losses++
		if l.Losses >= maxLosses {
			l.Stall() // it is heard but does not hear
		}
		defer ov.retry(oldest)
	}
}

func (ov *Overlay) reroute(l *peers.Link) {
	lost := l.Unacked
	l.Unacked = nil
	for _, u := range lost {
		ov.retry(u)
	}
}

// retry counts as a detour, which bounds the copies that lost acknowledgements can make.
func (ov *Overlay) retry(u peers.Unacked) {
	u.Packet.Detours += 2
	if u.Packet.Detours <= tree.MaxDetours && ov.MayRetry() {
		ov.forward(u.Packet, u.From)
	}
}

// OnRouted delivers or forwards a packet that has come over the trees.
func (ov *Overlay) OnRouted(from *peers.Peer, body []byte) {
	m, err := wire.ParseRouted(body)
	if err != nil {
		ov.Drop(peers.DropMalformed)
		return
	}
	// A node's own packets are checked here, at the first hop. Only hosts pass on those of others.
	if m.Src != from.ID && (m.Hops == 0 || !from.Standing.Host) || m.Src == ov.ID && m.Dst == ov.ID {
		ov.Drop(peers.DropForgedSource)
		return
	}
	if from.Link == nil {
		ov.Drop(peers.DropNoRoute)
		return
	}
	if m.Ack != 0 {
		ov.Queue(from, wire.FrameHopAck, &wire.HopAck{Number: m.Ack})
	}
	m.Hops++
	if !from.Standing.Admitted {
		m.Stranger, m.Origin = true, ov.OriginOf(from)
	}
	isTrace := wire.PacketType(m.Packet[0]) == wire.PacketTrace
	if m.Stranger && (m.Dst != ov.ID || isTrace) && !ov.Spend(uint64(m.Origin), m.Size()) ||
		isTrace && !ov.onTrace(from, &m) {
		return
	}
	switch {
	case m.Dst == ov.ID:
		ov.courier.OnPacket(&peers.Arrival{
			Kind: link.Routed, Via: from, Src: m.Src, Hops: int(m.Hops), Stranger: m.Stranger, Origin: m.Origin,
			Bypassed: tree.Avoided(m.Label) != nil,
		}, m.Packet)
	case ov.Sheds(m.Class, len(m.Packet)), !ov.MayForward(&m):
	case ov.Standing.Host:
		ov.Counters.Forwarded++
		ov.Limits.Retries.Earn()
		ov.forward(m, &from.Link.Neighbour)
	default:
		ov.Drop(peers.DropNoRoute)
	}
}

// Trace asks for a Traced event. If the node has to be looked up first, call it again.
func (ov *Overlay) Trace(to identity.Key, nonce uint32) error {
	p := ov.PeerFor(to)
	if p == nil {
		return peers.ErrNoRoom
	}
	ov.Lookup(p)
	if p.Locator != nil {
		trace := wire.Trace{Nonce: nonce, Return: ov.Self.Locator.Label.With(ov.ID.Hub())}
		ov.courier.Emit(p, ov.Routed(p), pace.Control, wire.Packet(wire.PacketTrace, &trace))
	}
	ov.Flush()
	return nil
}

// onTrace adds this node to a trace, and reports whether the packet travels on.
func (ov *Overlay) onTrace(from *peers.Peer, m *wire.Routed) bool {
	t, ok := peers.Parse[wire.Trace](ov.Table, m.Packet[1:])
	if !ok {
		return false
	}
	if len(t.Return) == 0 {
		if m.Dst == ov.ID {
			ov.Env.Notify(peers.Event{Kind: peers.Traced, Nonce: t.Nonce, Steps: t.Steps})
		}
		return m.Dst != ov.ID
	}
	if len(t.Steps) < wire.MaxTraceSteps {
		t.Steps = append(t.Steps, wire.TraceStep{Key: ov.Key, Micros: uint32(from.Link.RTT().Microseconds())})
	}
	if m.Dst != ov.ID {
		m.Packet = wire.Packet(wire.PacketTrace, t)
		return len(m.Packet) <= peers.MaxRoutedPacket
	}
	back := wire.Routed{Dst: m.Src, Label: t.Return, Stranger: m.Stranger, Origin: m.Origin}
	t.Return = nil
	back.Packet = wire.Packet(wire.PacketTrace, t)
	ov.Originate(back, nil, 0)
	return false
}

// Routed is the way to a peer over the trees. It looks the peer up if its label is missing or stale.
func (ov *Overlay) Routed(p *peers.Peer) peers.Way {
	if p.Locator == nil {
		ov.Lookup(p)
		return peers.Way{Kind: link.Routed}
	}
	if ov.Now >= p.LookupAfter && !ov.Forest.SharesRoot(p.ID, p.Locator.Label) {
		ov.Lookup(p)
	}
	return peers.Way{Kind: link.Routed, Label: p.Locator.Label}
}
