package rpc

import (
	"time"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/budget"
)

const (
	// leastMargin is what a timeout allows beyond the round trip for a late wake-up or a train ahead.
	leastMargin = 25 * time.Millisecond
	// suspectBulkPath is the silence that casts doubt on a punched or relayed path. Less may be a full buffer.
	suspectBulkPath = 300 * time.Millisecond

	// meshHolds is how long the mesh is trusted to hold a question while it repeats its own handshake.
	meshHolds = 1500 * time.Millisecond

	// Early retries are paid for by answers: when the whole neighbourhood is slow, repeating questions
	// only makes it slower. Without a token, a question is repeated once in pollEvery.
	retryPerAnswer = 0.1
	retryPerSecond = 2
	retryReserve   = 16
	// Those repeats have a budget too, where the question is small and its peer silent. In a partition most
	// questions are like that, and repeating each three times would swamp the relays that the others need.
	latePerAnswer = 0.2
	latePerSecond = 4
	lateReserve   = 64
)

// firstTimeout is the wait for an answer on a kind of path that this node has never measured.
var firstTimeout = [...]time.Duration{
	mesh.NoPath:  450 * time.Millisecond,
	mesh.Routed:  350 * time.Millisecond,
	mesh.Relayed: 220 * time.Millisecond,
	mesh.Direct:  130 * time.Millisecond,
	mesh.LAN:     50 * time.Millisecond,
}

// roundTrip is a smoothed round trip and its variation.
type roundTrip struct{ mean, spread time.Duration }

func (r *roundTrip) measure(rtt time.Duration) {
	switch {
	case rtt > silenceLimit: // this node was stopped
	case r.mean == 0:
		r.mean, r.spread = rtt, rtt/6
	default:
		r.spread += ((rtt - r.mean).Abs() - r.spread) / 4
		r.mean += (rtt - r.mean) / 8
	}
}

func (r *roundTrip) timeout() time.Duration { return r.mean + max(4*r.spread, r.mean/4, leastMargin) }

// retries is what a node knows of how answers come in general.
type retries struct {
	usual       [mesh.LAN + 1]roundTrip // of small calls to anyone, by the path that they started on
	early, late budget.Retry
}

func newRetries() *retries {
	return &retries{
		early: budget.Retry{Share: retryPerAnswer, PerSecond: retryPerSecond, Burst: retryReserve},
		late:  budget.Retry{Share: latePerAnswer, PerSecond: latePerSecond, Burst: lateReserve},
	}
}

func (r *retries) earn() {
	r.early.Earn()
	r.late.Earn()
}

// timeout is how long x waits for an answer. The queues of other homes come and go faster than one peer
// is called, so a small call also allows for what calls to anyone have lately taken.
func (n *Node) timeout(x *exchange) time.Duration {
	p := x.peer
	kind := min(p.path.Kind, mesh.LAN)
	wait, usual := firstTimeout[kind], n.retries.usual[kind]
	switch {
	case p.rtt.mean > 0:
		wait = p.rtt.timeout()
	case p.path.RTT > 0 && kind != mesh.NoPath:
		wait = p.path.RTT + max(p.path.RTT/2, leastMargin)
	}
	if x.out == nil {
		wait = max(wait, usual.mean+3*usual.spread)
	}
	return min(wait<<min(x.tries, 6), pollEvery)
}

// retry reports whether an unanswered question may be repeated now. If not, it waits on. If so, it tells
// the mesh that answers have stopped, unless the peer has been heard meanwhile: then it is only slow.
func (n *Node) retry(now time.Time, x *exchange) bool {
	p := x.peer
	if opening := p.path.Kind == mesh.NoPath && x.unanswered < meshHolds; opening || x.held {
		x.held = opening // the question leaves when the session opens, so it gets one more wait after that
		x.arm(now, min(n.timeout(x), firstTimeout[mesh.Relayed]))
		return false
	}
	probe := x.out != nil && len(x.out.flights) > 0 && x.tries == 0 // one packet that may finish a whole message
	switch waited := now.Sub(x.asked); {
	case probe:
	case waited < pollEvery:
		if n.asleep(now, p.key) || !n.retries.early.Spend(now) {
			x.arm(now, pollEvery-waited)
			return false
		}
	case x.out == nil && x.in == nil && !p.heard.After(x.asked) && !n.retries.late.Spend(now):
		x.arm(now, pollEvery)
		return false
	}
	doubtful := p.path.Kind <= mesh.Routed || x.tries > 0 && x.unanswered >= suspectBulkPath
	if doubtful && !p.heard.After(x.asked) && now.Sub(p.suspected) >= x.wait {
		p.suspected = now
		n.network.Suspect(p.key)
	}
	x.tries++
	n.timeouts.Inc()
	return true
}
