package roster

import (
	"maps"
	"slices"

	"keyroute.example/keyroute/mesh/identity"
)

const (
	// fairShares is how many equal shares of the space one member may fill; most use far less than one.
	fairShares = 10
	copies     = 3
)

// Space is the object bytes that hosts have room for. A home holds one copy at most, so however much one
// offers, the others must hold two.
func Space(hosts []Device) (space int64) {
	homes := map[HomeID]int64{}
	for _, d := range hosts {
		if d.Weight > 0 {
			space, homes[d.Home] = space+d.Weight/copies, homes[d.Home]+d.Weight/copies
		}
	}
	if len(homes) < copies {
		return space
	}
	others := space - slices.Max(slices.Collect(maps.Values(homes)))
	return min(space, others+others/(copies-1))
}

func fairQuota(space, members int64) int64 { return space / max(2, members/fairShares) }

// PeakQuota implements View.
func (s *State) PeakQuota(member identity.Key) int64 {
	m, known := s.now.members[member]
	if !known || s.charter.Quota > 0 {
		return s.quota
	}
	return max(s.quota, s.peaks()[m.Round])
}

// peakQuotas is, for each round, the largest quota from then on. The roster keeps no dates, so this errs
// upwards: it counts only the members who were there for the whole of a round and still are, and every
// laptop that a home has ever had.
func (s *State) peakQuotas() []int64 {
	rounds := s.settled.round + 2 // the founding, each settlement, and what is open
	joined, added, peaks := make([]int64, rounds), make([]int64, rounds), make([]int64, rounds+1)
	for _, m := range s.now.members {
		if !m.Expelled {
			joined[m.Round]++
		}
	}
	offered := map[HomeID]int64{}
	for _, d := range s.devices {
		if d.IsHost() {
			offered[d.Home] += d.Capacity
		}
	}
	if len(offered) > 0 {
		limit := homeWeightCap * slices.Sorted(maps.Values(offered))[(len(offered)-1)/2]
		for home, capacity := range offered {
			added[s.now.homes[home].Round] += min(capacity, limit) / copies
		}
	}
	members, space := joined[0], added[0]
	for round := 1; round < rounds; round++ {
		space += added[round]
		peaks[round] = fairQuota(space, members)
		members += joined[round]
	}
	for round := rounds - 1; round >= 0; round-- {
		peaks[round] = max(peaks[round], peaks[round+1])
	}
	return peaks
}
