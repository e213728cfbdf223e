package seat

// After a recovery, a generation's number holds, from its high bits to its low ones:
//
//	before  44 bits: the generations that had passed by then
//	whole    1 bit:  see Whole
//	again    2 bits: how many recoveries in a row came while the partition was salvaging
//	stale    1 bit:  see Stale
//	since   16 bits: the generations that have begun since

import (
	"slices"

	"keyroute.example/keyroute/mesh/identity"
)

const (
	staleMark            = 1 << 16
	againUnit, mostAgain = 1 << 17, 3
	wholeMark            = 1 << 19
	// MostRescues is how many recoveries a stamp has room for.
	MostRescues = 255
	// Turnover may use so many up, and notes so many, since two homes can forge those.
	mostGuessed, mostNoted = 128, 223
)

// Salvaging reports whether the partition may lack acknowledged writes that lost seats can yet bring back.
// It then takes such records, and collects nothing. A recovery of the first release left the generation as it was,
// and is known to be recent only while the partition is young.
func (c Config) Salvaging() bool { return c.Rescued() && c.Generation%staleMark < SalvageGenerations }

// Undated reports whether the last recovery was such a one. Nothing in a record of that time says on which side of it it was written.
func (c Config) Undated() bool { return c.Rescued() && c.Generation < RecoveryLeap }

// Recovered returns the epoch that a recovery makes of this one, still without seats.
func (c Config) Recovered() Config {
	next := Config{Partition: c.Partition, Epoch: c.Epoch + RecoveryLeap, Generation: (Passed(c.Generation) + 1) * RecoveryLeap}
	if c.Salvaging() && !c.Undated() { // nothing has been collected since the last, so the generations between do not count
		next.Generation = (c.Generation/RecoveryLeap+1)*RecoveryLeap + min(c.again()+1, mostAgain)*againUnit
	}
	return next
}

// RecoveredAfter is Recovered, numbered above the recoveries that no host which answers knows: their stamps must lie below
// all that follow this one. The roster has noted those up to a number. It has no note of an earlier release's, or of one that
// only lost nodes heard of. But laptops must then have joined or left, so the number is also at least twice that turnover, and
// four more if no host knows any epoch, since disks may have been emptied too.
func (c Config) RecoveredAfter(noted uint64, turnover int) Config {
	next, least := c.Recovered(), min(2*uint64(turnover), mostGuessed) //nolint:gosec // a count
	if c.Epoch == 0 {
		least += 4
	}
	least = max(least, min(noted, mostNoted)+1)
	next.Epoch += (least - min(least, next.Rescues())) * RecoveryLeap
	return next
}

// Outranks reports whether a recovery into the epoch is numbered above those that the roster has noted.
func (c Config) Outranks(noted uint64) bool { return c.Rescues() > min(noted, mostNoted) }

// Behind reports whether the roster has noted a recovery after the epoch. As two homes can forge a note, that alone
// stops no seat which is sure that it has missed none.
func (c Config) Behind(noted uint64) bool { return c.Rescues() < min(noted, mostNoted) }

func (c Config) again() uint64 { return c.Generation % wholeMark / againUnit }

// Passed is how many generations lie before the given one. A recovery counts as one, together with the salvage that it cut short.
func Passed(generation uint64) uint64 { return generation/RecoveryLeap + generation%staleMark }

// Intact reports whether the blocks of a record of that generation cannot have been collected, even if the
// partition never had the record.
func (c Config) Intact(generation uint64) bool {
	return !c.Expired(generation) || c.Salvaging() && !c.Undated() && Passed(generation)+2+c.again() >= c.Generation/RecoveryLeap
}

// Whole reports whether the last recovery started from a copy that had every record which it counts as Outlived.
func (c Config) Whole() bool { return c.Rescued() && c.Generation%RecoveryLeap >= wholeMark }

// AsWhole marks a recovery's epoch as Whole.
func (c Config) AsWhole() Config {
	c.Generation |= wholeMark
	return c
}

// Stale reports whether the partition is salvaging after a recovery that had no seat's copy to start from. It may then lack
// writes of any age.
func (c Config) Stale() bool { return c.Salvaging() && c.Generation&staleMark != 0 }

// AsStale marks a recovery's epoch as Stale.
func (c Config) AsStale() Config {
	c.Generation |= staleMark
	return c
}

// Fresh reports whether no generation has begun since the recovery.
func (c Config) Fresh() bool { return c.Generation%staleMark == 0 }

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
