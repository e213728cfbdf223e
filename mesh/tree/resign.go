package tree

// A root resigns by revealing the last value of its hash chain, which nobody else can do. Every node passes
// that on at once and keeps its place, and the next in line claims the tree without waiting for a silence.

import (
	"slices"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/wire"
)

// lastBeat is the count of the value that resigns.
const lastBeat = ChainLength - 1

// resigned is false for no root.
func (r *root) resigned() bool { return r != nil && r.count == lastBeat }

// Resign gives up the trees that this node is the root of.
func (f *Forest) Resign() {
	for t := range f.trees {
		if p := &f.trees[t]; p.chain != nil {
			farewell := p.beat
			farewell.Count, farewell.Value = lastBeat, p.chain[lastBeat]
			f.leave(t)
			p.farewell = &farewell
		}
	}
}

// Farewells lists the last beat of each tree that this node has resigned, until it is in that tree again.
func (f *Forest) Farewells() (beats []wire.Beat) {
	for t := range f.trees {
		if farewell := f.trees[t].farewell; farewell != nil {
			beats = append(beats, *farewell)
		}
	}
	return beats
}

// AwaitsSuccessor reports whether a tree that this node has resigned has other candidates, and no new root yet.
func (f *Forest) AwaitsSuccessor() bool {
	return slices.ContainsFunc(f.Farewells(), func(b wire.Beat) bool {
		return f.cfg.View.Flat() || slices.ContainsFunc(f.cfg.View.Hosts(), func(key identity.Key) bool {
			bid, ok := f.cfg.View.Bid(key)
			return ok && bid.Tree == b.Tree && key != f.self
		})
	})
}

// spreadResignation announces a root's last beat, whoever it came from.
func (f *Forest) spreadResignation(t int) {
	if p := &f.trees[t]; p.root.resigned() && p.beat.Count != lastBeat {
		p.beat.Count, p.beat.Value = lastBeat, p.root.value
		f.moved(t)
	}
}
