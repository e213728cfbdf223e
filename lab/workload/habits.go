package workload

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// Habits say how a town's laptops sleep. They are guesses, as no trace of home laptops is published:
// homes go to bed around midnight and sleep six to ten hours, and half the laptops also nap by day.
type Habits struct {
	Tireless float64 // share of laptops that never sleep
	Restart  float64 // share of mornings on which a laptop had been shut down
	Unsteady bool    // the hours slept are drawn anew each night
}

// LidChange is one laptop's lid closing or opening.
type LidChange struct {
	Hour    float64 // from midnight before the first day
	Laptop  int
	Open    bool
	Restart bool // it opens with a new process
}

// Draw returns the changes of so many days, by time. homes gives each laptop's home.
func (h Habits) Draw(r *rand.Rand, homes []int, days int) (changes []LidChange) {
	normal := func(mean, deviation float64) float64 { return mean + deviation*r.NormFloat64() }
	between := func(low, high float64) float64 { return low + (high-low)*r.Float64() }
	type habit struct{ bed, hours float64 }
	households := make([]habit, slices.Max(homes)+1)
	tonight := make([][]float64, len(households))
	for i := range households {
		households[i] = habit{normal(24.2, 0.6), between(6, 10)}
		for day := range days {
			tonight[i] = append(tonight[i], normal(24*float64(day), 0.35))
		}
	}
	for _, laptop := range r.Perm(len(homes))[round(h.Tireless*float64(len(homes))):] {
		home := homes[laptop]
		own := habit{normal(households[home].bed, 0.45), households[home].hours}
		if r.IntN(2) == 0 {
			own.hours = between(6, 10)
		}
		awakeFrom := 0.0
		sleep := func(from, to float64, restart bool) {
			if from > awakeFrom {
				changes = append(changes, LidChange{Hour: from, Laptop: laptop}, LidChange{to, laptop, true, restart})
				awakeFrom = to
			}
		}
		for day := range days {
			if nap := 24*float64(day) + between(12, 20); r.IntN(2) == 0 {
				sleep(nap, nap+between(0.2, 1.5), false)
			}
			if h.Unsteady {
				own.hours = between(6, 10)
			}
			bed := normal(own.bed+tonight[home][day], 0.35)
			sleep(bed, normal(bed+own.hours, 0.5), r.Float64() < h.Restart)
		}
	}
	slices.SortStableFunc(changes, func(a, b LidChange) int { return cmp.Compare(a.Hour, b.Hour) })
	return changes
}
