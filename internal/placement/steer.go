package placement

// A few nights of habit change no volume's holders. But a writer is free to choose among volumes, and picks those whose
// holders are already as a week of that habit would make them. New data is then readable at night, and never moves.

import (
	"cmp"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyroute.example/keyroute/internal/roster"
)

// A writer compares between so many volumes. That bounds how many times its share of the new blocks a laptop gets,
// where it is one of few that claim to stay awake.
const fewestChoices, mostChoices = 4, 24

// forecast has, for each habit, the trade if all laptops with that one or a higher became steady.
type forecast [roster.UpEveryNight + 1]trade

var forecasts, _ = lru.New[roster.Hash, forecast](4)

func forecastOf(view roster.View) forecast {
	f, ok := forecasts.Get(view.Habits())
	if !ok {
		for habit := roster.UpLastNight; habit <= roster.UpEveryNight; habit++ {
			f[habit] = tradeFor(view, shareOf(view, func(host roster.Device) bool { return habitOf(view, host) >= habit }))
		}
		forecasts.Add(view.Habits(), f)
	}
	return f
}

// habitOf overlooks a steady laptop's single night asleep, as a block stays for far longer.
func habitOf(view roster.View, host roster.Device) roster.Habit {
	if host.Steady {
		return roster.UpEveryNight
	}
	return view.Habit(host.Key)
}

// Choices is how many volumes a writer should draw at random for Steer.
func Choices(view roster.View) int {
	f := forecastOf(view)
	gain := max(f[roster.UpLastNight].gain, f[roster.UpEveryNight].gain)
	return fewestChoices + int((mostChoices-fewestChoices)*gain/whole)
}

// Steer sorts volumes by how well they suit a new object, and keeps the order of those that suit it equally.
//
// Where too few stay awake to hold everything, small objects still look for one that does, as they save most reads
// for their bytes. Others get only their share.
func Steer(view roster.View, volumes []uint16, small bool) {
	f := forecastOf(view)
	if f == (forecast{}) {
		return
	}
	flaws := make(map[uint16]int, len(volumes))
	for _, volume := range volumes {
		flaws[volume] = f.flaw(view, volume, small)
	}
	slices.SortStableFunc(volumes, func(a, b uint16) int { return cmp.Compare(flaws[a], flaws[b]) })
}

// flaw is zero for a volume that would keep its holders. Lacking one that stays awake is worse than having two.
// The least flaw is a first spare host that sleeps, as its copy is then no second source at night.
func (f forecast) flaw(view roster.View, volume uint16, small bool) (flaw int) {
	const spareSleeps, crowded, lacking = 1, 3, 9
	hosts := Ranking(view, volume, nil, Copies+1)
	holders := hosts[:min(len(hosts), Copies)]
	if slices.ContainsFunc(holders, isSteady) {
		return 0 // so one night of another holder does not send a backup to further volumes
	}
	for habit := roster.UpLastNight; habit <= roster.UpEveryNight; habit++ {
		awake := 0
		for _, host := range holders {
			if view.Habit(host.Key) >= habit {
				awake++
			}
		}
		switch {
		case awake == 0 && (small || f[habit].gains(volume)):
			flaw += lacking
		case awake > 1 && f[habit].lose.has(volume):
			flaw += crowded
		}
		if f[habit].gain == whole && len(hosts) > Copies && view.Habit(hosts[Copies].Key) < habit {
			flaw += spareSleeps
		}
	}
	return flaw
}
