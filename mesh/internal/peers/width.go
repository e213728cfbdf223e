package peers

import (
	"math"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/mtu"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/wire"
)

// IPv4 is taken to be as wide as the narrower of the two homes' lines. IPv6 often runs through tunnels, of either
// end or between, so each path is taken for the narrowest possible until a probe has crossed it.
const (
	// A path that carries large packets is probed every sizeGap, which is also how long an answer is awaited.
	sizeGap = 5 * time.Second
	// wideLife is how long an answer counts, which allows for a lost one.
	wideLife = 3 * sizeGap
)

// width is what is known from the last probes to a peer.
type width struct {
	to                  netip.AddrPort
	probedAt, wideUntil time.Duration
	ofLine              bool // the last was part of a test of this node's line
}

// Unfragmenting is an Environment whose system would otherwise cut a probe into fragments. Some routers join those
// and others drop them, so one that arrives proves nothing.
type Unfragmenting interface {
	// TransmitWhole is Transmit for a packet that must be lost rather than fragmented.
	TransmitWhole(to netip.AddrPort, packet []byte)
}

// limit is the largest packet to send straight to a peer in one piece. size is that of the one about to be sent.
func (tb *Table) limit(p *Peer, to netip.AddrPort, size int) int {
	if to.Addr().Is4() {
		limit := math.MaxInt
		if mine := tb.Line.Prober.Limit(); mine != 0 {
			limit = int(mine)
		}
		if p.Locator != nil && p.Locator.MTU != 0 {
			limit = min(limit, max(int(p.Locator.MTU), mtu.Least))
		}
		return limit
	}
	if w := p.width; size > mtu.LeastIPv6 && p.Standing.Admitted && p.Current != nil && to == p.Addr &&
		(w == nil || w.to != to || tb.Now-w.probedAt >= sizeGap) {
		tb.probeSize(p, wire.MaxPacket, false)
	}
	if w := p.width; w != nil && w.to == to && tb.Now < w.wideUntil {
		return math.MaxInt
	}
	return mtu.LeastIPv6
}

// TendLine sends padded probes to a neighbour outside the home, over IPv4 if there is one.
func (tb *Table) TendLine() {
	remote := func(p *Peer) bool { return p.Standing.Admitted && !nat.Private(p.Addr) }
	p := tb.RandomLink(func(p *Peer) bool { return remote(p) && p.Addr.Addr().Is4() })
	if p == nil {
		p = tb.RandomLink(remote)
	}
	if p == nil {
		return
	}
	for _, size := range tb.Line.Prober.Due(tb.Now) {
		tb.probeSize(p, size, true)
	}
}

func (tb *Table) probeSize(p *Peer, size int, ofLine bool) {
	if p.width == nil || p.width.to != p.Addr {
		p.width = &width{to: p.Addr}
	}
	p.width.probedAt, p.width.ofLine = tb.Now, ofLine
	stated := wire.Size(size)
	if ofLine { // others go by the line's limit for what they send to it
		stated |= wire.SizeBothWays
	}
	tb.sendPadded(p, wire.FrameSize, stated)
}

// OnSize answers a probe that came in a packet of the given length. The answer is never longer.
func (tb *Table) OnSize(p *Peer, stated wire.Size, length int) {
	if stated == wire.Size(length)|wire.SizeBothWays && length >= mtu.Least && p.Standing.Admitted && p.Current != nil {
		tb.sendPadded(p, wire.FrameSized, stated)
	} else {
		tb.Queue(p, wire.FrameSized, &stated)
	}
}

func (tb *Table) sendPadded(p *Peer, t wire.FrameType, stated wire.Size) {
	size := int(stated &^ wire.SizeBothWays)
	// The table's own buffers may hold the packet that called for this probe.
	packet := append(wire.AppendFrame(session.Begin(make([]byte, size)), t, &stated), byte(wire.FramePadding))
	packet = p.Current.Seal(packet[:size-session.TagSize])
	if env, ok := tb.Env.(Unfragmenting); ok {
		tb.noteSent(p.Addr)
		env.TransmitWhole(p.Addr, packet)
	} else {
		tb.Transmit(p.Addr, pace.Control, packet)
	}
}

// OnSized takes a peer's word that a probe has arrived, if it has just been sent one.
func (tb *Table) OnSized(p *Peer, size int) {
	w := p.width
	if w == nil || tb.Now-w.probedAt > sizeGap {
		return
	}
	if w.ofLine {
		tb.Line.Prober.Arrived(size)
	}
	if size == wire.MaxPacket {
		w.wideUntil = tb.Now + wideLife
	}
}
