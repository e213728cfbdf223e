package tree

import (
	"slices"

	"keyroute.example/keyroute/mesh/wire"
)

// A node that links to everyone would be everyone's best parent in every tree, and so lie on every
// route. Nobody moves to a path through a node that is already on maxShared of its other paths.
const maxShared = 2

// avoidCost is added to a route through a hub that the sender wants avoided. It is a cost and no ban,
// because there may be no other route.
const avoidCost = 8

// overused reports whether a path in tree t would lean on one node too much.
func (f *Forest) overused(t int, path []wire.ID) bool {
	return slices.ContainsFunc(path, func(id wire.ID) bool {
		shared := 0
		for other := range f.trees {
			if other != t && slices.Contains(f.trees[other].path, id) {
				shared++
			}
		}
		return shared >= maxShared
	})
}

// Avoiding returns the label with a list of hubs to keep off, if that fits. The list is a chain with
// the greatest penalty, so it travels with the packet and binds every hop.
func Avoiding(label wire.Label, hubs []wire.Hub) wire.Label {
	longer := label.With(hubs...)
	if len(longer) > len(label) {
		wire.Chain(longer[len(label):]).SetPenalty(wire.MaxPenalty)
	}
	return longer
}

// Avoided is the label's list of hubs to keep off, or nil.
func Avoided(label wire.Label) wire.Chain {
	for chain := range label.Chains() {
		if chain.Penalty() == wire.MaxPenalty {
			return chain
		}
	}
	return nil
}

// toll is what it costs to pass through a hub.
func toll(avoided wire.Chain, hub wire.Hub) int {
	for i := 0; avoided != nil && i < avoided.Len(); i++ {
		if avoided.Hub(i) == hub {
			return avoidCost
		}
	}
	return 0
}

// pathToll is what it costs to pass through some nodes.
func pathToll(avoided wire.Chain, path []wire.ID) (cost int) {
	for _, id := range path {
		cost = max(cost, toll(avoided, id.Hub()))
	}
	return cost
}

// Foresee lists the nodes that a packet sent now would cross, unless one of them knows a shorter way.
func (f *Forest) Foresee(m *wire.Routed) []wire.Hub {
	best := f.closest(m, nil)
	hubs := hubsOf(slices.DeleteFunc(slices.Clone(best.up), func(id wire.ID) bool { return id == m.Dst }))
	for i := best.down - 1; i >= 0; i-- {
		hubs = append(hubs, best.chain.Hub(i))
	}
	return hubs
}
