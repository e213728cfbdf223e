package indexsim

// These measure how many requests find no quorum while lids close and open. They run with -town.

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/lab/workload"
)

var (
	// Towns give the hours that nights cost. They are off because they take minutes. Run them after a change to parking or
	// seats (journal/index-nights.md). The flags below only shape them.
	townSeeds  = flag.Int("town", 0, "measure nights and bursts in this many towns")
	townParts  = flag.Int("partitions", 64, "with -town, how many partitions each has")
	townDays   = flag.Int("days", 7, "with -town, how many days of habits are measured")
	townDusk   = flag.Duration("dusk", 280*time.Second, "with -town, how long the lids of TestTownMorning and TestTownNewBuckets take to close")
	townMedium = flag.Bool("medium", false, "with -town, TestTownBursts and TestTownBedtime have 60 laptops in 30 homes")
	townSpeed  = flag.Int("speed", 30, "with -town, how much faster than life the days pass")
	townTrials = func(t *testing.T, trial func(t *testing.T, seed uint64) []tally) (all []tally) {
		if *townSeeds == 0 {
			t.Skip("takes minutes; run with -town N")
		}
		for seed := range uint64(*townSeeds) {
			synctest.Test(t, func(t *testing.T) { all = append(all, trial(t, seed)...) })
		}
		return all
	}
)

func always(tally) bool { return true }

// Nine lids in ten close in 280 s, and the first to bed rise first, until 80% are awake.
func TestTownMorning(t *testing.T) {
	all := townTrials(t, func(t *testing.T, seed uint64) []tally {
		w := newTown(t, seed, largeTown, *townParts, 0)
		script := closing(rand.New(rand.NewPCG(seed, 0)), len(w.Hosts), 0.9, *townDusk)
		risers := slices.Clone(script[:len(script)*78/100])
		for i, closed := range risers {
			at := *townDusk + 30*time.Second + 80*time.Second*time.Duration(i)/time.Duration(len(risers))
			script = append(script, lid{at: at, laptop: closed.laptop, open: true})
		}
		return w.play(script, *townDusk+200*time.Second, 10*time.Second, true)
	})
	t.Logf("no quorum: %.2f%% over the run, %.2f%% with 80%% awake again",
		refusals(all, always), refusals(all, func(s tally) bool { return s.at >= *townDusk+110*time.Second }))
}

// The figure is the share of partitions that refuse half a minute after the burst.
func TestTownBursts(t *testing.T) {
	sizes := largeTown
	if *townMedium {
		sizes = mediumTown
	}
	for name, script := range map[string]func(*town, *rand.Rand) []lid{
		"15% of homes in 10 s": func(w *town, random *rand.Rand) (script []lid) {
			for _, closed := range closing(random, len(sizes), 0.15, 10*time.Second) {
				for laptop, home := range w.homes() {
					if home == closed.laptop {
						script = append(script, lid{at: closed.at, laptop: laptop})
					}
				}
			}
			return script
		},
		"30% at once":  func(w *town, random *rand.Rand) []lid { return closing(random, len(w.Hosts), 0.3, 0) },
		"70% in 180 s": func(w *town, random *rand.Rand) []lid { return closing(random, len(w.Hosts), 0.7, 3*time.Minute) },
		"70% in 60 s":  func(w *town, random *rand.Rand) []lid { return closing(random, len(w.Hosts), 0.7, time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			all := townTrials(t, func(t *testing.T, seed uint64) []tally {
				w := newTown(t, seed, sizes, *townParts, 0)
				w.play(nil, 30*time.Second, 10*time.Second, true)
				time.Sleep(20 * time.Second) // for the standbys
				lids := script(w, rand.New(rand.NewPCG(seed, 0)))
				end := lids[len(lids)-1].at + 30*time.Second
				return w.play(lids, end, end, false)
			})
			t.Logf("%.2f%% of %d partitions stopped", refusals(all, always), *townSeeds**townParts)
		})
	}
}

