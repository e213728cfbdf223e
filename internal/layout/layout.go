// Package layout ranks hosts for each volume and each index partition.
//
// It uses capacity-weighted rendezvous hashing: homes first, then a laptop in each. A ranking is a
// pure function of the list of hosts, in integer arithmetic, so every node computes the same one.
// Changing that function strands stored data: it is part of the storage format.
package layout

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyroute.example/keyroute/internal/roster"
)

// Sizes of the layout.
const (
	Volumes = 16384
	Copies  = 3 // holders of a volume
)

// Each kind of ranking draws from its own range of subjects.
const (
	volumeSubjects    = 1 << 32
	partitionSubjects = 2 << 32
)

// MaxWeight bounds one laptop's weight, so that sums over a cooperative cannot overflow.
const MaxWeight = 1 << 48

// Layout ranks one list of hosts. A ranking takes a few microseconds, so none is stored. It is safe
// for concurrent use, and callers own the slices that it returns.
type Layout struct {
	hosts  []roster.Device
	active func() *table // hosts with a weight
	all    func() *table // every host, a retiring one at the weight of its capacity

	density func() float64 // of active
}

// New makes the layout of hosts, in any order. It keeps the slice, and does no work until asked.
func New(hosts []roster.Device) *Layout {
	l := &Layout{
		hosts: hosts,
		active: sync.OnceValue(func() *table {
			return newTable(hosts, func(d roster.Device) int64 { return d.Weight })
		}),
		all: sync.OnceValue(func() *table {
			return newTable(hosts, func(d roster.Device) int64 {
				if d.Weight > 0 {
					return d.Weight
				}
				return max(d.Capacity, 1)
			})
		}),
	}
	l.density = sync.OnceValue(func() float64 { return l.active().density() })
	return l
}

// recent holds a few layouts, as a node works with two rosters while one replaces the other.
var recent, _ = lru.New[roster.Hash, *Layout](4)

// Of is the layout of a view's hosts. It is cheap enough to call for every request.
func Of(view roster.View) *Layout {
	placement := view.Placement()
	l, ok := recent.Get(placement)
	if !ok {
		l = New(view.Hosts())
		recent.Add(placement, l)
	}
	return l
}

// Volume is the first n hosts of a volume's ranking, in distinct homes: fewer if there are fewer
// homes. A host without weight has no rank.
func (l *Layout) Volume(v uint16, n int) []roster.Device { return l.rank(volumeSubjects+uint64(v), n) }

// Partition is like Volume, for a partition of the index.
func (l *Layout) Partition(p uint16, n int) []roster.Device {
	return l.rank(partitionSubjects+uint64(p), n)
}

func (l *Layout) rank(subject uint64, n int) []roster.Device {
	t, salt := l.active(), mix(subject)
	homes := best(t.homes, salt, n)
	ranking := make([]roster.Device, len(homes))
	for i, home := range homes {
		ranking[i] = l.hosts[best(t.laptops[home.index], salt, 1)[0].index]
	}
	return ranking
}

// Laptops lists every ranked laptop of a volume's first n homes. It begins as Volume does, and goes on
// with the second laptop of each home, then the third, and so on.
func (l *Layout) Laptops(v uint16, n int) []roster.Device {
	t, salt := l.active(), mix(volumeSubjects+uint64(v))
	var homes [][]finisher
	all := 0
	for _, home := range best(t.homes, salt, n) {
		homes, all = append(homes, best(t.laptops[home.index], salt, math.MaxInt)), all+len(t.laptops[home.index])
	}
	order := make([]roster.Device, 0, all)
	for turn := 0; len(order) < all; turn++ {
		for _, laptops := range homes {
			if turn < len(laptops) {
				order = append(order, l.hosts[laptops[turn].index])
			}
		}
	}
	return order
}

// Search lists every host, retiring ones included, by how likely it is to have blocks of a volume:
// the holders, then each home's laptops in the order of the homes. Whoever held the volume under an
// earlier roster and is still a host is in it, and near the front unless much has changed.
func (l *Layout) Search(v uint16) []roster.Device {
	holders := l.Volume(v, Copies)
	order := append(make([]roster.Device, 0, len(l.hosts)), holders...)
	t, salt := l.all(), mix(volumeSubjects+uint64(v))
	for _, home := range best(t.homes, salt, math.MaxInt) {
		for _, laptop := range best(t.laptops[home.index], salt, math.MaxInt) {
			if host := l.hosts[laptop.index]; !slices.Contains(holders, host) {
				order = append(order, host)
			}
		}
	}
	return order
}

// Homes is how many homes have a rank.
func (l *Layout) Homes() int { return len(l.active().homes) }

// Weight is the sum of all hosts' weights.
func (l *Layout) Weight() int64 { return l.active().total }

// HomeWeight is the sum of the weights of a home's laptops.
func (l *Layout) HomeWeight(home roster.HomeID) int64 { return l.active().weights[home] }

// table groups hosts by home. Homes are in the order of their IDs and laptops in the order of their
// keys, which breaks ties the same way everywhere.
type table struct {
	homes   []entrant   // index is into laptops
	laptops [][]entrant // index is into Layout.hosts
	weights map[roster.HomeID]int64
	total   int64
}

func newTable(hosts []roster.Device, weigh func(roster.Device) int64) *table {
	order := make([]int, 0, len(hosts))
	for i, host := range hosts {
		if host.IsHost() && weigh(host) > 0 {
			order = append(order, i)
		}
	}
	slices.SortFunc(order, func(a, b int) int {
		if c := bytes.Compare(hosts[a].Home[:], hosts[b].Home[:]); c != 0 {
			return c
		}
		return hosts[a].Key.Compare(hosts[b].Key)
	})
	t := &table{weights: map[roster.HomeID]int64{}}
	for _, i := range order {
		host, weight := hosts[i], min(weigh(hosts[i]), MaxWeight)
		if t.weights[host.Home] == 0 {
			t.homes = append(t.homes, entrant{seed: seedOf(host.Home[:]), index: len(t.homes)})
			t.laptops = append(t.laptops, nil)
		}
		last := len(t.homes) - 1
		t.homes[last].weight += uint64(weight)
		t.laptops[last] = append(t.laptops[last], entrant{seed: seedOf(host.Key[:]), weight: uint64(weight), index: i})
		t.weights[host.Home] += weight
		t.total += weight
	}
	return t
}

// Closest picks the one of devices that a name belongs to, all equally likely. It stays the same when
// other devices come and go. There must be at least one.
func Closest(name []byte, devices []roster.Device) roster.Device {
	salt, winner, top := seedOf(name), 0, uint64(0)
	for i := range devices {
		if draw := mix(binary.BigEndian.Uint64(devices[i].Key[:]) ^ salt); draw > top {
			winner, top = i, draw
		}
	}
	return devices[winner]
}
