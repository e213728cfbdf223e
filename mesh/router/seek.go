package router

import (
	"time"

	"keyroute.example/keyroute/mesh/nat"
)

// Seeking a peer that has stopped answering is work for others: a lookup climbs two trees, and a packet
// routed to nobody wanders until its detours run out. Either costs a dozen packets. For one closed lid
// that is cheap. In a partition every node seeks hundreds of peers at once, and the work would make
// those that are still there look silent too. So all of a node's seeking draws on one budget.
const (
	seekTrickle = 1.0 // each tick
	seekBurst   = 48
	// Each try at a peer raises by seekStep what must be left in the budget for the next, up to seekReserve.
	// Those that are gone thus cannot use up the first tries at one that has only moved, nor can strangers.
	seekStep    = 3
	seekReserve = seekBurst / 2
	// seekRefund tries are given back when the peer answers, so the search speeds up as it succeeds.
	seekRefund = 2
)

// Testing a path costs little, but it falls on the doors, which are the first nodes to be overloaded. And
// where many peers are silent at once, their paths are not at fault: giving those up would only send more
// through the doors. So probes of doubted paths and repeats of Inits have a budget too.
const (
	doubtTrickle = 1.0 // each tick
	doubtBurst   = 32
)

// The waits for an answer suit neighbours that answer within brisk. Where they take longer, so will
// everyone, and the waits grow in step, up to maxStretch times.
const (
	brisk      = 150 * time.Millisecond
	maxStretch = 6
)

// stretch fits a wait to how fast the neighbours answer.
func (r *Router) stretch(wait time.Duration) time.Duration {
	var sum, n time.Duration
	for _, p := range r.links {
		if p.link.Usable() && !nat.Private(p.addr) {
			sum, n = sum+p.link.RTT(), n+1
		}
	}
	return time.Duration(float64(wait) * min(max(float64(sum/max(n, 1))/float64(brisk), 1), maxStretch))
}

func (r *Router) refillSeeking() {
	r.earnSeeks(seekTrickle)
	r.limits.doubts = min(r.limits.doubts+doubtTrickle, doubtBurst)
}

// mayDoubt draws on that budget. Strangers' keys are free, so they leave half of it to members.
func (r *Router) mayDoubt(p *peer) bool {
	if r.limits.doubts < 1 || !p.standing.Admitted && r.limits.doubts < doubtBurst/2+1 {
		return false
	}
	r.limits.doubts--
	return true
}

func (r *Router) earnSeeks(n float64) { r.limits.seeks = min(r.limits.seeks+n, seekBurst) }

// maySeek draws on the budget for one try at a silent peer.
func (r *Router) maySeek(p *peer) bool {
	reserve := seekReserve
	if p.standing.Admitted {
		reserve = min(p.sought*seekStep, seekReserve)
	}
	if r.limits.seeks < float64(1+reserve) {
		return false
	}
	r.limits.seeks--
	p.sought++
	return true
}

// found ends the search for a peer that has been heard.
func (r *Router) found(p *peer) {
	r.earnSeeks(float64(min(p.sought, seekRefund)))
	p.lookups, p.sought = 0, 0
}

// mayRoute decides whether a packet for p goes over the trees.
func (r *Router) mayRoute(p *peer) bool {
	if p.lookups == 0 || r.now-p.heard <= silence {
		return true
	}
	return (p.lookups < silentLookups || r.now-p.routedAt >= sleeperGap) && r.maySeek(p)
}
