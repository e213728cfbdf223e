package router

import (
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/wire"
)

// Drop is a reason for dropping a packet.
type Drop uint8

// The reasons.
const (
	DropMalformed     Drop = iota
	DropForgedSource       // its source address does not match the sender's key
	DropBadHandshake       // an Init or Response fails authentication
	DropBadPacket          // a sealed packet does
	DropBadSignature       // on a path or a locator
	DropUntrustedPath      // a path from or through a node that may not carry transit
	DropDuplicate
	DropNoSession
	DropNoRoute
	DropUnreachable // it waited in vain for a session
	DropOverBudget
	DropNoRoom
	DropTooLarge
	DropCongested // bulk data passed on for others, while the line is full
	Drops
)

func (d Drop) String() string {
	return [Drops]string{
		"malformed", "forged_source", "bad_handshake", "bad_packet", "bad_signature", "untrusted_path",
		"duplicate", "no_session", "no_route", "unreachable", "over_budget", "no_room", "too_large", "congested",
	}[d]
}

func (r *Router) drop(why Drop) { r.counters.Dropped[why]++ }

// Counters only rise.
type Counters struct {
	Dropped           [Drops]uint64
	CoordinateChanges uint64
	Forwarded         uint64 // packets routed for others
	Retried           uint64 // second copies of packets, sent another way
	Expelled          uint64 // neighbours unlinked because routes through them lost packets
	RelayedBytes      uint64
	StrangerBytes     uint64
	Holes             uint64 // made by spraying
	Openers           uint64 // packets sprayed
}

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
	s := Status{Counters: r.counters, Locator: r.self.locator, Routed: r.self.routed, Sessions: len(r.byRemote), Locators: r.directory.Len()}
	for t := range r.cfg.Trees {
		if root, depth, ok := r.forest.Place(t); ok {
			s.Trees = append(s.Trees, Place{t, root, depth})
		}
	}
	return s
}

// Neighbours lists the standing links.
func (r *Router) Neighbours() []Neighbour {
	list := make([]Neighbour, 0, len(r.links))
	for _, p := range r.links {
		if p.link.Up() {
			list = append(list, Neighbour{p.key, p.addr, directKind(p.addr), p.link.RTT(), uint8(p.protocol)})
		}
	}
	return list
}
