package rostertest

import (
	"maps"
	"slices"
	"time"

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

// SetAway announces a host's absence.
func (s *Source) SetAway(host identity.Key, until time.Time) {
	s.update(func(v *view) {
		away := map[identity.Key]time.Time{}
		maps.Copy(away, v.away)
		away[host] = until
		v.away = away
	})
}

func (v *view) AwayUntil(host identity.Key) time.Time { return v.away[host] }

func (v *view) Habit(host identity.Key) roster.Habit { return v.habits[host] }

func (v *view) Habits() roster.Hash { return v.habitsHash }
