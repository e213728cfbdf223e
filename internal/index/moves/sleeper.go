package moves

// What becomes of the third seat when only two homes are awake. seat/sleeper.go has the rules.

import (
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// napPatience is how long a third seat may be away before an epoch is ended only to name witnesses. It outlasts a restart.
	napPatience = 10 * time.Second
	// longestNight is how lately a new witness must have been heard. One that is gone would hold up the sleeper too.
	longestNight = 16 * time.Hour
)

// third is what the next epoch can do about a seat of three that is away.
type third struct {
	lost      bool // it is not expected back
	kept      bool // it can stay
	witnesses []identity.Key
}

// third judges the seat that the planned ones leave out, unless it has reported.
func (s *Mover) third(old seat.Config, planned []seat.Seat, reports seat.Reports) (t third) {
	left, ok := old.Third(planned)
	if _, present := reports[left.Key]; !ok || present {
		return t
	}
	if t.lost = s.Lost(left.Key); !t.lost && s.Ranking.Admitted(left.Key) {
		t.witnesses = s.witnesses(old)
		t.kept = left.Boot != 0 || len(t.witnesses) > 0
	}
	return t
}

// callsForChange reports whether the two that are awake would, after a change, outlast a reboot.
func (t third) callsForChange(old seat.Config) bool {
	return t.lost || len(t.witnesses) > 0 && len(old.Witnesses()) == 0
}

// witnesses picks laptops in further homes, each in its own. Those that were heard last are the likeliest to be up in the morning.
func (s *Mover) witnesses(old seat.Config) []identity.Key {
	list := s.Ranking.Of(old.Partition)
	hosts := slices.DeleteFunc(slices.Clone(list.Hosts), s.Lost)
	if kept := old.Witnesses(); len(kept) > 0 && !slices.ContainsFunc(kept, func(key identity.Key) bool { return !slices.Contains(hosts, key) }) {
		return kept
	}
	hosts = slices.DeleteFunc(hosts, func(key identity.Key) bool { return time.Since(s.Peers.LastHeard(key)) > longestNight })
	slices.SortStableFunc(hosts, func(a, b identity.Key) int { return s.Peers.LastHeard(b).Compare(s.Peers.LastHeard(a)) })
	chosen := old.Keys()
	for _, key := range hosts {
		if !slices.ContainsFunc(chosen, func(other identity.Key) bool { return list.Rank(other) == list.Rank(key) }) {
			chosen = append(chosen, key)
		}
	}
	chosen = chosen[len(old.Seats):]
	if len(chosen) < seat.MostWitnesses {
		return chosen[:min(len(chosen), 1)]
	}
	return chosen[:seat.MostWitnesses]
}

// keepThird adds the sleeper to an epoch of two seats, unless a new generation can be put off no longer.
func (pr *proposer) keepThird(next seat.Config) seat.Config {
	old, longest := pr.outlook.Config, pr.Generation*overdueGenerations
	t := pr.third(old, next.Seats, pr.reports)
	if !t.kept || old.Due(pr.awake, longest) {
		return next
	}
	same := old.Next(pr.awake, longest)
	same.Seats = next.Seats
	return same.Keeping(old, t.witnesses)
}
