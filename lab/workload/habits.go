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

// habit is when someone goes to bed, and for how long.
type habit struct{ bed, hours float64 }

type sleeper struct {
	laptop, home int
	habit
}

// town is the habits that were drawn.
type town struct {
	Habits
	homes    int
	sleepers []sleeper
}

func normal(r *rand.Rand, mean, deviation float64) float64 { return mean + deviation*r.NormFloat64() }
func between(r *rand.Rand, low, high float64) float64      { return low + (high-low)*r.Float64() }

// Draw returns the changes of so many days, by time. homes gives each laptop's home.
func (h Habits) Draw(r *rand.Rand, homes []int, days int) []LidChange {
	_, changes := h.draw(r, homes, days)
	return changes
}

func (h Habits) draw(r *rand.Rand, homes []int, days int) (t town, changes []LidChange) {
	t = town{Habits: h, homes: slices.Max(homes) + 1}
	households := make([]habit, t.homes)
	evenings := make([][]float64, t.homes)
	for i := range households {
		households[i] = habit{normal(r, 24.2, 0.6), between(r, 6, 10)}
		evenings[i] = drawEvenings(r, days)
	}
	for _, laptop := range r.Perm(len(homes))[round(h.Tireless*float64(len(homes))):] {
		home := homes[laptop]
		s := sleeper{laptop, home, habit{normal(r, households[home].bed, 0.45), households[home].hours}}
		if r.IntN(2) == 0 {
			s.hours = between(r, 6, 10)
		}
		t.sleepers = append(t.sleepers, s)
		changes = append(changes, h.live(r, s, evenings[home])...)
	}
	return t, byHour(changes)
}

// again draws other days for the same habits.
func (t town) again(r *rand.Rand, days int) (changes []LidChange) {
	evenings := make([][]float64, t.homes)
	for i := range evenings {
		evenings[i] = drawEvenings(r, days)
	}
	for _, s := range t.sleepers {
		changes = append(changes, t.live(r, s, evenings[s.home])...)
	}
	return byHour(changes)
}

// drawEvenings returns the hour at which each of a household's days begins, as some run later than others.
func drawEvenings(r *rand.Rand, days int) (hours []float64) {
	for day := range days {
		hours = append(hours, normal(r, 24*float64(day), 0.35))
	}
	return hours
}

// live draws one laptop's naps and nights.
func (h Habits) live(r *rand.Rand, s sleeper, evenings []float64) (changes []LidChange) {
	awakeFrom := 0.0
	sleep := func(from, to float64, restart bool) {
		if from > awakeFrom {
			changes = append(changes, LidChange{Hour: from, Laptop: s.laptop}, LidChange{to, s.laptop, true, restart})
			awakeFrom = to
		}
	}
	for day, evening := range evenings {
		nap := 24*float64(day) + between(r, 12, 20)
		if r.IntN(2) == 0 {
			sleep(nap, nap+between(r, 0.2, 1.5), false)
		}
		if h.Unsteady {
			s.hours = between(r, 6, 10)
		}
		bed := normal(r, s.bed+evening, 0.35)
		sleep(bed, normal(r, bed+s.hours, 0.5), r.Float64() < h.Restart)
	}
	return changes
}

func byHour(changes []LidChange) []LidChange {
	slices.SortStableFunc(changes, func(a, b LidChange) int { return cmp.Compare(a.Hour, b.Hour) })
	return changes
}
