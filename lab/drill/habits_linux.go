package drill

import (
	"slices"
	"time"

	"keyroute.example/keyroute/lab/run"
	"keyroute.example/keyroute/lab/workload"
)

const (
	// habitNights is how many nights make a habit that stored data may follow. The drill plays three more.
	habitNights = 7
	// Days begin at nine in the evening. These many hours later, most laptops sleep.
	duskHours, dawnHours = 3, 9
)

// habits plays ten days of the workload's habits over stored data. Copies may follow a week of habit, by day, and
// never a single sleep. The audit of a run allows no such move, so they are judged here.
func (d *drill) habits() {
	var moved, early, nightly float64
	fewest, last := 3, d.before
	d.say("at the start, %.0f%% of blocks have a copy on a laptop that never sleeps", 100*d.awakeShare(last))
	for night := 1; night <= habitNights+3; night++ {
		evening := time.Now()
		if !d.check(d.PlayNights(d.ctx, 1, 0)) {
			return
		}
		day := time.Since(evening)
		d.check(d.AwaitReady(d.ctx, d.laptops))
		now := d.census()
		for name := range d.before {
			for n, b := range now[name] {
				if _, had := last[name][n]; had {
					continue
				}
				moved += float64(b.Size)
				if night < habitNights {
					early += float64(b.Size)
				}
				if at := b.Stored.Sub(evening); at > day*duskHours/24 && at < day*dawnHours/24 {
					nightly += float64(b.Size)
				}
			}
		}
		homes, _ := d.copies()
		if homes < 3 { // a census is no snapshot
			homes, _ = d.copies()
		}
		fewest, last = min(fewest, homes), now
	}
	oneCopy := d.before.bytes(d.laptops) / 3
	d.expect(early == 0, "%.1f MB moved before the seventh night", early/1e6)
	d.expect(nightly == 0, "%.1f MB moved by night", nightly/1e6)
	d.expect(moved <= 1.1*oneCopy, "%.2f copies of everything moved in all", moved/oneCopy)
	d.expect(fewest == 3, "fewest homes that any block was seen in: %d", fewest)
	d.say("at the end, %.0f%% of blocks have a copy on a laptop that never sleeps", 100*d.awakeShare(last))
}

// awakeShare is the share of blocks with a required copy on a laptop that never sleeps.
func (d *drill) awakeShare(c census) float64 {
	tireless, covered := d.Plan.Tireless(), 0
	for _, copies := range c {
		for n := range copies {
			if slices.Contains(tireless, n.Index) {
				covered++
				break
			}
		}
	}
	return float64(covered) / float64(max(len(c), 1))
}

// keepHabits returns the options for the habits drill, and the workload with no fault but its days.
func keepHabits(w workload.Workload, opts run.Options) (*workload.Workload, run.Options) {
	w.Faults = slices.DeleteFunc(slices.Clone(w.Faults), func(f workload.Fault) bool { return f.Do != workload.Days })
	opts.Adjust.NoFaults = false
	return &w, opts
}