// Two lids in three close within a minute, on slow disks. The figure is the share of requests refused from the first lid on.
func TestTownBedtime(t *testing.T) {
	sizes := largeTown
	if *townMedium {
		sizes = mediumTown
	}
	for name, known := range map[string]bool{"habits known": true, "first night": false} {
		t.Run(name, func(t *testing.T) {
			var moves float64
			all := townTrials(t, func(t *testing.T, seed uint64) []tally {
				w := newTown(t, seed, sizes, *townParts, 0)
				for _, h := range w.Hosts {
					h.SetCommit(slowCommit)
				}
				lids := closing(rand.New(rand.NewPCG(seed, 0)), len(w.Hosts), 2.0/3, time.Minute)
				if known {
					w.announceOwls(lids)
				}
				w.play(nil, time.Minute, 20*time.Second, true)
				moves -= w.Count("seat_moves_total")
				defer func() { moves += w.Count("seat_moves_total") }()
				return w.play(lids, 3*time.Minute, 10*time.Second, true)
			})
			t.Logf("no quorum: %.2f%%; %.1f seats moved in each partition",
				refusals(all, always), moves/float64(*townSeeds**townParts))
		})
	}
}

// Most partitions of a small cooperative are empty, and a new bucket may fall in any of them. The figure is the share
// that refuse a first write.
func TestTownNewBuckets(t *testing.T) {
	for name, sizes := range map[string][]int{"large": largeTown, "medium": mediumTown, "small": smallTown} {
		t.Run(name, func(t *testing.T) {
			all := townTrials(t, func(t *testing.T, seed uint64) []tally {
				w := newTown(t, seed, sizes, *townParts, 0)
				lids := closing(rand.New(rand.NewPCG(seed, 0)), len(w.Hosts), 0.7, *townDusk)
				return w.play(lids, *townDusk+10*time.Second, *townDusk+10*time.Second, true)
			})
			t.Logf("%.2f%% of %d empty partitions refuse", refusals(all, always), *townSeeds**townParts)
		})
	}
}

// Two days go by unmeasured, in which the seats settle.
func TestTownWeek(t *testing.T) {
	const unmeasured = 2
	for _, c := range []struct {
		name   string
		sizes  []int
		habits workload.Habits
	}{
		{"large/tireless", largeTown, workload.Habits{Tireless: 0.05, Restart: 0.25}},
		{"large/steady", largeTown, workload.Habits{Restart: 0.25}},
		{"large/fickle", largeTown, workload.Habits{Restart: 0.25, Unsteady: true}},
		{"small/tireless", smallTown, workload.Habits{Tireless: 0.05, Restart: 0.25}},
		{"small/steady", smallTown, workload.Habits{Restart: 0.25}},
		{"small/fickle", smallTown, workload.Habits{Restart: 0.25, Unsteady: true}},
	} {
		t.Run(c.name, func(t *testing.T) {
			hour := time.Hour / time.Duration(*townSpeed)
			all := townTrials(t, func(t *testing.T, seed uint64) []tally {
				w := newTown(t, seed, c.sizes, *townParts, 24*hour)
				w.trace = *trace
				var script []lid
				for _, change := range c.habits.Draw(rand.New(rand.NewPCG(seed, 0)), w.homes(), unmeasured+*townDays) {
					at := time.Duration((change.Hour - 12) * float64(hour)) // the run begins at noon
					script = append(script, lid{at: at, laptop: change.Laptop, open: change.Open, restart: change.Restart})
				}
				w.announceOwls(script)
				return w.play(script, time.Duration(unmeasured+*townDays)*24*hour, hour/4, true)[unmeasured*24*4:]
			})
			t.Log(describeWeek(all, hour))
		})
	}
}

// describeWeek weighs each moment by the share awake, as members sleep too. An hour of the day is lost if the
// index refuses half a point more than three copies on laptops picked at random would.
func describeWeek(all []tally, hour time.Duration) string {
	var load, refused, unreadable [24]float64
	for _, s := range all {
		h := (12 + s.at/hour) % 24
		load[h] += s.awake
		refused[h] += s.awake * float64(s.refused) / float64(s.asked)
		unreadable[h] += s.awake * math.Pow(1-s.awake, 3)
	}
	var lost []string
	var sum [3]float64
	for h := range load {
		if excess := 100 * (refused[h] - unreadable[h]) / cmp.Or(load[h], 1); excess > 0.5 {
			lost = append(lost, fmt.Sprintf("%02d:00 +%.1f", h, excess))
		}
		sum = [3]float64{sum[0] + load[h], sum[1] + refused[h], sum[2] + unreadable[h]}
	}
	morning := refusals(all, func(s tally) bool {
		h := (12 + s.at/hour) % 24
		return h > 4 && h < 12 && s.awake >= 0.75 && s.awake <= 0.85
	})
	return fmt.Sprintf("no quorum: %.1f%% of all (data %.1f%%), %.1f%% with 80%% awake; %d hours lost %v",
		100*sum[1]/sum[0], 100*sum[2]/sum[0], morning, len(lost), lost)
}
