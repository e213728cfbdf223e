package moves

import (
	"slices"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

// Halts says why partitions with records cannot go on, where more is needed than that sleepers wake.
type Halts struct {
	// Awaited are the silent laptops whose disks a quorum needs, as the other seats have restarted.
	Awaited []identity.Key
	// Hopeless counts the partitions that would have no quorum even if every seat that is not lost were awake.
	Hopeless int
}

// Halts sends nothing.
func (s *Mover) Halts() (h Halts) {
	for _, p := range s.Store.Stocked() {
		if !s.holds(p) || s.Store.Status(p).Config.Parked() {
			continue
		}
		o := s.assess(p)
		if o.possible {
			continue
		}
		voters := o.present.Voters(o.Config)
		hoped, awaited := slices.Clone(voters), []identity.Key{}
		for _, held := range o.Config.Seats {
			if _, present := o.present[held.Key]; !present && !s.Lost(held.Key) {
				hoped, awaited = append(hoped, seat.Voter{Seat: held}), append(awaited, held.Key)
			}
		}
		switch {
		case o.Config.Quorum(hoped) == nil:
			h.Hopeless++
		case len(voters) >= o.Config.Majority():
			h.Awaited = append(h.Awaited, awaited...)
		}
	}
	slices.SortFunc(h.Awaited, identity.Key.Compare)
	h.Awaited = slices.Compact(h.Awaited)
	return h
}
