package router

import (
	"bytes"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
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

// unacked is a routed packet as it was before a next hop was chosen, kept until that hop has it.
type unacked struct {
	number uint16
	sent   time.Duration
	packet wire.Routed
	from   *tree.Neighbour
}

func (l *standingLink) acknowledge(now time.Duration, number uint16) {
	l.Acknowledged()
	l.losses = 0
	if i := slices.IndexFunc(l.unacked, func(u unacked) bool { return u.number == number }); i >= 0 {
		l.Sample(now - l.unacked[i].sent)
		l.unacked = slices.Delete(l.unacked, i, i+1)
	}
}

// originate sends a packet over the trees, keeping off some hubs if it can. A variant other than zero
// picks another first hop and another approach as well.
func (r *Router) originate(m wire.Routed, avoid []wire.Hub, variant uint64) {
	var label [wire.MaxLabel]byte
	m.Src, m.Distance, m.Label = r.id, tree.Far, append(label[:0], m.Label...)
	if variant != 0 {
		tree.Steer(m.Label, variant)
	}
	if m.Label, r.passedTo = tree.Avoiding(m.Label, avoid), nil; m.Size() > wire.MaxPacket-session.Overhead {
		r.drop(DropTooLarge)
		return
	}
	if variant != 0 && len(r.links) > 0 {
		first := r.links[budget.Mix(variant)%uint64(len(r.links))]
		if first.link.Usable() && first.link.neighbour.Transit && !slices.Contains(avoid, first.id.Hub()) {
			r.pass(first, m, m, nil)
			return
		}
	}
	r.forward(m, nil)
}

func (r *Router) forward(m wire.Routed, from *tree.Neighbour) {
	before := m
	next := r.forest.Next(&m, from)
	if next == nil || m.Hops >= tree.MaxHops {
		r.drop(DropNoRoute)
		return
	}
	r.pass(r.byID[next.ID], m, before, from)
}

func (r *Router) pass(to *peer, m, before wire.Routed, from *tree.Neighbour) {
	l := to.link
	m.Ack, r.passedTo = 0, to
	if len(l.unacked) == 0 || m.Class < pace.Live && !m.Stranger && len(l.unacked) < maxUnacked {
		l.number = max(l.number+1, 1)
		m.Ack = l.number
		before.Label, before.Packet = bytes.Clone(m.Label), bytes.Clone(m.Packet)
		l.unacked = append(l.unacked, unacked{m.Ack, r.now, before, from})
		r.wake(to, r.now+l.Timeout())
	}
	r.emit(to, way{kind: link.Direct, addr: to.addr}, m.Class, to.current.Seal(m.AppendFrame(session.Begin(r.outer[:]))))
}

// retryHops deals with packets that a next hop has not acknowledged. If it has said nothing since,
// it is taken out of use until it does, and they go another way. If it has, it is only slow or
// lossy, and sending again would make that worse, so it gets longer.
func (r *Router) retryHops(p *peer) {
	for l := p.link; l != nil && len(l.unacked) > 0; l.unacked = slices.Delete(l.unacked, 0, 1) {
		oldest, wait := l.unacked[0], l.Timeout()+r.limits.leeway/4
		silent := p.heardDirect <= oldest.sent
		if !silent {
			wait *= 3
		}
		if !r.due(p, oldest.sent+wait) {
			return
		}
		if silent {
			l.Stall()
			r.tendLink(p)
			r.reroute(l)
			return
		}
		if l.losses++; l.losses >= maxLosses {
			l.Stall() // it is heard but does not hear
		}
		defer r.retry(oldest)
	}
}

func (r *Router) reroute(l *standingLink) {
	lost := l.unacked
	l.unacked = nil
	for _, u := range lost {
		r.retry(u)
	}
}

// retry counts as a detour, which bounds the copies that lost acknowledgements can make.
func (r *Router) retry(u unacked) {
	if u.packet.Detours += 2; u.packet.Detours <= tree.MaxDetours && r.mayRetry() {
		r.forward(u.packet, u.from)
	}
}

func (r *Router) onRouted(from *peer, body []byte) {
	m, err := wire.ParseRouted(body)
	if err != nil {
		r.drop(DropMalformed)
		return
	}
	// A node's own packets are checked here, at the first hop. Only hosts pass on those of others.
	if m.Src != from.id && (m.Hops == 0 || !from.standing.Host) || m.Src == r.id && m.Dst == r.id {
		r.drop(DropForgedSource)
		return
	}
	if from.link == nil {
		r.drop(DropNoRoute)
		return
	}
	if m.Ack != 0 {
		r.queue(from, wire.FrameHopAck, &wire.HopAck{Number: m.Ack})
	}
	m.Hops++
	if !from.standing.Admitted {
		m.Stranger, m.Origin = true, r.originOf(from)
	}
	isTrace := wire.PacketType(m.Packet[0]) == wire.PacketTrace
	if m.Stranger && (m.Dst != r.id || isTrace) && !r.spend(uint64(m.Origin), m.Size()) || isTrace && !r.onTrace(from, &m) {
		return
	}
	switch {
	case m.Dst == r.id:
		r.onPacket(&arrival{kind: link.Routed, via: from, src: m.Src, hops: int(m.Hops), stranger: m.Stranger, origin: m.Origin, bypassed: tree.Avoided(m.Label) != nil}, m.Packet)
	case r.sheds(m.Class, len(m.Packet)):
	case r.standing.Host:
		r.counters.Forwarded++
		r.limits.retries.Earn()
		r.forward(m, &from.link.neighbour)
	default:
		r.drop(DropNoRoute)
	}
}

// Trace asks for a Traced event. If the node has to be looked up first, call it again.
func (r *Router) Trace(now time.Duration, to identity.Key, nonce uint32) error {
	r.begin(now)
	p := r.peerFor(to)
	if p == nil {
		return ErrNoRoom
	}
	r.lookup(p)
	if p.locator != nil {
		trace := wire.Trace{Nonce: nonce, Return: r.self.locator.Label.With(r.id.Hub())}
		r.emit(p, r.routed(p), pace.Control, wire.Packet(wire.PacketTrace, &trace))
	}
	r.flush()
	return nil
}

// onTrace adds this node to a trace, and reports whether the packet travels on.
func (r *Router) onTrace(from *peer, m *wire.Routed) bool {
	t, ok := parse[wire.Trace](r, m.Packet[1:])
	if !ok {
		return false
	}
	if len(t.Return) == 0 {
		if m.Dst == r.id {
			r.env.Notify(Event{Kind: Traced, Nonce: t.Nonce, Steps: t.Steps})
		}
		return m.Dst != r.id
	}
	if len(t.Steps) < wire.MaxTraceSteps {
		t.Steps = append(t.Steps, wire.TraceStep{Key: r.key, Micros: uint32(from.link.RTT().Microseconds())})
	}
	if m.Dst != r.id {
		m.Packet = wire.Packet(wire.PacketTrace, t)
		return len(m.Packet) <= maxRoutedPacket
	}
	back := wire.Routed{Dst: m.Src, Label: t.Return, Stranger: m.Stranger, Origin: m.Origin}
	t.Return = nil
	back.Packet = wire.Packet(wire.PacketTrace, t)
	r.originate(back, nil, 0)
	return false
}
