package router

import (
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/wire"
)

// Status is a snapshot of a router.
type Status struct {
	Counters
	Locator  *wire.Locator
	Routed   bool // it has a neighbour and a place in a tree, and has settled there
	Sessions int
	Locators int
	Trees    []Place
}

// Place is a node's place in one tree.
type Place struct {
	Tree  int
	Root  identity.Key
	Depth int
}

// Neighbour is a standing link that is up.
type Neighbour struct {
	Key      identity.Key
	Endpoint netip.AddrPort
	Kind     link.Kind
	RTT      time.Duration
	Protocol uint8
}

// Status reports on the router.
func (r *Router) Status() Status {
	s := Status{
		Counters: r.table.Counters, Locator: r.table.Self.Locator, Routed: r.table.Self.Routed,
		Sessions: r.courier.Sessions(), Locators: r.table.Directory.Len(),
	}
	for t := range r.table.Config.Trees {
		if root, depth, ok := r.overlay.Forest.Place(t); ok {
			s.Trees = append(s.Trees, Place{t, root, depth})
		}
	}
	return s
}

// Neighbours lists the standing links.
func (r *Router) Neighbours() []Neighbour {
	list := make([]Neighbour, 0, len(r.table.Links))
	for _, p := range r.table.Links {
		if p.Link.Up() {
			list = append(list, Neighbour{p.Key, p.Addr, peers.DirectKind(p.Addr), p.Link.RTT(), uint8(p.Protocol)})
		}
	}
	return list
}
