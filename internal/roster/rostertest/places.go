package rostertest

import (
	"crypto/sha256"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// Settle records the places, as a weekly settlement does.
func (s *Source) Settle() {
	s.update(func(v *view) {
		changes := v.places.Changes(v.recorded, func(host identity.Key) bool { return v.Habit(host) < roster.UpEveryNight })
		v.recorded = v.recorded.Record(changes, &v.places.Steady)
		v.place()
	})
}

// place takes the first hosts that there are for those of the charter.
func (v *view) place() {
	if len(v.recorded.List) == 0 && v.Level() >= level.Fourth && !v.upgraded {
		v.recorded = roster.FirstPlaces(v.hosts)
		v.recorded.Fixed = true
	}
	v.places = v.recorded.Follow(v.hosts, v.removed, func(identity.Key) bool { return false })
	v.placement = sha256.Sum256(codec.Marshal([]any{v.hosts, v.places}))
	v.habitsHash = roster.HashHabits(v)
}

func (v *view) Places() roster.Places { return v.places }
