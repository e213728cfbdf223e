package peers

import (
	"encoding/binary"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// LookupCost is about what the answer to a lookup weighs.
	LookupCost = 500
	// Renewals are paid for by use. Each call that ends a pause of CallPause pays for keepShare of them, so on
	// average a call holds an entry in the host's router half a minute longer, however many members there are.
	CallPause = time.Second
	keepShare = 1.5
	KeepBurst = 256

	// Shares of a home's uplink, which its hosts divide: for strangers, and for answers to packets
	// that prove nothing. With their bursts they stay under 5% over half a minute, even if the
	// line's rate is overestimated by a fifth.
	strangerShare  = 0.03
	anonymousShare = 0.005
	burstSeconds   = 4
	// IPOverhead is the IPv4 and UDP headers of a packet.
	IPOverhead = 28

	// Rates of public-key operations, a second. Each allows about a quarter of a core.
	handshakeRate = 1000
	signatureRate = 4000
	guestRate     = 20 // handshakes with strangers
	// Penalty is charged to a source whose handshake or signature was not worth the work.
	Penalty = 20

	// Second copies of packets are limited to retryShare of first ones, beyond a trickle and a burst
	// that covers a dead neighbour. Under overload, every timer fires; without this, each multiplies
	// the traffic that set it off.
	retryShare   = 0.1
	retryTrickle = 4 // a second
	retryBurst   = 48

	// A metered host passes on this many bytes a second for others, which is half a gigabyte a month at most.
	meteredRate, meteredBurst = 190, 1 << 20

	CookieLife = 2 * time.Minute
)

// Limits is the budgets for all that others, or silence, can make a node do.
type Limits struct {
	strangers, Anonymous, metered  *budget.Fair // bytes
	Handshakes, Guests, Signatures *budget.Fair // operations
	Announce                       float64      // bytes
	Retries, Seeks, Doubts, Keeps  *budget.Retry
	Turns                          map[uint64]time.Duration // when each stranger's address last got a link
	UsualTrip                      time.Duration
	Leeway                         time.Duration
	NextExpulsion                  time.Duration
	CookieKey                      []byte
}

// InitLimits fills the budgets. The siblings must have been counted.
func (tb *Table) InitLimits() {
	salt := tb.Random.Uint64()
	tb.Limits = Limits{
		Retries:    &budget.Retry{Share: retryShare, PerSecond: retryTrickle, Burst: retryBurst},
		Seeks:      &budget.Retry{PerSecond: seekTrickle, Burst: seekBurst},
		Doubts:     &budget.Retry{PerSecond: doubtTrickle, Burst: DoubtBurst},
		Keeps:      &budget.Retry{Share: keepShare, Burst: KeepBurst},
		Turns:      map[uint64]time.Duration{},
		UsualTrip:  usualRTT / 4,
		Handshakes: budget.New(handshakeRate, handshakeRate, salt),
		metered:    budget.New(meteredRate, meteredBurst, salt),
		Guests:     budget.New(guestRate, 4*guestRate, salt),
		Signatures: budget.New(signatureRate, 2*signatureRate, salt),
	}
	for range 4 {
		tb.Limits.CookieKey = binary.BigEndian.AppendUint64(tb.Limits.CookieKey, tb.Random.Uint64())
	}
	rate := tb.LineShare()
	tb.Limits.strangers = budget.New(rate*strangerShare, rate*strangerShare*burstSeconds, salt)
	tb.Limits.strangers.Reserve = wire.MaxPacket + IPOverhead
	tb.Limits.Anonymous = budget.New(rate*anonymousShare, rate*anonymousShare*burstSeconds, salt)
}

// LineShare is this device's part of its home's uplink, in bytes a second.
func (tb *Table) LineShare() float64 {
	rate, _ := tb.Env.Uplink()
	return rate / float64(1+len(tb.Self.Siblings))
}

