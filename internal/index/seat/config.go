// Package seat decides who votes for a partition. It holds the rules alone: no I/O, clock or randomness.
//
// An epoch ends by single-decree Paxos among its seats. Phase 1 freezes the epoch against writes. The
// proposer merges the frozen records and copies them to the next seats, and only then, in phase 2,
// proposes those seats. So whoever a Config names already holds every acknowledged write, but for a sleeper.
// Only those that hold exactly the merged records serve.
// The spin programs in model/ check these rules.
package seat

import (
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/mesh/identity"
)

// Boot is a random, nonzero number that a host draws each time it starts.
type Boot uint64

// Seat is one run of one host. A host that restarts has forgotten its reservations, and its disk may be an old one,
// so it is no longer the same seat.
type Seat struct {
	_    struct{} `cbor:",toarray"`
	Key  identity.Key
	Boot Boot // zero in a founding, recovered or parked epoch, which therefore never serves
}

// Config describes one epoch of a partition.
type Config struct {
	_          struct{} `cbor:",toarray"`
	Partition  uint16
	Epoch      uint64
	Seats      []Seat
	Generation uint64
	Age        uint32   // seconds for which the generation had lasted when the epoch began
	Given      []uint32 // see Park and Keeping; up to release 0.4 also see marked
	// Start is the digest of the records that the epoch begins with. It is nil in one that never serves: a founding
	// or parked epoch, or one of release 0.4 or earlier.
	Start      *record.Sum
	Objections Objections
	// Strict says that the epoch keeps the rules of level.Fourth against a lying seat. All later ones do too.
	Strict bool
	Shut   []Shut // only in a strict epoch
}

// Majority is how many seats a read, a write or a change takes. In a strict epoch any two such sets share two seats, so that
// one of those is honest. For an odd number that takes a seat more than just over half.
//
// Three and five seats cannot spare that one: they would stop when a quarter of their homes go at once.
func (c Config) Majority() int {
	if c.Strict && len(c.Seats) > Founders {
		return c.overlapping()
	}
	return len(c.Seats)/2 + 1
}

// overlapping is the fewest seats of which any two sets share two.
func (c Config) overlapping() int { return min((len(c.Seats)+3)/2, len(c.Seats)) }

// Narrow reports whether two majorities may share only one seat, which could then lie to both.
func (c Config) Narrow() bool { return !c.Strict || isNarrow(len(c.Seats)) }

func isNarrow(seats int) bool { return seats <= Fewest || seats == Founders }

// Has reports whether the host holds a seat, in this run or an earlier one.
func (c Config) Has(key identity.Key) bool {
	return slices.ContainsFunc(c.Seats, func(s Seat) bool { return s.Key == key })
}

// RunOf is the run of the host that the epoch names, or zero.
func (c Config) RunOf(key identity.Key) Boot {
	for _, s := range c.Seats {
		if s.Key == key {
			return s.Boot
		}
	}
	return 0
}

// Same reports whether the two are one epoch. A number alone does not say, where a seat has voted twice.
func (c Config) Same(other Config) bool {
	return c.Epoch == other.Epoch && c.Generation == other.Generation && slices.Equal(c.Seats, other.Seats) &&
		slices.Equal(c.Objections, other.Objections) && c.Strict == other.Strict && slices.Equal(c.Shut, other.Shut) &&
		(c.Start == nil) == (other.Start == nil) && (c.Start == nil || *c.Start == *other.Start) &&
		(!c.Parked() || slices.Equal(c.Given, other.Given)) &&
		c.keeps() == other.keeps() && (!c.keeps() || slices.Equal(c.Given[Fewest:], other.Given[Fewest:]))
}

// Keys lists the seats' hosts.
func (c Config) Keys() []identity.Key {
	keys := make([]identity.Key, len(c.Seats))
	for i, s := range c.Seats {
		keys[i] = s.Key
	}
	return keys
}

// Expired reports whether a generation is too old for a new commit. The one before the current is not,
// so a write always has at least one whole generation to finish in.
func (c Config) Expired(generation uint64) bool { return generation < c.Generation-1 }

// Left is how much of the generation's length remains, awake into the epoch.
func (c Config) Left(awake, length time.Duration) time.Duration {
	return length - time.Duration(c.Age)*time.Second - awake
}

// Due reports whether the generation has run its length.
func (c Config) Due(awake, length time.Duration) bool { return c.Left(awake, length) <= 0 }

// Next is the following epoch, still without seats.
func (c Config) Next(awake, length time.Duration) Config {
	next := Config{Partition: c.Partition, Epoch: c.Epoch + 1, Generation: c.Generation, Objections: c.Objections, Strict: c.Strict}
	next.Shut = c.stillShut()
	if c.Due(awake, length) {
		next.Generation++
	} else {
		next.Age = c.Age + uint32(awake/time.Second)
	}
	return next
}

// MayTurnStrict reports whether the epoch could be the first strict one. The records from before that have no endorsement, and
// only a second holder can vouch for those. So it must give them to all its seats.
func (c Config) MayTurnStrict() bool { return !c.Parked() && !c.keeps() }

// Behind estimates how many of another copy's writes one copy lacks. A write that replaces an object leaves a release
// note, which weighs as much as its generation's number, and adds one to the count.
func (c Config) Behind(one, other record.Sum) uint64 {
	note := max(record.Stamp{Counter: c.Generation}.Writes(), 1)
	return max(other.Ahead(one)/note, other.Count-min(one.Count, other.Count))
}

// Voter is a host that took part in a step of a change.
type Voter struct {
	Seat  Seat
	Blank bool // it knows that its disk has lost the epoch
	Heir  bool // the run that the epoch names is in its Lineage
}

// Live reports whether the voter is still the run that the epoch names, and has forgotten nothing.
func (c Config) Live(v Voter) bool {
	return v.Seat.Boot != 0 && slices.Contains(c.Seats, v.Seat) && !v.Blank
}

// Quorum returns the seats to rely on if the voters are enough to end the epoch, else nil. Voters are distinct.
//
// A majority of live seats and heirs is enough, as they have forgotten nothing. Any other may have an old or
// empty disk, and one such disk is tolerated. So once most seats have restarted, the quorum must share two disks
// with every majority (4 of 5, 3 of 3). A disk that is known to be empty is that one disk, and counts only beside a
// majority of others.
func (c Config) Quorum(voters []Voter) []Voter {
	var live, disks []Voter
	blank := false
	for _, v := range voters {
		if !c.Has(v.Seat.Key) || v.Blank && blank {
			continue
		}
		blank = blank || v.Blank
		disks = append(disks, v)
		if c.Live(v) || v.Heir && !v.Blank {
			live = append(live, v)
		}
	}
	switch n := len(c.Seats); {
	case len(live) >= c.Majority():
		return live
	case blank && len(disks)-1 < min(c.Majority(), n-1):
		return nil
	case c.Rescued() && c.Seats[0].Boot == 0 && !c.Parked() && len(disks) < min(n, rescueVotes):
		return nil
	case len(disks) >= c.overlapping():
		return disks
	}
	return nil
}
