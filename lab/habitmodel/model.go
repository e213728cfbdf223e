// Package habitmodel fills the full store of 800 laptops with the product's own placement code, and works out what can
// be read while those with the habit sleep. It has no network and no time, and leaves spare copies and parity out.
package habitmodel

import (
	"math"
	"math/rand/v2"
	"slices"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
)

// homes are those of the workload long-night: how many, their laptops, and each laptop's GB.
var homes = [][3]int{{70, 1, 640}, {85, 2, 500}, {75, 3, 500}, {40, 4, 400}, {20, 5, 500}, {9, 7, 500}, {1, 12, 560}}

const (
	quota = 200e9
	// Each member has a backup. Of the other objects, a sample is placed.
	members, sampled = 5000, 5000
)

// Evidence is what the cooperative knows when the data is read.
type Evidence int

const (
	// None is placement without habits.
	None Evidence = iota
	// FewNights had passed when the data was written.
	FewNights
	// Week has passed, and the data has moved.
	Week
)

// Town is one case.
type Town struct {
	Seed     uint64
	Awake    float64 // the share of laptops with the habit of staying awake
	ByHome   bool    // a home's laptops share their habit
	Evidence Evidence
}

// Result is a night in which all other laptops sleep.
type Result struct {
	Weight                 float64 // the share that stays awake
	Small, Large, Restores float64 // the shares that can be read
	// The rest are for data that is spread over all volumes.
	Moved float64 // copies made since None, for each block
	// A laptop's load is its volumes for each byte of its disk, with 1 for the mean of all.
	AwakeLoad, AwakeDeviation, Fullest float64
}

type model struct {
	random *rand.Rand
	awake  map[identity.Key]bool
	view   roster.View
	lit    [layout.Volumes]bool // a holder is awake
}

// Night works a case out.
func (t Town) Night() (r Result) {
	m := t.build()
	r.Weight = m.weight()
	m.measureVolumes(&r)
	for range sampled {
		r.Small += count(m.lit[m.write(true)]) / sampled
		r.Large += count(m.lit[m.write(false)]) / sampled
	}
	usable := func(identity.Key) placement.Standing { return placement.Usable }
	for range members {
		member := m.key()
		first, _ := placement.Own(m.view, member, 0, 0, usable)
		second, _ := placement.Own(m.view, member, 0, 1, usable)
		r.Restores += count(m.lit[first] && m.lit[second]) / members
	}
	return r
}

func count(yes bool) float64 {
	if yes {
		return 1
	}
	return 0
}

func (t Town) build() *model {
	m := &model{random: rand.New(rand.NewPCG(t.Seed, 0)), awake: map[identity.Key]bool{}}
	var households [][]roster.Device
	for _, group := range homes {
		for range group[0] {
			laptops := make([]roster.Device, group[1])
			for i := range laptops {
				laptops[i] = roster.Device{Key: m.key(), Home: rostertest.Home(len(households)), Capacity: int64(group[2]) * 1e9}
			}
			households = append(households, laptops)
		}
	}
	shuffle(m.random, households)
	hosts := slices.Concat(households...)
	if !t.ByHome {
		shuffle(m.random, hosts)
	}
	for i := range int(math.Round(t.Awake * float64(len(hosts)))) {
		m.awake[hosts[i].Key] = true
		hosts[i].Steady = t.Evidence == Week
	}
	roster.Weigh(hosts)
	source := rostertest.New(hosts...)
	source.SetQuota(quota)
	if t.Evidence != None {
		for host := range m.awake {
			source.SetHabit(host, roster.UpEveryNight)
		}
	}
	m.view = source.Current()
	return m
}

func shuffle[T any](random *rand.Rand, list []T) {
	random.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
}

func (m *model) key() (key identity.Key) {
	for i := range key {
		key[i] = byte(m.random.Uint32())
	}
	return key
}

func (m *model) weight() (share float64) {
	for _, host := range m.view.Hosts() {
		share += count(m.awake[host.Key]) * float64(host.Weight) / float64(layout.Of(m.view).Weight())
	}
	return share
}

// write is the volume that a writer picks by day.
func (m *model) write(small bool) uint16 {
	volumes := make([]uint16, placement.Choices(m.view))
	for i := range volumes {
		volumes[i] = uint16(m.random.IntN(layout.Volumes))
	}
	placement.Steer(m.view, volumes, small)
	return volumes[0]
}

func (m *model) measureVolumes(r *Result) {
	held := map[identity.Key]float64{}
	for v := range uint16(layout.Volumes) {
		for _, host := range placement.Holders(m.view, v, nil) {
			held[host.Key]++
			m.lit[v] = m.lit[v] || m.awake[host.Key]
		}
		r.Moved += float64(len(placement.Displaced(m.view, v))) / layout.Volumes
	}
	mean := layout.Volumes * layout.Copies / float64(layout.Of(m.view).Weight())
	squares := 0.0
	for _, host := range m.view.Hosts() {
		load := held[host.Key] / float64(host.Weight) / mean
		r.Fullest = max(r.Fullest, load)
		if m.awake[host.Key] {
			r.AwakeLoad += load / float64(len(m.awake))
			squares += load * load / float64(len(m.awake))
		}
	}
	r.AwakeDeviation = math.Sqrt(squares - r.AwakeLoad*r.AwakeLoad)
}
