package roster

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"math/bits"
	"slices"

	"keyroute.example/keyroute/mesh/identity"
)

const (
	// HomeWeightCap is the most that a home weighs, in median homes. Disk is only declared, so
	// without it one home could draw a copy of everything.
	HomeWeightCap = 5
	// Copies is how many homes hold each block.
	Copies = 3
	// negligibleShare is the part of the median home below which a home adds no space and takes none away.
	negligibleShare = 10
	// Among more than fewHomes, the one that joins changes too little to take space away.
	fewHomes = 16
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
// member could stop a small cooperative's writes with such an offer. Among three, every block needs even that one.
func HomeWeights(hosts []Device) []int64 {
	weights := map[HomeID]int64{}
	for _, d := range hosts {
		if d.Weight > 0 {
			weights[d.Home] += d.Weight
		}
	}
	homes := slices.Sorted(maps.Values(weights))
	if len(homes) <= Copies {
		return homes
	}
	median := homes[(len(homes)-1)/2]
	return slices.DeleteFunc(homes, func(weight int64) bool { return weight < median/negligibleShare })
}

// EnoughHomesWithout reports whether every block would find its homes without one laptop.
func EnoughHomesWithout(hosts []Device, laptop identity.Key) bool {
	homes := map[HomeID]bool{}
	for _, d := range hosts {
		if d.Weight > 0 && d.Key != laptop {
			homes[d.Home] = true
		}
	}
	return len(homes) >= Copies
}

// Stages yields the hosts, and then those of them that made up the cooperative before each home joined, weighed among
// themselves. Of the homes that joined in one round, the largest count as the first.
func Stages(hosts []Device) iter.Seq[[]Device] {
	return func(yield func([]Device) bool) {
		if !yield(hosts) {
			return
		}
		rounds, offers := map[HomeID]int{}, map[HomeID]int64{}
		for _, d := range hosts {
			if d.Weight > 0 {
				rounds[d.Home], offers[d.Home] = d.Seniority, offers[d.Home]+d.Capacity
			}
		}
		homes := slices.SortedFunc(maps.Keys(rounds), func(a, b HomeID) int {
			return cmp.Or(cmp.Compare(rounds[a], rounds[b]), cmp.Compare(offers[b], offers[a]),
				bytes.Compare(a[:], b[:]))
		})
		for n := Copies; n < min(len(homes), fewHomes); n++ {
			if rounds[homes[n]] == 0 { // the founders came together
				continue
			}
			elders := slices.DeleteFunc(slices.Clone(hosts), func(d Device) bool {
				return !slices.Contains(homes[:n], d.Home)
			})
			Weigh(elders)
			if !yield(elders) {
				return
			}
		}
	}
}

// Space is the object bytes that the cooperative takes. A home that joins takes none away, so three homes
// that a smaller one has joined go on as three, with no room to repair one of them in full.
func Space(hosts []Device) (space int64) {
	for stage := range Stages(hosts) {
		space = max(space, RepairableSpace(stage))
	}
	return space
}

// RepairableSpace is the object bytes that hosts have room for, with room left to repair the largest home. No offer by
// one home adds more than an equal home would. Three homes or fewer have nowhere to repair to, so they hold what
// the smallest does.
func RepairableSpace(hosts []Device) int64 {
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
