package layout

import (
	"maps"
	"math"
	"slices"
)

// Share is how much of some data a host of this weight must take, for every block to find three homes.
// Among many homes that is three times its share of the weight. Among few it is more, as no home holds two copies.
func (l *Layout) Share(weight int64) float64 { return min(1, float64(weight)*l.density()) }

// density is the share of all blocks for each unit of weight, outside the two heaviest homes. Those cannot
// relieve the rest, as any block may be in both already.
func (t *table) density() float64 {
	weights := slices.Sorted(maps.Values(t.weights))
	if len(weights) <= Copies {
		return 1 / float64(slices.Min(append(weights, MaxWeight)))
	}
	// A ranking is a race. A home holds about the volumes in which it has finished by the time that three usually have.
	held := func(homes []int64, by float64) (sum float64) {
		for _, w := range homes {
			sum -= math.Expm1(-float64(w) * by)
		}
		return sum
	}
	by := Copies / float64(t.total)
	for held(weights, by) < Copies {
		by *= 1.01
	}
	rest := weights[:len(weights)-(Copies-1)]
	restWeight := t.total - weights[len(rest)] - weights[len(rest)+1]
	return held(rest, by) * Copies / held(weights, by) / float64(restWeight)
}
