package tree

import (
	"slices"

	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/wire"
)

// A packet's limits. The distance falls at every hop but a detour, so no loop can last.
const (
	MaxDetours = 8
	MaxHops    = 40
	// Far is the distance of a packet that has not set out.
	Far = 255
)

// lastHopCost is the detours charged when a neighbour of the destination has lost it. By the third
// such neighbour, it is asleep.
const lastHopCost = 2

// meteredDetour is how many more hops a way may have to keep off a metered neighbour. It must still bring the packet
// closer.
const meteredDetour = 2

// extraHubs is how many neighbours a label names besides parents. Each is one more last hop.
const extraHubs = 8

// reach is a way to some node. Labels name nodes by their hubs, which another key can be ground to share. So wherever
// the whole ID is known, as it is of a packet's destination, that is what counts.
type reach struct {
	via *Neighbour
	up  []wire.ID // from the neighbour to the node, both included
}

func (r reach) end() wire.ID { return r.up[len(r.up)-1] }

func hubsOf(path []wire.ID) []wire.Hub {
	hubs := make([]wire.Hub, len(path))
	for i, id := range path {
		hubs[i] = id.Hub()
	}
	return hubs
}

// route is a way to a packet's destination: up to a hub, then down so many hubs of a chain.
type route struct {
	reach
	chain    wire.Chain
	down     int
	distance int
}

// Label lists this node's coordinates: its path in each tree, then some other neighbours.
//
// A chain names nodes and not ports, so it states only that these links exist. That stays true, and
// routable, when the tree is rearranged or its root replaced, and chains of different trees can be
// joined wherever they share a node.
func (f *Forest) Label() wire.Label {
	var label wire.Label
	for t := range f.trees {
		label = label.With(hubsOf(f.trees[t].path)...)
	}
	extra := 0
	for _, n := range f.neighbours {
		if extra < extraHubs && n.Transit && !f.IsParent(n) {
			label = label.With(n.ID.Hub())
			extra++
		}
	}
	return label
}

func (f *Forest) reaches() map[wire.Hub][]reach {
	if f.table != nil {
		return f.table
	}
	f.table = make(map[wire.Hub][]reach, 8*len(f.neighbours))
	for _, n := range f.neighbours {
		f.note(n, []wire.ID{n.ID})
		for t := range f.trees {
			o := &n.offers[t]
			for i := 1; o.root != nil && i < len(o.path) && o.path[i] != f.id; i++ {
				f.note(n, o.path[:i+1])
			}
		}
	}
	return f.table
}

// note keeps the shortest way by each neighbour. It is given all of one neighbour's ways before the next's.
func (f *Forest) note(n *Neighbour, up []wire.ID) {
	r := reach{n, up}
	known := f.table[r.end().Hub()]
	for i := len(known) - 1; i >= 0 && known[i].via == n; i-- {
		if known[i].end() == r.end() {
			if len(up) < len(known[i].up) {
				known[i] = r
			}
			return
		}
	}
	f.table[r.end().Hub()] = append(known, r)
}

// Next picks the neighbour to pass a packet to, other than the one it came from, and updates the
// packet's distance, detours and label. It returns nil if the packet can go no further.
func (f *Forest) Next(m *wire.Routed, from *Neighbour) *Neighbour {
	if f.strikeBroken(m) {
		m.Detours += lastHopCost
		if m.Detours > MaxDetours {
			return nil
		}
	}
	best := f.closest(m, from)
	if best.via == nil || best.distance >= int(m.Distance) {
		if m.Detours >= MaxDetours {
			return nil
		}
		m.Detours++
		f.strikePromised(m)
		best = f.closest(m, from)
		if best.via == nil {
			return nil
		}
	}
	m.Distance = uint8(best.distance)
	return best.via
}

// closest finds the usable neighbour with the shortest known way to the destination. Ties go by a
// hash of the flow, which spreads flows and keeps each in order.
func (f *Forest) closest(m *wire.Routed, from *Neighbour) route {
	best := f.closestAmong(m, from, true)
	if best.via != nil && best.via.Metered && best.via.ID != m.Dst {
		other := f.closestAmong(m, from, false)
		near := other.distance < int(m.Distance) && other.distance <= best.distance+meteredDetour
		if other.via != nil && (near || m.Bulky()) { // the metered one would drop bulk data
			return other
		}
	}
	return best
}

