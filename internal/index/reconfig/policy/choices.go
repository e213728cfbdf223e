package policy

import (
	"maps"
	"math/rand/v2"
	"slices"

	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

// maxLag is how many writes a host may lack when the epoch is frozen. Writes wait while it copies them.
const maxLag = copies.FewWrites

// FarBehind reports whether a copy seems to lack over maxLag of another's writes.
func FarBehind(c seat.Config, one, other record.Sum) bool { return c.Behind(one, other) > maxLag }

// Excused leaves departing seats out of the first attempt to change an empty partition, if the other seats are enough. A
// laptop whose lid is closing has hundreds of empty seats and only seconds. Every change would wait for it.
func (Usual) Excused(s Situation, leavers []identity.Key) []identity.Key {
	old := s.Config
	if s.Retrying || s.Sum.Count > 0 || old.Parked() {
		return nil
	}
	staying := slices.DeleteFunc(s.Present.Voters(old), func(v seat.Voter) bool { return !slices.Contains(s.Planned, v.Seat) })
	if len(staying) < seat.Fewest || old.Quorum(staying) == nil {
		return nil
	}
	return slices.DeleteFunc(leavers, func(key identity.Key) bool { return !old.Has(key) || seat.Config{Seats: s.Planned}.Has(key) })
}

// Suspects picks at random, as nobody can tell who lies. But nobody may be lying, and voters refuse a choice that leaves out
// many good hosts. So half of the attempts do only without the hosts that have failed.
func (Usual) Suspects(s Situation, failed []identity.Key) []identity.Key {
	suspects := s.Config.Keys()
	rand.Shuffle(len(suspects), func(i, j int) { suspects[i], suspects[j] = suspects[j], suspects[i] })
	if rand.N(2) == 0 {
		return failed
	}
	return suspects
}

// Seats follows the planner.
func (Usual) Seats(s Situation) []seat.Seat { return s.Planner.Plan(s.Reports) }

// Defers keeps proposers from competing. Parking lasts the night, so it also waits until the late hosts are known to be away.
func (Usual) Defers(s Situation, planned []seat.Seat) error {
	switch {
	case !s.Stalled && (s.Preceded() || s.leavesVoid()), s.engaged():
		return ErrDeferred
	case s.Hurried && s.Parks(planned):
		return ErrUnheard
	}
	return nil
}

// ToFreeze leaves the lagging seats out if the others are a quorum.
func (Usual) ToFreeze(s Situation, lagging []identity.Key) []identity.Key {
	old := s.Config
	lags := func(key identity.Key) bool { return slices.Contains(lagging, key) }
	if old.Quorum(slices.DeleteFunc(s.Reports.Voters(old), func(v seat.Voter) bool { return lags(v.Seat.Key) })) == nil {
		return old.Keys()
	}
	return slices.DeleteFunc(old.Keys(), lags)
}

// Preceded reports whether a seat with a better claim has said that it is changing the epoch. The best claim is that of
// the seat that has frozen it. Writes wait for its change, and would wait for a whole new one if it were outbid.
func (s Situation) Preceded() bool {
	if s.Impatient {
		return false
	}
	if bidder, ok := s.Reports.Bidder(s.Config); ok && s.Reports[bidder].Busy {
		return bidder != s.Self
	}
	reports := maps.Clone(s.Reports)
	if _, asked := reports[s.Self]; !asked {
		reports[s.Self] = s.Present[s.Self]
	}
	return slices.ContainsFunc(s.Ahead(reports), func(k identity.Key) bool { return reports[k].Busy && !s.awaitsCopy(reports[k]) })
}

// awaitsCopy reports whether a seat's change may be waiting for a long copy, although the epoch has stopped serving. That is
// so if the seat is far behind, or has not heard that this one is frozen.
func (s Situation) awaitsCopy(other seat.Report) bool {
	unaware := s.Frozen() && other.Promised == seat.Ballot{}
	return !s.Config.Parked() && !s.Serves() && (unaware || FarBehind(s.Config, other.Sum, s.Sum))
}

// leavesVoid reports whether this seat is an in-sync one of a void epoch, whose change falls to the others. See outlook.Observer.Ahead.
func (s Situation) leavesVoid() bool {
	old := s.Config
	return !s.Diverged && old.Void(s.Reports) && slices.ContainsFunc(old.Keys(), func(key identity.Key) bool {
		return old.Uneven(key, s.Reports[key]) && !s.Reports[key].Leaving
	})
}

// engaged reports whether too few seats would promise just now. To ask anyway would begin the others' leases at different
// times, after which many proposers could go on sharing the seats out between them.
func (s Situation) engaged() bool {
	engaged := func(v seat.Voter) bool { return s.Reports[v.Seat.Key].Engaged }
	return s.Config.Quorum(slices.DeleteFunc(s.Reports.Voters(s.Config), engaged)) == nil
}
