package roster

import (
	"maps"
	"math/bits"
	"slices"
)

const (
	// HomeWeightCap is the most that a home weighs, in median homes. Disk is only declared, so
	// without it one home could draw a copy of everything.
	HomeWeightCap = 5
	// Copies is how many homes hold each block.
	Copies = 3
	// negligibleShare is the part of the median home below which a home adds no space and takes none away.
	negligibleShare = 10
)

// Weigh sets each host's Weight.
func Weigh(hosts []Device) {
	offered := map[HomeID]int64{}
	for _, d := range hosts {
		if !d.Retiring {
			offered[d.Home] += d.Capacity
		}
	}
	if len(offered) == 0 {
		return
	}
	limit := HomeWeightCap * slices.Sorted(maps.Values(offered))[(len(offered)-1)/2]
	for i, d := range hosts {
		if !d.Retiring {
			// Integers only: every node must get the same weights on every architecture.
			hosts[i].Weight = d.Capacity
			if total := offered[d.Home]; total > limit {
				hosts[i].Weight = max(1, scale(d.Capacity, limit, total))
			}
		}
	}
}

// scale is n*part/whole for part < whole.
func scale(n, part, whole int64) int64 {
	high, low := bits.Mul64(uint64(n), uint64(part))
	quotient, _ := bits.Div64(high, low, uint64(whole))
	return int64(quotient)
}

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
	if len(homes) <= Copies {
		return homes[0]
	}
	homes = homes[:len(homes)-1]
	var total int64
	for _, weight := range homes {
		total += weight
	}
	// A home holds one copy at most, so the others must hold two, and all but the two largest must hold one.
	first, second := homes[len(homes)-1], homes[len(homes)-2]
	return min(total/Copies, (total-first)/2, total-first-second)
}
