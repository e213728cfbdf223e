package watch

import (
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/index/outlook"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

// concerns knows which hosts each held partition's plan depends on, so that news of one host costs a
// look at few partitions, and mostly at none. A network partition brings news of hundreds. The zero
// value is ready.
type concerns struct {
	mu      sync.Mutex
	of      map[uint16]*concern
	touched []uint16
}

type concern struct {
	seats   []identity.Key
	others  []identity.Key
	anyone  bool // the plan is being made, or lacks seats
	touched bool
}

// open precedes an assessment, so that news which comes during it is not lost.
func (cs *concerns) open(p uint16) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.of == nil {
		cs.of = map[uint16]*concern{}
	}
	if cs.of[p] == nil {
		cs.of[p] = &concern{}
	}
	cs.of[p].anyone = true
}

// settle follows it. While a plan keeps all of a full set of seats, only they matter, and those that the
// ranking would rather see there.
func (cs *concerns) settle(p uint16, o outlook.Outlook) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := cs.of[p]
	c.seats, c.others = o.Config.Keys(), seat.Config{Seats: o.Planned}.Keys()
	c.anyone = len(o.Planned) < o.Planner.Reserve(o.Planned)
	size := o.Planner.Size()
	for i, candidate := range o.Planner.Candidates {
		if i < size || candidate.Benched && len(o.Planned) < size {
			c.others = append(c.others, candidate.Key)
		}
	}
}

// narrow leaves only the seats, for a partition whose change is called for already and can wait.
func (cs *concerns) narrow(p uint16) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.of[p].others, cs.of[p].anyone = nil, false
}

// touch notes news of a host, and reports whether any partition needs a look that did not before.
func (cs *concerns) touch(key identity.Key) (look bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for p, c := range cs.of {
		if !c.touched && (c.anyone || slices.Contains(c.seats, key) || slices.Contains(c.others, key)) {
			c.touched, look, cs.touched = true, true, append(cs.touched, p)
		}
	}
	return look
}

// take returns the partitions that have been touched.
func (cs *concerns) take() (touched []uint16) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	touched, cs.touched = cs.touched, nil
	for _, p := range touched {
		if c := cs.of[p]; c != nil {
			c.touched = false
		}
	}
	return touched
}

// forget drops a partition that is no longer held.
func (cs *concerns) forget(p uint16) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	delete(cs.of, p)
}

// seated reports whether the host has a seat in a partition held here.
func (cs *concerns) seated(key identity.Key) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, c := range cs.of {
		if slices.Contains(c.seats, key) {
			return true
		}
	}
	return false
}
