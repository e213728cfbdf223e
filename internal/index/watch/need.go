package watch

import (
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/outlook"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/roster"
)

// waitShare is the part of a generation, four hours of a day, for which planSettled waits at most.
const waitShare = 6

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
		idle := present && (report.Boot != held.Boot || report.Diverged)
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

// planSettled is when an optional change of a wide epoch should go ahead, although the ranking would soon call for another. A
// replica set wakes over hours, and a change for each few laptops would be most of the morning's work. So it waits for the rest, unless
// it makes the epoch much wider. Any other change follows the ranking too. It needs s.mu.
func (s *Scheduler) planSettled(o outlook.Outlook, d *duty) (ready time.Time) {
	seats, planned := o.Config.Seats, seat.Config{Seats: o.Planned}
	ideal := o.Planner.Candidates[:min(o.Planner.Size(), len(o.Planner.Candidates))]
	final := !slices.ContainsFunc(ideal, func(c seat.Candidate) bool { return !planned.Has(c.Key) })
	widens := 2*len(o.Planned) >= 3*len(seats)
	turnsStrict := o.Planner.Strict && !o.Config.Strict
	addsOwl := slices.ContainsFunc(o.Planner.Candidates, func(c seat.Candidate) bool {
		return c.Habit != roster.Sleeps && planned.Has(c.Key) && !o.Config.Has(c.Key)
	})
	forTheNight := o.Planner.Night() && (addsOwl || len(o.Planned) < len(seats))
	if final || widens || turnsStrict || forTheNight || !o.Hasty() || o.Sum.Count == 0 || o.Config.Due(o.Awake, o.Length) {
		return ready
	}
	// Partitions wait for different times, as the same lid may have called for hundreds of changes.
	longest := o.Length / waitShare
	return d.wanted.Add(longest - longest/2*time.Duration(o.Config.Partition)/record.Partitions)
}
