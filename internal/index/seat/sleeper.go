package seat

// When two of three seats are awake and nobody can take the third, an epoch may keep its sleeper without giving it the
// records. The other two have them, and the sleeper still votes. It serves only if it happens to hold the epoch's
// start. Such an epoch begins no generation.
//
// The sleeper's is the last seat. After a word for each seat, Config.Given says for how many epochs it has been kept.

import (
	"slices"

	"keyroute.example/keyroute/mesh/identity"
)

func (c Config) keeps() bool {
	return len(c.Seats) == Fewest && c.Seats[0].Boot != 0 && len(c.Given) > Fewest
}

// Sleeper reports whether the host's seat was kept without the records.
func (c Config) Sleeper(key identity.Key) bool { return c.keeps() && c.Seats[Fewest-1].Key == key }

// missed is how many epochs ago the host's seat was last given the records.
func (c Config) missed(key identity.Key) uint32 {
	if !c.Sleeper(key) {
		return 0
	}
	return c.Given[Fewest]
}

// Third returns the seat that is left, if the epoch has served with three and the given ones are two of those.
func (c Config) Third(two []Seat) (Seat, bool) {
	if len(c.Seats) != Fewest || len(two) != Fewest-1 || c.Seats[0].Boot == 0 {
		return Seat{}, false
	}
	left := slices.DeleteFunc(slices.Clone(c.Seats), func(s Seat) bool { return Config{Seats: two}.Has(s.Key) })
	return left[0], len(left) == 1
}

// Keeping adds to an epoch of two seats the third of the epoch before.
func (c Config) Keeping(old Config) Config {
	third, _ := old.Third(c.Seats)
	c.Seats, c.Given = append(slices.Clone(c.Seats), third), append(make([]uint32, Fewest), old.missed(third.Key)+1)
	return c
}

// mayKeep reports whether the next epoch's sleeper, if it has one, is this epoch's third seat.
func (c Config) mayKeep(next Config) bool {
	if !next.keeps() {
		return true
	}
	two := Config{Epoch: next.Epoch, Generation: c.Generation, Seats: next.Seats[:Fewest-1], Start: next.Start, Objections: next.Objections, Strict: c.Strict}
	two.Shut = next.Shut
	_, left := c.Third(two.Seats)
	return left && two.Keeping(c).Same(next)
}
