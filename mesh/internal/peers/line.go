package peers

import (
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/mtu"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/wire"
)

// loadRefresh is how often the load that a relay states is read again.
const loadRefresh = 10 * time.Millisecond

// Line is what the router knows of its home's line.
type Line struct {
	Prober   mtu.Prober
	joiner   mtu.Joiner
	number   uint16 // of the last packet sent in parts
	load     uint8
	Shedding Shedding
	loadAt   time.Duration
}

// TransmitTo sends a packet straight to a peer, in parts if the way is too narrow.
func (tb *Table) TransmitTo(p *Peer, to netip.AddrPort, class pace.Class, packet []byte) {
	if !tb.trusts(p, to, len(packet)) {
		tb.Drop(DropUnproved)
		return
	}
	limit := tb.limit(p, to, len(packet))
	if class > pace.Control {
		tb.Line.Prober.Use()
	}
	if limit >= len(packet) {
		tb.Transmit(to, class, packet)
		return
	}
	tb.Line.number++
	for part := range mtu.Split(packet, limit, tb.Line.number) {
		tb.Transmit(to, class, part)
	}
}

// Whole returns a packet as it is or, for the last of its parts, joined. Otherwise it returns nil.
func (tb *Table) Whole(from netip.AddrPort, packet []byte) []byte {
	if len(packet) == 0 || wire.PacketType(packet[0]) != wire.PacketPart {
		return packet
	}
	packet, err := tb.Line.joiner.Add(from, packet)
	if err != nil {
		tb.Drop(DropMalformed)
	}
	return packet
}

// OwnLoad is the load that this node states as a relay. The line's rate is measured only by the node's own transfers,
// so the queue counts too.
func (tb *Table) OwnLoad() uint8 {
	if tb.Now-tb.Line.loadAt >= loadRefresh {
		_, load := tb.Env.Uplink()
		tb.Line.load, tb.Line.loadAt = uint8(min(max(load, tb.Line.Shedding.strain), 1)*wire.FullLoad), tb.Now
	}
	return tb.Line.load
}

// Transmit sends a packet as it is.
func (tb *Table) Transmit(to netip.AddrPort, class pace.Class, packet []byte) {
	tb.noteSent(to)
	tb.Env.Transmit(to, class, packet)
}

func (tb *Table) noteSent(to netip.AddrPort) {
	tb.NAT.Sent(tb.Now, to)
	tb.notePort(to)
}

// Queue adds a frame to those that go straight to a neighbour at the end of this call, and returns
// its size.
func (tb *Table) Queue(p *Peer, t wire.FrameType, m wire.Message) int {
	before := len(p.Frames)
	if before == 0 {
		tb.queued = append(tb.queued, p)
	}
	p.Frames = wire.AppendFrame(p.Frames, t, m)
	size := len(p.Frames) - before
	if len(p.Frames) > wire.MaxPacket-session.Overhead {
		tb.sendQueued(p, p.Frames[:before])
		p.Frames = p.Frames[before:]
	}
	return size
}

// Flush sends the frames that Queue has gathered.
func (tb *Table) Flush() {
	for i, p := range tb.queued {
		tb.sendQueued(p, p.Frames)
		p.Frames, tb.queued[i] = nil, nil
	}
	tb.queued = tb.queued[:0]
}

func (tb *Table) sendQueued(p *Peer, frames []byte) {
	if p.Current == nil || len(frames) == 0 || !p.Addr.IsValid() {
		return
	}
	packet := p.Current.Seal(append(session.Begin(tb.Outer[:]), frames...))
	if packet != nil && tb.Affords(p, packet) {
		tb.TransmitTo(p, p.Addr, pace.Control, packet)
	}
}