func (f *Forest) closestAmong(m *wire.Routed, from *Neighbour, metered bool) (best route) {
	table, flow, avoided := f.reaches(), uint64(m.Src)^uint64(m.Dst)<<1, Avoided(m.Label)
	consider := func(hub wire.Hub, chain wire.Chain, down, rest int) {
		for _, r := range table[hub] {
			if chain == nil && r.end() != m.Dst {
				continue
			}
			n, d := r.via, len(r.up)-1+rest+pathToll(avoided, r.up[:len(r.up)-1])
			if best.via != nil && d > best.distance || n == from || n.Metered && !metered ||
				!n.Transit && !m.Stranger && n.ID != m.Dst || !n.Usable() {
				continue
			}
			if best.via == nil || d < best.distance ||
				budget.Mix(flow^uint64(n.ID)) < budget.Mix(flow^uint64(best.via.ID)) {
				best = route{r, chain, down, d}
			}
		}
	}
	consider(m.Dst.Hub(), nil, 0, 0)
	for chain := range m.Label.Chains() {
		rest := chain.Penalty()
		for i := 0; i < chain.Len() && chain.Penalty() != wire.MaxPenalty; i++ {
			rest += 1 + toll(avoided, chain.Hub(i))
			consider(chain.Hub(i), chain, i, rest)
		}
	}
	return best
}

// strikeBroken cuts each chain that passes through this node, if its next link down does not work.
// It reports whether that was the link to the destination itself.
func (f *Forest) strikeBroken(m *wire.Routed) (lastHop bool) {
	for chain := range m.Label.Chains() {
		for i := range chain.Len() {
			if chain.Hub(i) == f.id.Hub() && chain.Penalty() != wire.MaxPenalty && !f.linksDown(m.Dst, chain, i) {
				chain.Strike(i, chain.Len())
				lastHop = lastHop || i == 0
			}
		}
	}
	return lastHop
}

// linksDown reports whether this node has a working link to the one below a chain's hub i.
func (f *Forest) linksDown(dst wire.ID, chain wire.Chain, i int) bool {
	below := dst.Hub()
	if i > 0 {
		below = chain.Hub(i - 1)
	}
	return slices.ContainsFunc(f.reaches()[below], func(r reach) bool {
		return len(r.up) == 1 && (i > 0 || r.end() == dst) && r.via.Usable()
	})
}

// strikePromised removes the hubs that drew the packet here and that this node cannot reach after
// all, so that they do not draw it back.
func (f *Forest) strikePromised(m *wire.Routed) {
	for t := range f.trees {
		p := &f.trees[t]
		if p.parent != nil && p.parent.Usable() {
			continue
		}
		hubs := hubsOf(p.path)
		for chain := range m.Label.Chains() {
			for i := range chain.Len() {
				if up := slices.Index(hubs, chain.Hub(i)); up >= 0 && chain.Penalty() != wire.MaxPenalty &&
					up+1+chain.Penalty()+i+1 <= int(m.Distance) {
					chain.Strike(i, i+1)
				}
			}
		}
	}
}

// Steer makes a label favour one of its chains, chosen by variant, so that the packet approaches its
// destination from another side.
func Steer(label wire.Label, variant uint64) {
	const penalty = 3
	count := uint64(0)
	for chain := range label.Chains() {
		chain.SetPenalty(penalty)
		count++
	}
	i := uint64(0)
	for chain := range label.Chains() {
		if i == variant%count {
			chain.SetPenalty(0)
		}
		i++
	}
}

// SharesRoot reports whether a node's label leads to any root that this node is under now.
func (f *Forest) SharesRoot(id wire.ID, label wire.Label) bool {
	isRoot := func(hub wire.Hub) bool {
		return slices.ContainsFunc(f.trees, func(p place) bool { return p.root != nil && p.root.id.Hub() == hub })
	}
	for chain := range label.Chains() {
		if chain.Len() > 0 && isRoot(chain.Hub(chain.Len()-1)) {
			return true
		}
	}
	return slices.ContainsFunc(f.trees, func(p place) bool { return p.root != nil && p.root.id == id })
}
