package moves

import (
	"slices"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

// Halts says why partitions with records cannot go on, where more is needed than that sleepers wake.
type Halts struct {
	// Awaited are the silent laptops whose disks a quorum needs, as the other seats have restarted. It can do without
	// one that is removed or judged gone.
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
		awaited := o.roll.Awaited(voters)
		switch {
		case len(voters)+len(awaited) < o.Config.Majority():
			h.Hopeless++
		case seat.Roll{Config: o.Config, Lost: o.Config.Keys()}.Quorum(voters) != nil:
			h.Awaited = append(h.Awaited, awaited...)
		}
	}
	slices.SortFunc(h.Awaited, identity.Key.Compare)
	h.Awaited = slices.Compact(h.Awaited)
	return h
}
