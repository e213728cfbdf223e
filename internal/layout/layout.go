// Package layout ranks hosts for each volume and each index partition.
//
// It uses capacity-weighted rendezvous hashing: among the roster's places for a volume, and among homes and then their
// laptops for a partition. A ranking is a pure function of the roster, so every node computes the same one.
// Changing that function strands stored data: it is part of the storage format.
package layout

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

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

// MaxWeight bounds one laptop's weight.
const MaxWeight = roster.MaxWeight

// Layout ranks one list of hosts. It is safe for concurrent use, and callers own the slices that it returns.
type Layout struct {
	hosts   []roster.Device
	fixed   bool          // see roster.Places
	active  func() *table // hosts with a weight
	field   func() field
	density func() float64 // of active

	remembered [1024]atomic.Pointer[ranking]
}

// New makes the layout of hosts, in any order, as if they had founded a cooperative. It keeps the slice, and does no
// work until asked.
func New(hosts []roster.Device) *Layout {
	l := &Layout{
		hosts:  hosts,
		active: sync.OnceValue(func() *table { return newTable(hosts) }),
		field:  sync.OnceValue(func() field { return newField(roster.FirstPlaces(hosts).List, hosts) }),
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
		hosts, places := view.Hosts(), view.Places()
		l = New(hosts)
		l.fixed, l.field = places.Fixed, sync.OnceValue(func() field { return newField(places.List, hosts) })
		recent.Add(placement, l)
	}
	return l
}

// Volume is the first n hosts of a volume's ranking, in distinct homes: fewer if there are fewer
// homes. A host without weight has no rank.
func (l *Layout) Volume(v uint16, n int) []roster.Device {
	hosts := make([]roster.Device, 0, min(max(n, 0), len(l.hosts)))
	for _, place := range l.Places(v, n) {
		if len(hosts) >= n {
			break
		}
		if !place.Vacant && !slices.ContainsFunc(hosts, func(host roster.Device) bool { return host.Home == place.Home }) {
			hosts = append(hosts, place.Host)
		}
	}
	return hosts
}

// Partition is like Volume, for a partition of the index.
func (l *Layout) Partition(p uint16, n int) []roster.Device {
	t, salt := l.active(), mix(partitionSubjects+uint64(p))
	homes := best(t.homes, salt, n)
	ranking := make([]roster.Device, len(homes))
	for i, home := range homes {
		ranking[i] = l.hosts[best(t.laptops[home.index], salt, 1)[0].index]
	}
	return ranking
}

// Places lists every place of a volume's first n homes: the first of each, then the second of each, and so on. A home
// whose first place is vacant does not count towards n. Callers do not change the places.
func (l *Layout) Places(v uint16, n int) []*Place {
	if n < rememberedFrom {
		return l.places(v, n)
	}
	slot := &l.remembered[int(v)%len(l.remembered)]
	last := slot.Load()
	if last == nil || last.volume != v || last.homes != n {
		last = &ranking{v, n, l.places(v, n)}
		slot.Store(last)
	}
	return slices.Clone(last.places)
}

// rememberedFrom homes on, a ranking takes tens of microseconds, and the latest are remembered.
const rememberedFrom = 20

type ranking struct {
	volume uint16
	homes  int
	places []*Place
}

func (l *Layout) places(v uint16, n int) []*Place {
	homes, all := l.field().best(mix(volumeSubjects+uint64(v)), n), 0
	for _, places := range homes {
		all += len(places)
	}
	order := make([]*Place, 0, all)
	for turn := 0; len(order) < all; turn++ {
		for _, places := range homes {
			if turn < len(places) {
				order = append(order, places[turn].place)
			}
		}
	}
	return order
}

// Search lists every host and some removed laptops, by how likely each is to have blocks of a volume: the holders, then
// each home's laptops in the order of the homes. Whoever held the volume under an earlier roster is near the front,
// unless much has changed.
func (l *Layout) Search(v uint16, removed ...roster.Device) []roster.Device {
	laptops, f := slices.Concat(l.hosts, removed), l.field()
	if !l.fixed && slices.ContainsFunc(laptops, func(d roster.Device) bool { return d.Weight <= 0 }) {
		weighed := slices.Clone(laptops) // as they were before they left
		for i, d := range weighed {
			weighed[i].Weight = cmp.Or(d.Weight, d.Capacity, 1)
		}
		f = newField(roster.FirstPlaces(weighed).List, nil)
	}
	f.search(mix(volumeSubjects+uint64(v)), laptops)
	holders := l.Volume(v, Copies)
	return append(holders, slices.DeleteFunc(laptops, func(d roster.Device) bool { return slices.Contains(holders, d) })...)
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

func newTable(hosts []roster.Device) *table {
	order := make([]int, 0, len(hosts))
	for i, host := range hosts {
		if host.IsHost() && host.Weight > 0 {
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
		host, weight := hosts[i], min(hosts[i].Weight, MaxWeight)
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
