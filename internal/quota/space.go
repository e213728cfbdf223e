package quota

import (
	"math"
	"slices"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
)

// writableShare is the part of the cooperative's space that writes may fill. The rest covers uneven placement,
// and the third copies of blocks whose other two holders still had room.
const writableShare = 0.85

// Room is about how many bytes of objects, live and kept, some hosts take before they refuse uploads.
func Room(hosts []roster.Device) int64 { return int64(writableShare * spaceOf(hosts)) }

func spaceOf(hosts []roster.Device) (space float64) {
	for stage := range roster.Stages(hosts) {
		space = max(space, repairable(stage))
	}
	return space
}

// writable is the bytes on a host's disk at which writes must stop, for the largest home to be repaired.
func writable(hosts []roster.Device, self roster.Device) float64 {
	if self.Weight == 0 {
		return 0
	}
	space := spaceOf(hosts)
	homes, weights, offers := roster.HomeWeights(hosts), map[roster.HomeID]int64{}, map[roster.HomeID]int64{}
	for _, host := range hosts {
		if host.Weight > 0 {
			weights[host.Home], offers[host.Home] = weights[host.Home]+host.Weight, offers[host.Home]+host.Capacity
		}
	}
	due := space * expectedShare(homes, weights[self.Home])
	if space > repairable(hosts) {
		due = min(due*relief(space, homes, weights, offers), space)
	}
	return writableShare * min(due*float64(self.Weight)/float64(weights[self.Home]), float64(self.Capacity))
}

// repairable is the bytes of objects that some hosts can take, and still repair their largest home.
func repairable(hosts []roster.Device) float64 {
	homes, space := roster.HomeWeights(hosts), float64(roster.RepairableSpace(hosts))
	if len(homes) > layout.Copies {
		// Rankings give a light home more than its weight's share, so it is the first to fill up in a repair.
		space = min(space, float64(homes[0])/expectedShare(homes[:len(homes)-1], homes[0]))
	}
	return space
}

// relief is how many times their shares of a space the other homes must take, as some have no room for theirs.
func relief(space float64, homes []int64, weights, offers map[roster.HomeID]int64) float64 {
	shares := map[roster.HomeID]float64{}
	for home, weight := range weights {
		shares[home] = expectedShare(homes, weight)
	}
	for factor := 1.0; ; factor *= 1.01 {
		var held float64
		for home, share := range shares {
			held += min(factor*share, 1, float64(offers[home])/space)
		}
		if held >= layout.Copies || factor > float64(len(weights)) {
			return factor
		}
	}
}

// writableBefore is writable as it was before some homes were lost. A loss can raise the limit, as when four homes
// become three, and writes must not get to that room before repair has.
func writableBefore(view roster.View, self roster.Device, lost []roster.Device) float64 {
	hosts := slices.Clone(view.Hosts())
	for _, host := range lost {
		if !slices.ContainsFunc(view.Hosts(), func(d roster.Device) bool { return d.Home == host.Home }) {
			host.Retiring = false
			hosts = append(hosts, host)
		}
	}
	roster.Weigh(hosts)
	return writable(hosts, hosts[slices.IndexFunc(hosts, func(host roster.Device) bool {
		return host.Key == self.Key
	})])
}

// expectedShare is the part of all blocks that rankings give to a home of some weight. layout.Share errs upwards
// for heavy homes. Here that would let the two heaviest go on taking writes after the others had stopped.
func expectedShare(homes []int64, weight int64) float64 {
	if len(homes) <= layout.Copies {
		return 1
	}
	// A ranking is a race. A home holds about the volumes in which it has finished by the time that three usually have.
	finished := func(by float64, weights ...int64) (sum float64) {
		for _, w := range weights {
			sum -= math.Expm1(-float64(w) * by)
		}
		return sum
	}
	var total float64
	for _, w := range homes {
		total += float64(w)
	}
	by := layout.Copies / total
	for finished(by, homes...) < layout.Copies {
		by *= 1.01
	}
	return finished(by, weight)
}
