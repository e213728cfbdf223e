package ranking

// Seats go to the ranked hosts in the order of a line, whose front is the replica set. It puts early the laptops that say that
// they stay awake, so that those get the records by day and the night moves nothing. They may lie. So a habit changes
// neither which homes are ranked, nor which judge chains, nor which come first.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// mostOwls is how many homes that stay awake a replica set seeks. More would load their disks with most of the index.
const mostOwls = 13

// lineUp returns the places in Hosts in the order of the line. That begins with one laptop each of enough homes for
// a replica set, whichever is likeliest to stay awake. All other laptops follow, by habit.
func (l *List) lineUp(view roster.View, partition uint16) []uint16 {
	habits := make([]roster.Habit, len(l.Hosts))
	byHabit := make([]uint16, len(l.Hosts))
	for i, key := range l.Hosts {
		habits[i], byHabit[i] = view.Habit(key), uint16(i)
	}
	slices.SortStableFunc(byHabit, func(a, b uint16) int { return cmp.Compare(habits[b], habits[a]) })
	homes := make([]uint16, l.Depth)
	for _, i := range slices.Backward(byHabit) {
		homes[l.Ranks[i]] = i
	}
	if l.Strict {
		l.spread(homes, habits, partition)
	}

	first := min(l.Depth, seat.Founders)
	line := append(make([]uint16, 0, len(l.Hosts)), homes[:first]...)
	sleeps := func(i uint16) bool { return habits[i] == roster.Sleeps }
	wanted := mostOwls - len(slices.DeleteFunc(slices.Clone(line), sleeps))
	owls := slices.DeleteFunc(slices.Clone(homes[first:]), sleeps)
	slices.SortStableFunc(owls, func(a, b uint16) int { return cmp.Compare(habits[b], habits[a]) })
	line = append(line, owls[:min(len(owls), wanted)]...)

	placed := make([]bool, len(l.Hosts))
	for _, i := range line {
		placed[i] = true
	}
	extend := func(from []uint16, length int) {
		for _, i := range from {
			if !placed[i] && len(line) < length {
				line, placed[i] = append(line, i), true
			}
		}
	}
	extend(homes, l.Leading())
	extend(byHabit, len(l.Hosts))
	return line
}

// spread draws lots among a home's equally wakeful laptops, where the one that the ranking names sleeps more than they do.
// Otherwise the one with the lowest key would sit in all those partitions. homes has the place in Hosts of each home's laptop.
func (l *List) spread(homes []uint16, habits []roster.Habit, partition uint16) {
	lot := func(i uint16) []byte {
		sum := sha256.Sum256(binary.BigEndian.AppendUint16(l.Hosts[i][:], partition))
		return sum[:]
	}
	for i := range uint16(len(l.Hosts)) { //nolint:gosec // so are the places in the line
		best := &homes[l.Ranks[i]]
		isNamed := slices.Index(l.Ranks, l.Ranks[i]) == int(*best)
		if i != *best && habits[i] == habits[*best] && !isNamed && bytes.Compare(lot(i), lot(*best)) < 0 {
			*best = i
		}
	}
}

// Line yields the ranked hosts with the ranks of their homes, in the order in which they get seats.
func (l *List) Line() iter.Seq2[identity.Key, int] {
	return func(yield func(identity.Key, int) bool) {
		for _, i := range l.line {
			if !yield(l.Hosts[i], int(l.Ranks[i])) {
				return
			}
		}
	}
}

// Front lists the first n hosts of the line, or as many as there are.
func (l *List) Front(n int) []identity.Key {
	keys := make([]identity.Key, min(n, len(l.line)))
	for place := range keys {
		keys[place] = l.Hosts[l.line[place]]
	}
	return keys
}

func (l *List) scene() seat.Scene { return seat.Scene{Homes: l.Homes, Strict: l.Strict} }

// Leading is how many hosts at the line's front are in distinct homes: enough for the replica set and the restart voters.
func (l *List) Leading() int { return min(l.Depth, max(seat.RestartVoters, l.scene().ReplicaSet())) }

// Ideal is how many of the line's first hosts have the seats when everyone is awake.
func (l *List) Ideal(stocked bool) int { return min(l.Depth, l.scene().Ideal(stocked)) }

// ReplicaSet lists the hosts that keep the partition's records whether or not they sit.
func (l *List) ReplicaSet() []identity.Key { return l.Front(l.scene().ReplicaSet()) }

// RestartVoters lists the seats of a parked epoch. With an odd number, any two quorums share three of them.
func (l *List) RestartVoters() []identity.Key {
	return l.Front((min(l.Depth, seat.RestartVoters) - 1) | 1)
}

// PassedOver counts the homes that have none of the seats, though a laptop among willing is ahead of one of the newcomers.
// The ideal hosts, and one more, pass over nobody: they take their seats back in the order in which they have woken.
// A newcomer has the place of its home's first laptop, if that is willing too.
func (l *List) PassedOver(seats, newcomers, willing []identity.Key) int {
	seated, waiting, passed := map[int]bool{}, map[int]bool{}, map[int]bool{}
	for _, key := range seats {
		seated[l.Rank(key)] = true
	}
	for _, key := range newcomers {
		waiting[l.Rank(key)] = true
	}
	for _, key := range l.Front(min(l.Ideal(true)+1, l.Depth)) {
		delete(waiting, l.Rank(key))
	}
	for key, home := range l.Line() {
		if len(waiting) == 0 {
			break
		}
		if !slices.Contains(willing, key) && !slices.Contains(newcomers, key) {
			continue
		}
		delete(waiting, home)
		if !seated[home] {
			passed[home] = true
		}
	}
	return len(passed)
}
