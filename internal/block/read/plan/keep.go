package plan

import (
	"time"

	"keyroute.example/keyroute/internal/block/serve"
)

// Keep is what others would gain if the gateway kept the bytes of a read.
type Keep uint8

// From least to most.
const (
	Unwanted Keep = iota
	Useful        // it would spare hosts' uplinks
	Needed        // their hosts cannot serve all who want them, or hardly one is awake
)

// noGap is the gap of a block that has had one reader: more than an offer can state.
const noGap = 70 * time.Second

// worthKeeping says how much other gateways would gain if this one kept what it has read, and how often
// they would read it here.
func (p *Planner) worthKeeping(r *Read) (keep Keep, gap time.Duration) {
	hosts, lenders, hostServed, hostQueued := 0, 0, false, false
	for _, s := range r.sources {
		switch {
		case s.lender:
			lenders++
		case p.chance(r, s) >= likely && !p.way(s.peer).Doubted:
			hosts++
			hostServed, hostQueued = hostServed || s.served, hostQueued || s.served && s.queue > p.CrowdQueue
		}
	}
	gap, others := r.Gap, r.Gap < noGap
	if hostQueued && r.popular {
		gap, others = min(gap, popularGap), true
	}
	switch {
	case hostQueued && others, r.crowd, p.crowded(r), hosts+lenders < 2:
		keep = Needed
	case lenders == 0 && others, lenders > 0 && hostServed && p.loaded():
		keep = Useful
	}
	// A host sees about half of the readers. A further copy helps only the few whom the lenders let down.
	return keep, gap / 2 << (2 * min(lenders, serve.Referrals))
}
