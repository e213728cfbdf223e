package rostertest

import (
	"cmp"
	"time"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
)

// SetGeneration changes the length of a generation.
func (s *Source) SetGeneration(length time.Duration) {
	s.update(func(v *view) { v.generation = length })
}

func (v *view) Generation() time.Duration { return cmp.Or(v.generation, roster.DefaultGeneration) }

// SetLevel puts another level in the place of level.Supported.
// Below level 4 no places are recorded.
func (s *Source) SetLevel(l level.Level) {
	s.update(func(v *view) {
		if v.level = l; l < level.Fourth {
			v.recorded, v.upgraded = roster.Places{}, true
			v.place()
		}
	})
}

func (v *view) Level() level.Level { return cmp.Or(v.level, level.Supported) }

// Outgrow has the cooperative come to a level that this program does not support.
func (s *Source) Outgrow() { s.update(func(v *view) { v.ahead = 1 }) }

func (v *view) ComingLevel() level.Level { return level.Supported + v.ahead }
