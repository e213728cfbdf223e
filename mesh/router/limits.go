package router

import (
	"crypto/hmac"
	"crypto/sha256"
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
	// Shares of a home's uplink, which its hosts divide: for strangers, and for answers to packets
	// that prove nothing. With their bursts they stay under 5% over half a minute, even if the
	// line's rate is overestimated by a fifth.
	strangerShare  = 0.03
	anonymousShare = 0.005
	burstSeconds   = 4
	// ipOverhead is the IPv4 and UDP headers of a packet.
	ipOverhead = 28

	// Rates of public-key operations, a second. Each allows about a quarter of a core.
	handshakeRate = 1000
	signatureRate = 4000
	guestRate     = 20 // handshakes with strangers
	// penalty is charged to a source whose handshake or signature was not worth the work.
	penalty = 20

	// Second copies of packets are limited to retryShare of first ones, beyond a trickle and a burst
	// that covers a dead neighbour. Under overload, every timer fires; without this, each multiplies
	// the traffic that set it off.
	retryShare   = 0.1
	retryTrickle = 4 // a second
	retryBurst   = 48

	cookieLife = 2 * time.Minute
)

type limits struct {
	strangers, anonymous           *budget.Fair // bytes
	handshakes, guests, signatures *budget.Fair // operations
	announce                       float64      // bytes
	retries, seeks, doubts, keeps  *budget.Retry
	turns                          map[uint64]time.Duration // when each stranger's address last got a link
	usualTrip                      time.Duration
	leeway                         time.Duration
	nextExpulsion                  time.Duration
	cookieKey                      []byte
}

func (r *Router) initLimits() {
	salt := r.random.Uint64()
	r.limits = limits{
		retries:    &budget.Retry{Share: retryShare, PerSecond: retryTrickle, Burst: retryBurst},
		seeks:      &budget.Retry{PerSecond: seekTrickle, Burst: seekBurst},
		doubts:     &budget.Retry{PerSecond: doubtTrickle, Burst: doubtBurst},
		keeps:      &budget.Retry{Share: keepShare, Burst: keepBurst},
		turns:      map[uint64]time.Duration{},
		usualTrip:  usualRTT / 4,
		handshakes: budget.New(handshakeRate, handshakeRate, salt),
		guests:     budget.New(guestRate, 4*guestRate, salt),
		signatures: budget.New(signatureRate, 2*signatureRate, salt),
	}
	for range 4 {
		r.limits.cookieKey = binary.BigEndian.AppendUint64(r.limits.cookieKey, r.random.Uint64())
	}
	r.countSiblings()
	rate := r.lineShare()
	r.limits.strangers = budget.New(rate*strangerShare, rate*strangerShare*burstSeconds, salt)
	r.limits.anonymous = budget.New(rate*anonymousShare, rate*anonymousShare*burstSeconds, salt)
}

func (r *Router) lineShare() float64 {
	rate, _ := r.env.Uplink()
	return rate / float64(1+len(r.self.siblings))
}

func (r *Router) fitLimits() {
	rate := r.lineShare()
	r.limits.strangers.SetRate(rate*strangerShare, rate*strangerShare*burstSeconds)
	r.limits.anonymous.SetRate(rate*anonymousShare, rate*anonymousShare*burstSeconds)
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

// sourceOf is whom a peer's use is counted against. A stranger's keys are free, so its address counts.
func (r *Router) sourceOf(p *peer) uint64 {
	if p.standing.Admitted || !p.addr.IsValid() {
		return uint64(p.id)
	}
	return source(p.addr)
}

// originOf tags traffic for a stranger. One that has only been heard over the trees is taken at its word.
func (r *Router) originOf(p *peer) wire.Origin {
	from := r.sourceOf(p)
	if !p.standing.Admitted && !p.addr.IsValid() && p.locator != nil {
		from = source(p.locator.Public)
	}
	return max(wire.Origin(budget.Mix(from)>>48), 1)
}

func (r *Router) sourceAt(a *arrival) uint64 {
	if a.kind >= link.Direct {
		return source(a.addr)
	}
	if a.stranger {
		return uint64(a.origin) // apart from the members' handshakes that come by the same link
	}
	return r.sourceOf(a.via)
}

// spend draws on the strangers' budget for a packet.
func (r *Router) spend(source uint64, size int) bool {
	size += ipOverhead
	if !r.limits.strangers.Allow(r.now, source, size) {
		r.drop(DropOverBudget)
		return false
	}
	r.counters.StrangerBytes += uint64(size)
	return true
}

// answer replies to a packet that proved nothing. The reply is never larger than that packet.
func (r *Router) answer(to netip.AddrPort, packet []byte) {
	if r.limits.anonymous.Allow(r.now, source(to), len(packet)+ipOverhead) {
		r.transmit(to, pace.Control, packet)
	} else {
		r.drop(DropOverBudget)
	}
}

// admitInit decides whether an Init is worth opening. Under load its source must be proved first,
// or forged addresses could each draw a share.
func (r *Router) admitInit(a *arrival, packet []byte, cookie uint64) bool {
	if a.kind >= link.Direct && r.limits.handshakes.Strained(r.now) {
		period := uint64(r.now / cookieLife)
		if fresh := r.cookie(a.addr, period); cookie != fresh && cookie != r.cookie(a.addr, period-1) {
			index, _ := session.Index(packet)
			r.answer(a.addr, wire.Packet(wire.PacketCookie, &wire.Cookie{Index: index, Value: fresh}))
			return false
		}
	}
	if !r.limits.handshakes.Allow(r.now, r.sourceAt(a), 1) {
		r.drop(DropOverBudget)
		return false
	}
	return true
}

func (r *Router) cookie(from netip.AddrPort, period uint64) uint64 {
	mac := hmac.New(sha256.New, r.limits.cookieKey)
	mac.Write(from.AppendTo(binary.BigEndian.AppendUint64(nil, period)))
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

func (r *Router) admitGuest(a *arrival) bool {
	if !r.limits.guests.Allow(r.now, r.sourceAt(a), 1) {
		r.penalise(a)
		r.drop(DropOverBudget)
		return false
	}
	return true
}

func (r *Router) penalise(a *arrival) { r.limits.handshakes.Charge(r.now, r.sourceAt(a), penalty) }

// mayRetry draws on the budget for second copies.
func (r *Router) mayRetry() bool {
	cost := 1 + float64(r.limits.leeway)/float64(leewayPerRetry)
	if !r.limits.retries.Take(r.clock(), cost, 0) {
		return false
	}
	r.counters.Retried++
	return true
}
