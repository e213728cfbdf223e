package peers

import (
	"bytes"
	"cmp"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/wire"
)

// bypass is what a node does about the routes to one peer that have failed.
type bypass struct {
	Avoid     []wire.Hub // newest last
	AvoidedAt time.Duration
	AvoidFor  time.Duration
	FirstHop  *Peer // of the last check, if that was routed
	Unchecked []Unchecked
}

// Unchecked is a routed packet that no answered check has followed yet.
type Unchecked struct {
	Packet []byte
	Class  pace.Class
	Sent   time.Duration
}

// sprayed is what is known of holes to one peer, and of its holes to others.
type sprayed struct {
	Spray         *Spraying
	SprayAfter    time.Duration
	SprayFailures int
	Relayed       int64          // bytes of bulk data, towards holeWorth
	Hole          netip.AddrPort // that this node keeps a socket for
	SentAt        time.Duration  // for the layer above, or as a relay

	PunchedRelays     wire.PunchedRelays
	WarmAfter         time.Duration // none of them is punched to before this
	ToldPunchedRelays uint32
	PunchedRelaysAt   time.Duration // when it was told
}

// carrying is what bulk data for this node a peer's uplink has lately carried, as sender or as relay.
type carrying struct {
	CarriedFor  *Peer // the sender of the last packet
	CarriedAt   time.Duration
	SharedAt    time.Duration // when it last changed from one sender to another
	SharedSince time.Duration
	HeldUntil   time.Duration // the relay to this peer follows none of its packets until then
}

// path is the state of the ways to a peer.
type path struct {
	Addr        netip.AddrPort // where its direct packets come from
	HeardDirect time.Duration
	Pause       time.Duration // the last long one between them
	HoleUntil   time.Duration // Addr is usable until then
	PresumedAt  time.Duration // when Addr was taken on the peer's word; zero once heard from
	ShunUntil   time.Duration
	DoubtUntil  time.Duration // when to probe again; zero unless the direct path is in doubt
	ProbedAt    time.Duration
	DoubtedAt   time.Duration
	width       *width // nil until it is sent a probe

	Relay            *Peer
	RelayUntil       time.Duration
	FailedRelay      *Peer // passed over until FailedUntil
	FailedUntil      time.Duration
	BulkAt           time.Duration // when bulk data last went either way through the relay
	Load             uint8         // of its uplink, if it is a relay
	LoadAt           time.Duration
	PublicRelayAfter time.Duration // as a public relay, it is not tried again before this

	Punch Punching
	sprayed
	carrying

	RoutedAt time.Duration
	bypass
	Variant    uint64 // if not zero, steers routed packets away from the shortest route
	Check      Check
	Unanswered time.Duration // when data was first sent since the peer was last heard
	Owed       wire.Ping     // a lazy ping to answer
	OwedAt     time.Duration

	SuspectedAt time.Duration
	Suspicions  int
	SpreadUntil time.Duration // the next small packet before then also goes a second way
	Trip
}

// Trip is what is known of the round trip to a peer.
type Trip struct {
	rtt, rttAt time.Duration
	Least      time.Duration // by any way
}

// Check is an end-to-end acknowledgement that is awaited.
type Check struct {
	Nonce     uint32
	Sent      time.Duration
	Deadline  time.Duration // zero if none is out
	Packet    []byte        // the one that carried the question, to send again by another route
	Class     pace.Class
	Misses    int  // in a row
	Bypassing bool // it kept off some hubs from the first
}

// Keep copies the small packet that carries the check's question.
func (c *Check) Keep(now time.Duration, class pace.Class, packet []byte) {
	if c.Deadline != 0 && c.Sent == now && c.Packet == nil && class < pace.Live && len(packet) <= MaxRoutedPacket {
		c.Packet, c.Class = bytes.Clone(packet), class
	}
}

// SampleRTT takes the time until an answer, which the peer may have held back for up to held.
func (p *Trip) SampleRTT(now, took, held time.Duration) {
	sample := took
	if held > 0 {
		sample = max(took-held/2, time.Millisecond)
	}
	was := cmp.Or(p.RoundTrip(now), sample)
	p.rtt, p.rttAt = was+(sample-was)/4, now
	// This answer may not have been held at all, so only the whole time bounds the least round trip.
	p.Least = min(cmp.Or(p.Least+p.Least/16, took), took) // it creeps up, in case the route has changed
}

// RoundTrip is the smoothed round trip, or zero if none has been measured.
func (p *Trip) RoundTrip(now time.Duration) time.Duration {
	if now-p.rttAt > rttLife {
		return min(p.rtt, usualRTT)
	}
	return p.rtt
}

// Patience is how long an end-to-end answer may take.
func (p *Trip) Patience() time.Duration { return min(max(minWait, 3*p.rtt), 2*time.Second) }

// TrustDirect ends any doubt about the direct path.
func (p *path) TrustDirect() { p.ShunUntil, p.DoubtUntil = 0, 0 }

// Punching is an attempt at a direct path.
type Punching struct {
	OpenedAt    time.Duration
	OpenerAt    time.Duration // when to send an opener that has been held back; zero if there is none
	Guesses     int           // packets still to be sent straight as well
	Since       time.Duration
	Until       time.Duration // bulk data is waiting until then
	FailedUntil time.Duration
	MissedUntil time.Duration // its word against this node's open port has been counted
	WaryUntil   time.Duration // an answer was lost, so the peer should test the hole before using it
}

// Overdue reports that bulk data has waited long enough for a hole.
func (p *Punching) Overdue(now time.Duration) bool { return p.Until != 0 && now-p.Since > OpenerGap }

// Spraying is one end of an attempt at a hole.
type Spraying struct {
	Hard        bool // this is the symmetric end, which leads
	Recruits    bool // and wants the peer only as a punched relay
	Until, Next time.Duration
	Target      netip.AddrPort // as the peer claims
	Nonce       uint64
	Proved      bool           // the peer does receive at target
	Echo        uint64         // the peer's nonce
	Proof       []wire.Voucher // of this node's address, for echo
	AskAfter    time.Duration  // for more of those
	Opened      bool
	Sent        int // openers, until they have made a hole
}

// Vouched reports that enough homes have vouched for this node's address.
func (s *Spraying) Vouched() bool { return len(s.Proof) == wire.ProofHomes }
