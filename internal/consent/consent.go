// Package consent holds an action of many steps to the plan that a member was shown.
//
// One digest of the whole plan would not do for those. A bucket that is being written never gives the same plan twice,
// and it can change again while the steps are taken. So the node remembers each step that it has shown, and the action
// asks before it takes one.
package consent

import (
	"crypto/rand"
	"errors"
	"hash/maphash"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/codec"
)

const (
	// maxPlans and maxSteps bound what a Shelf keeps besides its latest plan. A step takes 8 bytes.
	maxPlans = 64
	maxSteps = 1 << 20
)

// ErrChanged refuses a plan that is no longer what its action would do.
var ErrChanged = errors.New("nothing was done, as things have changed since you were shown what would happen")

// seed is secret, so no writer can make up a step that passes for another.
var seed = maphash.MakeSeed()

// Step stands for one thing that an action does.
type Step uint64

// StepOf takes all that the member's decision on a step may rest on.
func StepOf(facts ...any) Step { return Step(maphash.Bytes(seed, codec.Marshal(facts))) }

// Steps is those of one plan. It is nil for work that the node does by itself, and shows to nobody.
type Steps struct {
	mu     sync.Mutex
	steps  []Step // sorted, once closed
	closed bool
}

// Show adds a step to a plan that is being made. It does nothing once the plan is closed.
func (s *Steps) Show(step Step) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		s.steps = append(s.steps, step)
	}
}

// Close ends the making of a plan.
func (s *Steps) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	slices.Sort(s.steps)
	s.closed = true
}

// Allows reports whether a step may be taken. A plan that is not closed allows none.
func (s *Steps) Allows(step Step) bool {
	if s == nil {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		return false
	}
	_, shown := slices.BinarySearch(s.steps, step)
	return shown
}

// Shelf keeps the latest plans until they are confirmed. The zero Shelf is empty.
type Shelf struct {
	mu    sync.Mutex
	plans []shelved // the oldest first
}

type shelved struct {
	name    string
	request Step
	*Steps
}

// Put closes the plan for a request, and returns the name by which it is confirmed.
func (s *Shelf) Put(request Step, steps *Steps) (name string) {
	steps.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.plans) > maxPlans || s.steps() > maxSteps {
		s.plans = slices.Delete(s.plans, 0, 1)
	}
	name = rand.Text()
	s.plans = append(s.plans, shelved{name: name, request: request, Steps: steps})
	return name
}

func (s *Shelf) steps() (all int) {
	for _, plan := range s.plans {
		all += len(plan.steps)
	}
	return all
}

// Take returns a plan once. It fails with ErrChanged if the plan was for another request, or is no longer kept.
func (s *Shelf) Take(request Step, name string) (*Steps, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, plan := range s.plans {
		if plan.name == name && plan.request == request {
			s.plans = slices.Delete(s.plans, i, i+1)
			return plan.Steps, nil
		}
	}
	return nil, ErrChanged
}
