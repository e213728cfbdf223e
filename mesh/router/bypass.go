package router

import (
	"bytes"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/tree"
	"keyroute.example/keyroute/mesh/wire"
)

// A node that acknowledges packets and drops them is seen only from the two ends. When an end-to-end
// check goes unanswered, the sender keeps off the nodes of that route and repeats what it sent on it.
// If the repeat is the first copy to arrive, the route was at fault and not the peer, which counts
// against its first hop.
const (
	maxAvoided = 8
	// Up to maxUnchecked small packets are kept between checks, for as long as they may be of use.
	maxUnchecked  = 4
	uncheckedLife = 1800 * time.Millisecond
	// A neighbour is expelled for maxStrikes with no answered check between them. The fault may have
	// been further on, so an expulsion costs an honest neighbour one link only, and they are rare.
	maxStrikes = 2
	expelTime  = 10 * time.Minute
	expelGap   = 20 * time.Second
)

// avoidance is how long the nodes of a failed route are kept off. One late answer says little, so it starts short.
// It grows while routes go on failing, and is at its longest once a repeat has got through where the first copy did not.
var avoidance = budget.Backoff{First: 15 * time.Second, Max: 10 * time.Minute}

// bypass is what a node does about the routes to one peer that have failed.
type bypass struct {
	avoid     []wire.Hub // newest last
	avoidedAt time.Duration
	avoidFor  time.Duration
	firstHop  *peer // of the last check, if that was routed
	unchecked []unchecked
}

// unchecked is a routed packet that no answered check has followed yet.
type unchecked struct {
	packet []byte
	class  pace.Class
	sent   time.Duration
}

// sentRouted notes a packet of data that has gone over the trees by way of a neighbour.
func (r *Router) sentRouted(p *peer, class pace.Class, packet []byte) {
	if p.check.deadline != 0 && p.check.sent == r.now && p.check.packet == nil {
		p.firstHop = r.passedTo
	} else if class < pace.Live {
		p.unchecked = append(p.unchecked[max(0, len(p.unchecked)+1-maxUnchecked):], unchecked{bytes.Clone(packet), class, r.now})
	}
}

// steer takes the next packets to a peer off their present route.
func (r *Router) steer(p *peer) {
	if p.locator == nil {
		return
	}
	label := tree.Avoiding(slices.Clone(p.locator.Label), r.avoiding(p))
	route := r.forest.Foresee(&wire.Routed{Src: r.id, Dst: p.id, Label: label, Stranger: !p.standing.Admitted || !r.standing.Admitted})
	p.avoid = slices.DeleteFunc(p.avoid, func(hub wire.Hub) bool { return slices.Contains(route, hub) })
	p.avoid = append(p.avoid, route...)
	p.avoid = p.avoid[max(0, len(p.avoid)-maxAvoided):]
	// A second failure suggests a node that was not foreseen, which only chance will get round.
	if p.variant = 0; r.now-p.avoidedAt < shunTime {
		p.variant = r.random.Uint64N(tree.Far) + 1
	}
	if since := r.now - p.avoidedAt; since > 4*p.avoidFor {
		p.avoidFor = avoidance.First
	} else if since > p.avoidFor {
		p.avoidFor = avoidance.Next(p.avoidFor)
	}
	p.avoidedAt = r.now
}

func (r *Router) avoiding(p *peer) []wire.Hub {
	if r.now-p.avoidedAt > p.avoidFor {
		p.avoid, p.variant = nil, 0
	}
	return p.avoid
}

func (r *Router) resendUnchecked(p *peer) {
	for _, u := range p.unchecked {
		if r.now-u.sent < uncheckedLife && p.check.misses <= 2 && r.mayRetry() {
			r.emit(p, r.routed(p), u.class, u.packet)
		}
	}
	p.unchecked = nil
}

// checked takes the answer to a check. bypassed says that the copy which arrived had kept off some hubs.
func (r *Router) checked(p *peer, bypassed bool) {
	p.unchecked = slices.DeleteFunc(p.unchecked, func(u unchecked) bool { return u.sent <= p.check.sent })
	if bypassed && !p.check.bypassing {
		p.avoidFor = avoidance.Max
	}
	first := p.firstHop
	if p.firstHop = nil; first == nil || first == p || first.link == nil {
		return
	}
	if p.check.deadline != 0 {
		first.link.strikes = 0
	} else if bypassed && !p.check.bypassing && p.standing.Admitted {
		if first.link.strikes++; first.link.strikes >= maxStrikes {
			r.expel(first)
		}
	}
}

func (r *Router) expel(p *peer) {
	if r.now < r.limits.nextExpulsion || r.tally().hosts <= needyBelow || r.sibling(p) {
		return
	}
	r.limits.nextExpulsion = r.now + expelGap
	r.counters.Expelled++
	r.unlink(p)
	p.linkAfter, p.expelledUntil = r.now+expelTime, r.now+expelTime
}
