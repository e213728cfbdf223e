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
	hosts, lenders, cheapest := 0, 0, serve.HostLine
	for _, s := range r.sources {
		switch {
		case s.onDisk: // their number does not grow with a block's readers
		case s.lender:
			lenders, cheapest = lenders+1, min(cheapest, s.cost)
		case p.chance(r, s) >= likely && !p.way(s.peer).Doubted:
			hosts++
		}
	}
	// A host sees about half of the readers, and each further lender would serve fewer of them.
	gap = r.Gap / 2 << (2 * min(lenders, serve.Referrals))
	switch own := p.world.Cost(); {
	case r.crowd && !r.supplied, p.crowded(r), hosts+lenders < 2:
		return Needed, gap
	case own == serve.HostLine: // serving from there would spare no host's uplink
	case lenders == 0 && r.Gap < noGap:
		return Useful, gap
	case lenders == 0 || !p.loaded():
	case own < cheapest: // it would take over from the others
		return Useful, r.Gap
	case own == cheapest && !r.supplied:
		return Useful, time.Duration(lenders) * r.Gap
	}
	return Unwanted, gap
}
