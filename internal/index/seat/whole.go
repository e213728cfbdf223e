package seat

import (
	"slices"

	"keyroute.example/keyroute/mesh/identity"
)

// Whole reports whether the last recovery started from the copy of a seat that had every write of the epochs before.
func (c Config) Whole() bool { return c.Rescued() && c.Generation%RecoveryLeap >= wholeMark }

// AsWhole marks a recovery's epoch as Whole.
func (c Config) AsWhole() Config {
	c.Generation |= wholeMark
	return c
}

// Fresh reports whether no generation has begun since the recovery.
func (c Config) Fresh() bool { return c.Generation%wholeMark == 0 }

// GaveAll reports whether the host was given every write of the epochs before this one.
func (c Config) GaveAll(key identity.Key) bool {
	return (!c.Salvaging() || c.Whole()) && !c.Sleeper(key) &&
		slices.ContainsFunc(c.Seats, func(s Seat) bool { return s.Key == key && s.Boot != 0 })
}

// Outlived reports whether a record of that generation is so old that the partition would have it, unless its name has been
// deleted and the tombstone dropped.
func (c Config) Outlived(generation uint64) bool {
	return c.Whole() && Passed(generation)+TombstoneGenerations < c.Generation/RecoveryLeap
}
