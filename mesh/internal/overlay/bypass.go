package overlay

import (
	"bytes"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/internal/traverse"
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
	UncheckedLife = 1800 * time.Millisecond
	// A neighbour is expelled for maxStrikes with no answered check between them. The fault may have
	// been further on, so an expulsion costs an honest neighbour one link only, and they are rare.
	maxStrikes = 2
	expelTime  = 10 * time.Minute
	expelGap   = 20 * time.Second
)

// avoidance is how long the nodes of a failed route are kept off. One late answer says little, so it starts short.
// It grows while routes go on failing, and is at its longest once a repeat has got through where the first copy did
// not.
var avoidance = budget.Backoff{First: 15 * time.Second, Max: 10 * time.Minute}

// SentRouted notes a packet of data that has gone over the trees by way of a neighbour.
func (ov *Overlay) SentRouted(p *peers.Peer, class pace.Class, packet []byte) {
	if p.Check.Deadline != 0 && p.Check.Sent == ov.Now && p.Check.Packet == nil {
		p.FirstHop = ov.passedTo
	} else if class < pace.Live {
		p.Unchecked = append(p.Unchecked[max(0, len(p.Unchecked)+1-maxUnchecked):], peers.Unchecked{
			Packet: bytes.Clone(packet), Class: class, Sent: ov.Now,
		})
	}
}

// Steer takes the next packets to a peer off their present route.
func (ov *Overlay) Steer(p *peers.Peer) {
	if p.Locator == nil {
		return
	}
	label := tree.Avoiding(slices.Clone(p.Locator.Label), ov.Avoiding(p))
	route := ov.Forest.Foresee(&wire.Routed{
		Src: ov.ID, Dst: p.ID, Label: label, Stranger: !p.Standing.Admitted || !ov.Standing.Admitted,
	})
	p.Avoid = slices.DeleteFunc(p.Avoid, func(hub wire.Hub) bool { return slices.Contains(route, hub) })
	p.Avoid = append(p.Avoid, route...)
	p.Avoid = p.Avoid[max(0, len(p.Avoid)-maxAvoided):]
	// A second failure suggests a node that was not foreseen, which only chance will get round.
	p.Variant = 0
	if ov.Now-p.AvoidedAt < traverse.ShunTime {
		p.Variant = ov.Random.Uint64N(tree.Far) + 1
	}
	if since := ov.Now - p.AvoidedAt; since > 4*p.AvoidFor {
		p.AvoidFor = avoidance.First
	} else if since > p.AvoidFor {
		p.AvoidFor = avoidance.Next(p.AvoidFor)
	}
	p.AvoidedAt = ov.Now
}

// Avoiding lists the hubs that routes to a peer keep off.
func (ov *Overlay) Avoiding(p *peers.Peer) []wire.Hub {
	if ov.Now-p.AvoidedAt > p.AvoidFor {
		p.Avoid, p.Variant = nil, 0
	}
	return p.Avoid
}

// ResendUnchecked repeats the small packets that went by a route whose check has failed.
func (ov *Overlay) ResendUnchecked(p *peers.Peer) {
	for _, u := range p.Unchecked {
		if ov.Now-u.Sent < UncheckedLife && p.Check.Misses <= 2 && ov.MayRetry() {
			ov.courier.Emit(p, ov.Routed(p), u.Class, u.Packet)
		}
	}
	p.Unchecked = nil
}

// Checked takes the answer to a check. bypassed says that the copy which arrived had kept off some hubs.
func (ov *Overlay) Checked(p *peers.Peer, bypassed bool) {
	p.Unchecked = slices.DeleteFunc(p.Unchecked, func(u peers.Unchecked) bool { return u.Sent <= p.Check.Sent })
	if bypassed && !p.Check.Bypassing {
		p.AvoidFor = avoidance.Max
	}
	first := p.FirstHop
	p.FirstHop = nil
	if first == nil || first == p || first.Link == nil {
		return
	}
	if p.Check.Deadline != 0 {
		first.Link.Strikes = 0
	} else if bypassed && !p.Check.Bypassing && p.Standing.Admitted {
		first.Link.Strikes++
		if first.Link.Strikes >= maxStrikes {
			ov.expel(first)
		}
	}
}

func (ov *Overlay) expel(p *peers.Peer) {
	if ov.Now < ov.Limits.NextExpulsion || ov.tally().hosts <= needyBelow || ov.sibling(p) {
		return
	}
	ov.Limits.NextExpulsion = ov.Now + expelGap
	ov.Counters.Expelled++
	ov.unlink(p)
	p.LinkAfter, p.ExpelledUntil = ov.Now+expelTime, ov.Now+expelTime
}
