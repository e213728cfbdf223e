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
	// negligibleShare is the part of the median home below which a home adds no space and takes none away.
	negligibleShare = 10
)

// HomeWeights lists the homes' weights, lightest first. It leaves out homes that offer next to nothing, or one
// member could stop a small cooperative's writes with such an offer.
func HomeWeights(hosts []Device) []int64 {
	weights := map[HomeID]int64{}
	for _, d := range hosts {
		if d.Weight > 0 {
			weights[d.Home] += d.Weight
		}
	}
	homes := slices.Sorted(maps.Values(weights))
	if len(homes) == 0 {
		return nil
	}
	median := homes[(len(homes)-1)/2]
	return slices.DeleteFunc(homes, func(weight int64) bool { return weight < median/negligibleShare })
}

// Space is the object bytes that hosts have room for, with room left to repair the largest home. No offer by
// one home adds more than an equal home would. Three homes or fewer have nowhere to repair to, so they hold what
// the smallest does.
func Space(hosts []Device) int64 {
	homes := HomeWeights(hosts)
	if len(homes) == 0 {
		return 0
	}
	if len(homes) <= copies {
		return homes[0]
	}
	homes = homes[:len(homes)-1]
	var total int64
	for _, weight := range homes {
		total += weight
	}
	// A home holds one copy at most, so the others must hold two, and all but the two largest must hold one.
	first, second := homes[len(homes)-1], homes[len(homes)-2]
	return min(total/copies, (total-first)/2, total-first-second)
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
// laptop that a home has ever had. The largest home counts as the second does, so that a false offer gains little.
func (s *State) peakQuotas() []int64 {
	rounds := s.Round() + 2 // the founding, each settlement, and what is open
	joined, added, peaks := make([]int64, rounds), make([]int64, rounds), make([]int64, rounds+1)
	for _, m := range s.now.members {
		if !m.Expelled {
			joined[m.Round]++
		}
	}
	offered := map[HomeID]int64{}
	for _, d := range s.laptops {
		offered[d.Home] += d.Capacity
	}
	if len(offered) > 0 {
		sizes := slices.Sorted(maps.Values(offered))
		limit := min(homeWeightCap*sizes[(len(sizes)-1)/2], sizes[max(len(sizes)-2, 0)])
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
