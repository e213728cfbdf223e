package seat

// Each epoch begins from one exact state, whose digest it names. A seat that has other records when it hears of the
// epoch has diverged: it serves nothing, and its records are not passed on. So once an epoch has served, a write that
// failed in an earlier one has either taken effect or never will. Conditional writes need that, as a record that came
// to light later could replace one that it was never compared with.
//
// A proposer brings every next seat to that state, so few have diverged: a sleeper, or one that copied a straggling write
// between its install and the decision. But Paxos may have to decide an old value whose state nobody has any more.
// That epoch is void, and the next one starts from the diverged seats' records. model/start.pml checks these rules.

import (
	"slices"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/mesh/identity"
)

// StartsWith reports whether the epoch begins with the records that have this digest.
func (c Config) StartsWith(sum record.Sum) bool { return c.Start != nil && c.Start.Matches(sum) }

// Hashed reports whether the epoch names its records by a digest with a hash, as it may from level.Fourth.
func (c Config) Hashed() bool { return c.named().Hash != record.Sum{}.Hash }

// dropsHash reports whether the next epoch names its records by a checksum alone, although this one has a hash. A lying
// proposer could then start it on seats that hold different records.
func (c Config) dropsHash(next Config) bool { return c.Hashed() && !next.named().Hashed() }

// named is the digest of the records that the epoch begins with or parks, or zero.
func (c Config) named() record.Sum {
	switch {
	case c.Start != nil:
		return *c.Start
	case c.Parked():
		return c.ParkedSum()
	}
	return record.Sum{}
}

// marked is StartsWith for an epoch that release 0.4 or an earlier one decided. Those stored 32 bits of each seat's own digest.
func (c Config) marked(seat int, sum record.Sum) bool {
	return c.Start == nil && seat < len(c.Given) && c.Given[seat] == uint32(sum.Hi) && !c.Sleeper(c.Seats[seat].Key)
}

// Void reports whether the seats' reports show that the epoch can never have served: those that may be in sync are no majority.
// A late seat's word does not count, as it may have served before its disk went back.
func (c Config) Void(reports Reports) bool {
	diverged := 0
	for _, s := range c.Seats {
		if r := reports[s.Key]; r.Epoch == c.Epoch && r.Diverged && !r.Late {
			diverged++
		}
	}
	return len(c.Seats)-diverged < c.Majority()
}

// Uneven reports whether a diverged seat was given the records in its own run. It then has every write that an earlier
// epoch acknowledged, and besides those only writes that the last one could still have taken.
func (c Config) Uneven(key identity.Key, r Report) bool {
	return r.Diverged && !r.Late && !r.Blank && !c.Sleeper(key)
}

// Sound picks the seats of a quorum whose records, merged, are the next epoch's start. None of the quorum is blank.
//
// A diverged seat has either never served in the epoch, or is the one disk that went back. Either way, each write that
// the epoch acknowledged is also on an in-sync seat of the quorum. So if there is none, the epoch has never served, and
// what the diverged seats hold may still take effect.
func (c Config) Sound(quorum []Seat, reports Reports) []Seat {
	pick := func(keep func(Seat, Report) bool) []Seat {
		return slices.DeleteFunc(slices.Clone(quorum), func(s Seat) bool { return !keep(s, reports[s.Key]) })
	}
	inSync := pick(func(_ Seat, r Report) bool { return !r.Diverged })
	if c.whole(inSync, reports) && !c.Void(reports) {
		return inSync
	}
	given := pick(func(s Seat, r Report) bool { return !r.Diverged || c.Uneven(s.Key, r) })
	if c.whole(given, reports) {
		return given
	}
	// All have restarted since they were given the records, and one at most has gone back.
	restarted := pick(func(s Seat, r Report) bool { return !r.Diverged || !c.Sleeper(s.Key) || c.Start == nil })
	// That one may have a write which failed many epochs ago, if it is from before its install. But an install leaves a mark
	// on the disk. If none has that, the proposer has lied, and the voters' records may be on any of them.
	marked := slices.DeleteFunc(slices.Clone(restarted), func(s Seat) bool { return reports[s.Key].Foreign })
	if len(marked) == 0 {
		return restarted
	}
	return marked
}

// whole reports whether these seats, which are in sync or uneven, hold all that earlier epochs acknowledged.
func (c Config) whole(seats []Seat, reports Reports) bool {
	if c.Start != nil {
		return len(seats) > 0
	}
	// Under 0.4, a sleeper counted as in sync without the records, and so could a late seat whose disk had gone back.
	seats = slices.DeleteFunc(slices.Clone(seats), func(s Seat) bool { return c.Sleeper(s.Key) })
	return len(seats) > 1 || len(seats) == 1 && !reports[seats[0].Key].Late
}
