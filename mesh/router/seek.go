package router

import (
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/nat"
)

// Seeking a peer that has stopped answering is work for others: a lookup climbs two trees, and a packet
// routed to nobody wanders until its detours run out. Either costs a dozen packets. For one closed lid
// that is cheap. In a partition every node seeks hundreds of peers at once, and the work would make
// those that are still there look silent too. So all of a node's seeking draws on one budget.
const (
	seekTrickle = 4 // a second
	seekBurst   = 48
	// Each try at a peer raises by seekStep what must be left in the budget for the next, up to seekReserve.
	// Those that are gone thus cannot use up the first tries at one that has only moved, nor can strangers.
	seekStep    = 3
	seekReserve = seekBurst / 2
	// seekRefund tries are given back when the peer answers, so the search speeds up as it succeeds.
	seekRefund = 2
	// A peer that is thought to sleep gets one search in each unlikelyGap, in case it has only moved. That belief lapses
	// after unlikelyLife unless it is stated again.
	unlikelyGap, unlikelyLife = 30 * time.Second, 4 * time.Second
)

// Testing a path costs little, but it falls on the doors, which are the first nodes to be overloaded. And
// where many peers are silent at once, their paths are not at fault: giving those up would only send more
// through the doors. So probes of doubted paths and repeats of Inits have a budget too.
const (
	doubtTrickle = 4 // a second
	doubtBurst   = 32
)

// When most neighbours answer late, so will everyone, and silence says little. Every wait for an answer is
// then longer by a leeway: the lateness beyond usualLateness, for each of a routed call's eight hops. A
// second copy would mostly arrive behind the first, so each leewayPerRetry of it makes one cost a token more.
const (
	usualLateness  = 30 * time.Millisecond
	leewayFactor   = 8
	maxLeeway      = 2 * time.Second
	leewayPerRetry = 200 * time.Millisecond
)

func (r *Router) fitLeeway() {
	late := make([]time.Duration, 0, 2*DefaultDegree)
	for _, p := range r.links {
		if p.link.Usable() && p.standing.Admitted && !nat.Private(p.addr) {
			late = append(late, p.link.Excess())
		}
	}
	slices.Sort(late)
	if r.limits.leeway = 0; len(late) > 0 {
		r.limits.leeway = min(leewayFactor*max(late[(len(late)-1)/2]-usualLateness, 0), maxLeeway)
	}
}

// mayDoubt draws on that budget. Strangers' keys are free, so they leave half of it to members.
func (r *Router) mayDoubt(p *peer) bool {
	if r.now < p.unlikelyUntil {
		return false
	}
	reserve := 0.0
	if !p.standing.Admitted {
		reserve = doubtBurst / 2
	}
	return r.limits.doubts.Take(r.clock(), 1, reserve)
}

// maySeek draws on the budget for one try at a silent peer.
func (r *Router) maySeek(p *peer) bool {
	if r.now < p.unlikelyUntil && r.now > p.soughtAt && r.now-p.soughtAt < unlikelyGap {
		return false
	}
	reserve := seekReserve
	if p.standing.Admitted {
		reserve = min(p.sought*seekStep, seekReserve)
	}
	if !r.limits.seeks.Take(r.clock(), 1, float64(reserve)) {
		return false
	}
	p.sought, p.soughtAt = p.sought+1, r.now
	return true
}

// found ends the search for a peer that has been heard.
func (r *Router) found(p *peer) {
	if p.sought > 0 {
		r.limits.seeks.Refund(float64(min(p.sought, seekRefund)))
	}
	p.lookups, p.sought, p.unlikelyUntil = 0, 0, 0
}

// mayRoute decides whether a packet for p goes over the trees.
func (r *Router) mayRoute(p *peer) bool {
	if p.lookups == 0 || r.now-p.heard <= silence {
		return true
	}
	return (p.lookups < silentLookups || r.now-p.routedAt >= sleeperGap) && r.maySeek(p)
}
