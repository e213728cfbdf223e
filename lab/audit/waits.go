package audit

import (
	"slices"
	"time"

	"keyroute.example/keyroute/lab/workload"
)

// Among waitHomes or more, a block may lack its third copy for longestWait after a laptop has gone silent, if it has a
// spare copy in a third home or leastRows rows. That time shrinks with the workload's other slow timers.
const (
	waitHomes, leastRows = 20, 2
	longestWait          = 14 * 24 * time.Hour
)

// waitsOutlast reports whether copies may still be waiting, at the workload's limit for repair, for all that it loses.
func waitsOutlast(p *workload.Plan) bool {
	homes, losses := map[int]bool{}, p.Losses()
	for _, device := range p.Devices {
		if device.Role == workload.Laptop {
			homes[device.Home] = true
		}
	}
	wait := time.Duration(float64(longestWait) / max(p.Workload.Time.Compression, 1))
	for _, at := range losses {
		if at+wait < p.Workload.Limits.RepairBy.Duration() {
			return false
		}
	}
	return len(losses) > 0 && len(homes) >= waitHomes
}

// mayWait reports whether a block has two copies, and enough besides.
func (s sources) mayWait(id string) bool {
	copies := s.copies[id]
	inThirdHome := func(spare placed) bool {
		return !slices.ContainsFunc(copies, func(c placed) bool { return !c.Spare && c.home == spare.home })
	}
	hasRows := slices.ContainsFunc(s.stripes[id], func(in *stripe) bool { return len(in.bearers) >= leastRows })
	return len(arrivals(copies)) == wantedHomes-1 && (hasRows || slices.ContainsFunc(copies, inThirdHome))
}

// waiting lists the blocks of e's objects that lack a copy and may wait for it.
func waiting(p *workload.Plan, e Evidence) map[string]int {
	if !waitsOutlast(p) {
		return nil
	}
	found, ids := findSources(p, e), map[string]int{}
	for _, object := range e.Objects {
		for _, b := range object.Blocks {
			if found.mayWait(b.ID) {
				ids[b.ID]++ // objects can share one
			}
		}
	}
	return ids
}
