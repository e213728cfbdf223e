package rostertest

import (
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// SetHabit changes what a host says of its latest nights.
func (s *Source) SetHabit(host identity.Key, habit roster.Habit) {
	s.update(func(v *view) {
		habits := map[identity.Key]roster.Habit{}
		maps.Copy(habits, v.habits)
		habits[host] = habit
		v.habits = habits
		v.habitsHash = roster.HashHabits(v)
	})
}

// SetSteady changes whether a host is steady.
func (s *Source) SetSteady(host identity.Key, steady bool) {
	s.update(func(v *view) {
		devices := slices.Collect(maps.Values(v.devices))
		for i := range devices {
			if devices[i].Key == host {
				devices[i].Steady = steady
			}
		}
		v.setDevices(devices)
	})
}

func (v *view) Habit(host identity.Key) roster.Habit { return v.habits[host] }

func (v *view) Habits() roster.Hash { return v.habitsHash }
