package watch

import (
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/outlook"
	"keyroute.example/keyroute/internal/index/seat"
)

// need is how much an epoch needs the change that is called for.
type need int

const (
	optional need = iota // it would only follow the ranking or the cooperative's size, or begin a generation
	relief               // one seat's disk is sick or full
	pressing             // the epoch is short of seats or has begun to end, or a seat has gone or is about to
)

// need counts a silent seat of an empty partition as slow, unless presence has lost it too. Moving a slow host's
// hundreds of seats at once would make it slower.
func (s *Scheduler) need(o outlook.Outlook, u urgency) need {
	seats := len(o.Config.Seats)
	leaves := o.Planner.Removed || slices.ContainsFunc(o.Planner.Candidates, func(c seat.Candidate) bool {
		return c.Leaving && o.Config.Has(c.Key)
	})
	short := seats < len(o.Planned) && seats < seat.Founders
	nightly := seats != len(o.Planned) && o.Planner.Night() && !o.Ample()
	if short || nightly || leaves || o.Frozen() || o.Config.Parked() || o.Review && u < exposed {
		return pressing
	}
	n := optional
	for _, held := range o.Config.Seats {
		report, present := o.Present[held.Key]
		slow := u == empty && s.host.Presence != nil && !s.host.Jury.Asleep(held.Key)
		idle := present && (report.Boot != held.Boot || report.Unsure)
		if idle || !present && !slow || report.Leaving && n == relief || s.goesSoon(held.Key) {
			return pressing
		}
		if report.Leaving {
			n = relief
		}
	}
	return n
}

// risersReady is when an ample epoch should seat the hosts that have just come back. Such a host has every partition
// and volume to catch up with, and after a reboot nothing cached. Writes would wait for it in the change, and requests
// afterwards. The wait also lets one change seat several. It ends in time even if laptops keep waking. It needs s.mu.
func (s *Scheduler) risersReady(o outlook.Outlook, d *duty) (ready time.Time) {
	if !o.Ample() || o.Config.Due(o.Awake, o.Length) {
		return ready
	}
	settling := o.Length / outlook.SettleShare
	for _, next := range o.Planned {
		if !o.Config.Has(next.Key) {
			ready = later(ready, s.host.Peers.Woke(next.Key).Add(settling))
		}
	}
	if latest := d.wanted.Add(2 * settling); ready.After(latest) {
		return latest
	}
	return ready
}
