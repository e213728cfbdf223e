package halts

import (
	"slices"

	"keyroute.example/keyroute/internal/index/seat"
)

// Reseating counts this host's partitions that lack a seat until a change that is due. That seat has been removed, or is awake and has
// restarted, has diverged or has lost its records. One that has to wait for sleepers is for Report, if it stops anything. It sends nothing.
func (s *Reporter) Reseating() (partitions int) {
	for _, p := range s.host.Store.Partitions((*seat.State).Known) {
		st := s.host.Store.Status(p)
		c := st.Config
		if c.Epoch == 0 || c.Parked() || !c.Has(s.host.Self.Key) {
			continue
		}
		restarted := s.observer.NamesEndedRun(c)
		removed := slices.ContainsFunc(c.Seats, func(held seat.Seat) bool { return !s.host.Ranking.Admitted(held.Key) })
		short := restarted || removed || st.Diverged
		if !short && !st.Blank {
			continue
		}
		if o := s.observer.Assess(p); short && o.Wanted && o.Possible || o.AsksForChange() {
			partitions++
		}
	}
	return partitions
}