// FitLimits follows the line's rate.
func (tb *Table) FitLimits() {
	rate := tb.LineShare()
	tb.Limits.strangers.SetRate(rate*strangerShare, rate*strangerShare*burstSeconds)
	tb.Limits.Anonymous.SetRate(rate*anonymousShare, rate*anonymousShare*burstSeconds)
}

// source names whoever controls an endpoint: an IPv4 address or an IPv6 /56. Close by, where many
// nodes share an address for good reasons, it is the endpoint itself.
func source(e netip.AddrPort) uint64 {
	b := e.Addr().As16()
	high, low := binary.BigEndian.Uint64(b[:]), binary.BigEndian.Uint64(b[8:])
	switch {
	case e.Addr().IsLoopback() || nat.Private(e):
		return budget.Mix(high^budget.Mix(low)) + uint64(e.Port())
	case e.Addr().Is4():
		return low
	}
	return high >> 8
}

// SourceOf is whom a peer's use is counted against. A stranger's keys are free, so its address counts.
func (tb *Table) SourceOf(p *Peer) uint64 {
	if p.Standing.Admitted || !p.Addr.IsValid() {
		return uint64(p.ID)
	}
	return source(p.Addr)
}

// OriginOf tags traffic for a stranger. One that has only been heard over the trees is taken at its word.
func (tb *Table) OriginOf(p *Peer) wire.Origin {
	from := tb.SourceOf(p)
	if !p.Standing.Admitted && !p.Addr.IsValid() && p.Locator != nil {
		from = source(p.Locator.Public)
	}
	return max(wire.Origin(budget.Mix(from)>>48), 1)
}

// SourceAt is whom an arriving packet is counted against.
func (tb *Table) SourceAt(a *Arrival) uint64 {
	if a.Kind >= link.Direct {
		return source(a.Addr)
	}
	if a.Stranger {
		return uint64(a.Origin) // apart from the members' handshakes that come by the same link
	}
	return tb.SourceOf(a.Via)
}

// StrangerAt is SourceAt for a packet from a stranger, and zero for one from an admitted peer.
func (tb *Table) StrangerAt(p *Peer, a *Arrival) uint64 {
	if p.Standing.Admitted {
		return 0
	}
	return tb.SourceAt(a)
}

// Spend draws on the strangers' budget for a packet.
func (tb *Table) Spend(source uint64, size int) bool {
	size += IPOverhead
	if !tb.Limits.strangers.Allow(tb.Now, source, size) {
		tb.Drop(DropOverBudget)
		return false
	}
	tb.Counters.StrangerBytes += uint64(size)
	return true
}

// Affords draws on that budget if the packet is for a stranger.
func (tb *Table) Affords(p *Peer, packet []byte) bool {
	return p.Standing.Admitted || tb.Spend(tb.SourceOf(p), len(packet))
}

// MayForward decides whether a metered line can spare the bytes of another node's packet. It carries no bulk data.
// But two nodes that have no other way need a few small packets to open a direct path, which then costs it nothing.
func (tb *Table) MayForward(m *wire.Routed) bool {
	if !tb.Config.Metered {
		return true
	}
	if !m.Bulky() && tb.Limits.metered.Allow(tb.Now, uint64(m.Src), m.Size()+session.Overhead+IPOverhead) {
		return true
	}
	tb.Drop(DropOverBudget)
	return false
}

// Answer replies to a packet that proved nothing. The reply is never larger than that packet.
func (tb *Table) Answer(to netip.AddrPort, packet []byte) {
	if tb.Limits.Anonymous.Allow(tb.Now, source(to), len(packet)+IPOverhead) {
		tb.Transmit(to, pace.Control, packet)
	} else {
		tb.Drop(DropOverBudget)
	}
}

// MayRetry draws on the budget for second copies.
func (tb *Table) MayRetry() bool {
	cost := 1 + float64(tb.Limits.Leeway)/float64(leewayPerRetry)
	return tb.Limits.Retries.Take(tb.Clock(), cost, 0)
}
