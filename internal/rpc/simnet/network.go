// Package simnet is a mesh of homes with shaped, lossy lines, for tests. It runs on the virtual clock of
// testing/synctest, so real calls queue and are paced as on real lines, in a fraction of the time.
//
// The exported fields of a Network and of its parts may be used only inside Locked once traffic flows.
package simnet

import (
	"container/heap"
	"math/rand/v2"
	"sync"
	"time"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// Network is a set of homes and devices.
type Network struct {
	Random     *rand.Rand
	Neighbours []*Device // everyone's standing links
	NoLAN      bool      // the devices of a home have no links to each other
	// FirstContact is how long two devices that have not talked for a minute stay on the trees, where
	// bulk data does not flow, before their path opens.
	FirstContact time.Duration
	// Tamper, if set, sees each datagram as it leaves and returns the extra delay of each copy to deliver.
	Tamper func(from, to *Device, payload []byte) []time.Duration

	mu      sync.Mutex
	events  events
	serial  int
	wake    chan struct{}
	done    chan struct{}
	devices map[identity.Key]*Device
	routes  map[pair]route
	talks   map[pair]*talk
}

type pair [2]identity.Key

type route struct {
	kind mesh.PathKind
	via  []*Home
}

// talk is the latest spell of traffic between two devices.
type talk struct{ began, last time.Time }

// holeLife is how long an unused path stays open.
const holeLife = time.Minute

// New starts a network. Call it inside a synctest bubble, and Close it before the bubble ends.
func New(seed uint64) *Network {
	n := &Network{
		Random: rand.New(rand.NewPCG(seed, 2)), // seeded on purpose
		wake:   make(chan struct{}, 1), done: make(chan struct{}),
		devices: map[identity.Key]*Device{}, routes: map[pair]route{}, talks: map[pair]*talk{},
	}
	go n.run()
	return n
}

// Close stops delivering.
func (n *Network) Close() { close(n.done) }

// Locked runs f while no packet moves.
func (n *Network) Locked(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

// Route sets the path between two devices, and the homes whose lines it crosses. It is direct unless set.
func (n *Network) Route(a, b *Device, kind mesh.PathKind, via ...*Home) {
	n.Locked(func() {
		n.routes[pair{a.Key, b.Key}], n.routes[pair{b.Key, a.Key}] = route{kind, via}, route{kind, via}
	})
}

func (n *Network) route(from, to *Device) route {
	if r, ok := n.routes[pair{from.Key, to.Key}]; ok {
		return r
	}
	if from.Home == to.Home {
		return route{kind: mesh.LAN}
	}
	return route{kind: mesh.Direct}
}

// open reports whether the path between two devices carries bulk data yet.
func (n *Network) open(from, to *Device) bool {
	if n.FirstContact == 0 || from.Home == to.Home {
		return true
	}
	t := n.talks[pair{from.Key, to.Key}]
	return t != nil && time.Since(t.last) < holeLife && time.Since(t.began) >= n.FirstContact
}

func (n *Network) talk(from, to *Device) {
	if n.FirstContact == 0 {
		return
	}
	t := n.talks[pair{from.Key, to.Key}]
	if t == nil || time.Since(t.last) >= holeLife {
		t = &talk{began: time.Now()}
		n.talks[pair{from.Key, to.Key}], n.talks[pair{to.Key, from.Key}] = t, t
	}
	t.last = time.Now()
}

// At runs f at a later time, without the lock. Call it inside Locked.
func (n *Network) At(when time.Time, f func()) {
	n.serial++
	heap.Push(&n.events, event{when, n.serial, f})
	select {
	case n.wake <- struct{}{}:
	default:
	}
}

func (n *Network) run() {
	timer := time.NewTimer(time.Hour)
	for {
		n.mu.Lock()
		wait := 24 * time.Hour
		if len(n.events) > 0 {
			wait = time.Until(n.events[0].at)
		}
		if wait <= 0 {
			e := heap.Pop(&n.events).(event)
			n.mu.Unlock()
			e.run()
			continue
		}
		n.mu.Unlock()
		timer.Reset(wait)
		select {
		case <-timer.C:
		case <-n.wake:
		case <-n.done:
			return
		}
	}
}

type event struct {
	at     time.Time
	serial int
	run    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e events) Less(i, j int) bool {
	return e[i].at.Before(e[j].at) || e[i].at.Equal(e[j].at) && e[i].serial < e[j].serial
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
