package indextest

import (
	"maps"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/mesh/identity"
)

// HintDelay is how long presence takes to notice a closed lid, unless Options say otherwise.
const HintDelay = time.Second

// hints is the presence that all nodes share. It is late by delay.
type hints struct {
	delay time.Duration

	telling sync.Mutex // keeps the calls to watchers in the order of the changes, as presence.View promises

	mu      sync.RWMutex
	asleep  map[identity.Key]bool
	changes int
	applied map[identity.Key]int
	views   []*hintView
}

// hintView is one node's presence.View. Its watchers hear nothing while its lid is closed.
type hintView struct {
	*hints
	self     identity.Key
	watchers []func(identity.Key, bool)
	missed   map[identity.Key]bool // nil while it is awake
}

// view replaces any view that an earlier run of the node had.
func (v *hints) view(self identity.Key) *hintView {
	v.mu.Lock()
	defer v.mu.Unlock()
	view := &hintView{hints: v, self: self}
	v.views = append(slices.DeleteFunc(v.views, func(old *hintView) bool { return old.self == self }), view)
	return view
}

func (v *hints) Asleep(key identity.Key) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.asleep[key]
}

func (v *hintView) Watch(watch func(identity.Key, bool)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.watchers = append(v.watchers, watch)
}

// deafen stops a node's watchers until presence has found it awake again.
func (v *hints) deafen(key identity.Key) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, view := range v.views {
		if view.self == key && view.missed == nil {
			view.missed = map[identity.Key]bool{}
		}
	}
}

func (v *hints) set(key identity.Key, asleep bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.changes++
	change := v.changes
	time.AfterFunc(v.delay, func() {
		v.telling.Lock()
		defer v.telling.Unlock()
		for _, tell := range v.apply(key, asleep, change) {
			tell()
		}
	})
}

// apply returns the calls to make to the watchers.
func (v *hints) apply(key identity.Key, asleep bool, change int) (calls []func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if change < v.applied[key] {
		return nil
	}
	changed := v.asleep[key] != asleep
	v.applied[key], v.asleep[key] = change, asleep
	tell := func(view *hintView, about identity.Key) {
		asleep := v.asleep[about]
		for _, watch := range view.watchers {
			calls = append(calls, func() { watch(about, asleep) })
		}
	}
	for _, view := range v.views {
		switch {
		case view.missed == nil && changed:
			tell(view, key)
		case view.missed != nil && view.self == key && !asleep:
			for about := range maps.Keys(view.missed) {
				tell(view, about)
			}
			view.missed = nil
		case changed:
			view.missed[key] = true
		}
	}
	return calls
}
