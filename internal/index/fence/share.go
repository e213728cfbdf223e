package fence

import (
	"slices"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/mesh/identity"
)

// homeWeight divides evenly among any likely number of laptops.
const homeWeight = 720720

// weigh returns twice the weight of the laptops, and the weight of all in the near homes. Each home's is split among its
// laptops. Were any one to speak for its home, half of the homes and most of them need have no laptop in common.
func weigh(panel jury.Panel, keys []identity.Key) (twice, all int) {
	laptops := make([]int, panel.Homes)
	for i := range panel.Hosts {
		laptops[panel.List.Ranks[i]]++
	}
	for i, key := range panel.Hosts {
		weight := homeWeight / laptops[panel.List.Ranks[i]]
		if all += weight; slices.Contains(keys, key) {
			twice += 2 * weight
		}
	}
	return twice, all
}

// Most reports whether the laptops are enough to back a rescue.
func Most(panel jury.Panel, keys []identity.Key) bool {
	twice, all := weigh(panel, keys)
	return twice > all
}

// half reports whether the laptops include one of any that are Most.
func half(panel jury.Panel, keys []identity.Key) bool {
	twice, all := weigh(panel, keys)
	return twice >= all
}

// halfWithoutAny reports whether the laptops are half, and still are without any one that is doubtful.
func halfWithoutAny(panel jury.Panel, keys []identity.Key, doubtful func(identity.Key) bool) bool {
	return half(panel, keys) && !slices.ContainsFunc(keys, func(key identity.Key) bool {
		return doubtful(key) && !half(panel, slices.DeleteFunc(slices.Clone(keys), func(other identity.Key) bool { return other == key }))
	})
}

// Disproved reports whether a rescue that these laptops lack cannot have been backed, even if one of them has lost it.
func Disproved(panel jury.Panel, lacking []identity.Key) bool {
	return halfWithoutAny(panel, lacking, func(identity.Key) bool { return true })
}
