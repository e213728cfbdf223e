package main

import (
	"math/rand/v2"
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/lab/workload"
	"keyroute.example/keyroute/mesh/identity"
)

// Times are in seconds from the first noon.
const (
	tick = 10
	hour = 3600
	day  = 24 * hour
	// Without news a partition is planned anew every lookGap.
	lookGap = 300
)

// homeSizes repeat through a town, and give about the reference workloads' 2.7 laptops a home.
var homeSizes = []int{1, 2, 3, 4, 2, 3, 5, 1, 2, 3, 4}

// town is a cooperative at one moment.
type town struct {
	options
	roster  *rostertest.Source
	laptops []*laptop
	byKey   map[identity.Key]*laptop
	asleep  int
	now     int
}

type laptop struct {
	key    identity.Key
	home   int
	habit  roster.Habit
	asleep bool
	moved  int // when its lid last did
}

func newTown(o options) *town {
	t := &town{options: o, byKey: map[identity.Key]*laptop{}}
	var devices []roster.Device
	for home := range o.homes {
		size := homeSizes[home%len(homeSizes)]
		for range size {
			n := len(devices)
			l := &laptop{key: identity.FromSeed([32]byte{byte(n), byte(n >> 8)}).Key(), home: home, moved: -day}
			t.laptops = append(t.laptops, l)
			t.byKey[l.key] = l
			devices = append(devices, roster.Device{Key: l.key, Home: rostertest.Home(home), Capacity: 600e9 / int64(size)})
		}
	}
	t.roster = rostertest.New(devices...)
	return t
}

func (t *town) awake() float64 { return 1 - float64(t.asleep)/float64(len(t.laptops)) }

func (t *town) announce(habit roster.Habit, laptops []*laptop) {
	for _, l := range laptops {
		l.habit = habit
		t.roster.SetHabit(l.key, habit)
	}
}

// lids draws the days, and returns the laptops that never sleep in them.
func (t *town) lids() (script []workload.LidChange, owls []*laptop) {
	var homes []int
	for _, l := range t.laptops {
		homes = append(homes, l.home)
	}
	script = workload.Habits{Tireless: t.tireless}.Draw(rand.New(rand.NewPCG(t.seed, 0)), homes, t.days)
	owls = slices.Clone(t.laptops)
	for _, change := range script {
		owls[change.Laptop] = nil
	}
	return script, slices.DeleteFunc(owls, func(l *laptop) bool { return l == nil })
}

// tally is one day from noon to noon, for the mean partition.
type tally struct {
	hours           float64 // without service
	load, refused   float64 // requests follow the share awake
	copies, holders float64
	morning         []float64 // the percentage that serves when 60, 70 and 80% are awake again
}

func play(o options) []tally {
	t := newTown(o)
	script, owls := t.lids()
	var all []*partition
	for number := range o.partitions {
		all = append(all, newPartition(t, uint16(number)))
	}
	lessons := map[int]roster.Habit{20 * hour: roster.UpLastNight, 68 * hour: roster.UpEveryNight}
	if o.known {
		lessons = map[int]roster.Habit{0: roster.UpEveryNight}
	}
	days, share := make([]tally, o.days), 1/float64(len(all))
	for ; t.now < o.days*day; t.now += tick {
		habit, learnt := lessons[t.now]
		if learnt {
			t.announce(habit, owls)
		}
		for ; len(script) > 0 && (script[0].Hour-12)*hour <= float64(t.now); script = script[1:] {
			t.move(script[0])
		}
		d, down := &days[t.now/day], 0.0
		d.holders = 0
		for _, p := range all {
			if learnt {
				p.rank()
			}
			if !p.step() {
				down += share
			}
			d.holders += p.holders * share
			d.copies += p.copied * share
		}
		d.hours += down * tick / hour
		d.load += t.awake()
		d.refused += t.awake() * down
		afterFour := t.now%day > 16*hour
		if afterFour && len(d.morning) < 3 && t.awake() >= 0.6+0.1*float64(len(d.morning)) {
			d.morning = append(d.morning, 100*(1-down))
		}
	}
	return days
}

func (t *town) move(change workload.LidChange) {
	l := t.laptops[change.Laptop]
	l.asleep, l.moved = !change.Open, t.now
	if change.Open {
		t.asleep--
	} else {
		t.asleep++
	}
}
