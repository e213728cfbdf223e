package mesh

// The pacer holds back only bulk data. Small calls that are passed on for others are paced by their senders' lines, and
// could add up to any rate. So where the owner has set a limit, they wait while all that the node sends is over it.

import (
	"bytes"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// limitBurst is how far ahead of its limit a node may be before calls wait. Paced trains stay below that.
	limitBurst = 250 * time.Millisecond
	// maxLimitDebt bounds how long the node's own traffic can hold calls back after it has ended.
	maxLimitDebt = time.Second
	// Calls keep one part in leastCallShare of the limit, whatever else the node sends.
	leastCallShare = 8
)

// limiter is the small calls that wait for the owner's limit.
type limiter struct {
	bits  int64     // a second; zero for no limit
	free  time.Time // when all that was sent would have left at that rate
	turn  time.Time // when a call may leave even so
	queue []passing
	bytes int
	timer *time.Timer
}

func (l *limiter) timeFor(size int) time.Duration {
	return time.Duration(size) * 8 * time.Second / time.Duration(l.bits)
}

func (l *limiter) charge(now time.Time, size int) {
	if l.bits > 0 {
		l.free = now.Add(min(max(l.free.Sub(now), 0)+l.timeFor(size), maxLimitDebt))
	}
}

// wait is not positive if the next call may leave.
func (l *limiter) wait(now time.Time) time.Duration {
	return min(l.free.Sub(now.Add(limitBurst)), l.turn.Sub(now))
}

// holdsCall queues or drops a small packet that is being passed on, unless it may leave at once.
func (o *outbox) holdsCall(to netip.AddrPort, class pace.Class, packet []byte) bool {
	l := &o.limiter
	if l.bits == 0 || class == pace.Control || nat.Private(to) {
		return false
	}
	if len(l.queue) == 0 && l.free.Sub(o.now) <= limitBurst {
		return false
	}
	if len(l.queue) >= maxTransitPackets || l.timeFor(l.bytes) > maxTransit {
		o.transit.dropped++
		return true
	}
	if len(l.queue) == 0 {
		l.timer.Reset(l.wait(o.now))
	}
	l.queue, l.bytes = append(l.queue, passing{to, class, bytes.Clone(packet)}), l.bytes+len(packet)
	return true
}

// passCalls sends the calls that the limit allows now.
func (o *outbox) passCalls() {
	l := &o.limiter
	for ; len(l.queue) > 0 && l.wait(o.now) <= 0; l.queue = l.queue[1:] {
		next := l.queue[0]
		o.add(next.to, next.class, next.packet)
		o.flush()
		l.turn = o.now.Add(leastCallShare * l.timeFor(len(next.packet)))
		l.bytes, l.queue[0] = l.bytes-len(next.packet), passing{}
	}
	if len(l.queue) > 0 {
		l.timer.Reset(l.wait(o.now))
	}
}
