package rostertest

import (
	"cmp"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// SetLockYears sets every member's limit on locks.
func (s *Source) SetLockYears(years int) { s.update(func(v *view) { v.lockYears = years }) }

func (v *view) LockYears(identity.Key) int { return cmp.Or(v.lockYears, roster.DefaultLockYears) }
