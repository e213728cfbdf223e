// Package successor makes a successor look like the only index, to the code that runs or uses it. That code is given
// another roster, in which the successor is the cooperative, and another endpoint, which reaches only that successor.
package successor

import (
	"slices"
	"sync/atomic"

	"keyroute.example/keyroute/internal/roster"
)

// view is the roster as a successor sees it.
type view struct {
	roster.View
	id    roster.Hash
	index roster.Successor // zero until the roster has had it
}

// Cooperative is the successor's ID. Seats sign it into their votes, receipts and promises, which therefore mean
// nothing in any other index.
func (v *view) Cooperative() roster.Hash { return v.id }

// FoundingHosts rests on the proposal alone, so no later change of the roster moves a founding epoch.
func (v *view) FoundingHosts() (hosts []roster.Device) {
	for _, f := range v.index.Founders {
		hosts = append(hosts, roster.Device{Key: f.Key, Home: f.Home, Capacity: f.Weight, Weight: f.Weight})
	}
	return hosts
}

// Of is the index that sees the roster so. It is zero for the original.
func Of(seen roster.View) roster.Successor {
	if v, ok := seen.(*view); ok {
		return v.index
	}
	return roster.Successor{}
}

// Succeeded reports whether the index that sees the roster so has a successor in a partition.
func Succeeded(seen roster.View, partition uint16) bool {
	return slices.ContainsFunc(seen.Successors(), func(s roster.Successor) bool {
		return s.Covers(partition) && !s.Dormant && s.Compare(Of(seen)) > 0
	})
}

// Chain lists the indexes of a partition in order, from the original on.
func Chain(view roster.View, partition uint16) []roster.Successor {
	chain := []roster.Successor{{}}
	for _, s := range view.Successors() {
		if s.Covers(partition) {
			chain = append(chain, s)
		}
	}
	return chain
}

type source struct {
	roster.Source
	latest atomic.Pointer[view]
}

// Roster is the roster as one successor sees it. It has no founders until the real one has heard of that successor.
func Roster(real roster.Source, id roster.Hash) roster.Source {
	s := &source{Source: real}
	s.latest.Store(&view{id: id})
	return s
}

func (s *source) Current() roster.View { return s.wrap(s.Source.Current()) }

func (s *source) Watch(f func(roster.View)) {
	s.Source.Watch(func(real roster.View) { f(s.wrap(real)) })
}

func (s *source) wrap(real roster.View) *view {
	last := s.latest.Load()
	if last.View == real {
		return last
	}
	next := &view{View: real, id: last.id, index: last.index}
	if next.index.Number == 0 { // once known it stays so, even if its votes lapse
		next.index, _ = roster.FindSuccessor(real, last.id)
	}
	s.latest.CompareAndSwap(last, next)
	return next
}
