package indexsim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/lab/workload"
)

// What does a cooperative's first morning cost? A third of its laptops never sleep, which nobody knows yet.
func TestTownFirstMorning(t *testing.T) {
	const dawn, noon = 28, 36 // hours from the midnight before the first day
	sizes, hour := largeTown, time.Hour/time.Duration(*townSpeed)
	if *townMedium {
		sizes = mediumTown
	}
	townTrials(t, func(t *testing.T, seed uint64) []tally {
		w := newTown(t, seed, sizes, *townParts, 24*hour)
		lids := workload.Habits{Tireless: 0.33, Restart: 0.25}.Draw(rand.New(rand.NewPCG(seed, 0)), w.homes(), 1)
		play := func(from, to float64) {
			var script []lid
			for _, change := range lids {
				if change.Hour > from && change.Hour <= to {
					at := time.Duration((change.Hour - from) * float64(hour))
					script = append(script, lid{at: at, laptop: change.Laptop, open: change.Open, restart: change.Restart})
				}
			}
			before, packets := w.epochs(), w.jam.carried()
			tallies := w.play(script, time.Duration((to-from)*float64(hour)), hour/2, true)
			var seats []int
			for _, bucket := range w.All {
				seats = append(seats, len(w.latest(bucket.Partition()).Seats))
			}
			t.Logf("to %02.0f:00: %.1f changes and %d packets for each partition, %.2f%% refused; then %d to %d seats", to-24,
				float64(w.epochs()-before)/float64(len(w.All)), (w.jam.carried()-packets)/len(w.All),
				refusals(tallies, always), slices.Min(seats), slices.Max(seats))
		}
		w.play(nil, hour, hour/2, true)
		play(21, dawn)
		for from := float64(dawn); from < noon+4; from += 2 {
			play(from, from+2)
		}
		return nil
	})
}

// epochs adds up the numbers of the partitions' latest epochs.
func (w *town) epochs() (sum uint64) {
	for _, bucket := range w.All {
		sum += w.latest(bucket.Partition()).Epoch
	}
	return sum
}
