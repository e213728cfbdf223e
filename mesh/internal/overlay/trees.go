package overlay

import (
	"time"

	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/tree"
	"keyroute.example/keyroute/mesh/trust"
	"keyroute.example/keyroute/mesh/wire"
)

// ApplyRoster brings every peer's standing, and the trees, up to date with a new roster.
func (ov *Overlay) ApplyRoster() {
	ov.View = trust.NewView(ov.Config.Trust, ov.Config.Trees)
	ov.Standing = ov.View.Standing(ov.Key)
	for _, p := range ov.Peers {
		was := p.Standing
		p.Standing = ov.View.Standing(p.Key)
		if was.Admitted && !p.Standing.Admitted {
			ov.Guests = append(ov.Guests, p)
		}
		if p.Link != nil && p.Link.Up() {
			ov.classify(p)
		}
	}
	ov.Forest.SetView(ov.View)
	ov.CountSiblings()
	ov.warming.restart(ov.Now)
}

// classify decides whether a neighbour carries transit. Both the roster and the neighbour must say
// so; without a roster, its word is all there is.
func (ov *Overlay) classify(p *peers.Peer) {
	says := p.Link.Theirs&wire.LinkTransit != 0
	if ov.View.Flat() {
		p.Standing.Host = says
	}
	p.Link.Neighbour.Transit, p.Link.Neighbour.Metered = says && p.Standing.Host, p.Metered()
}

// TendTrees chooses roots and parents, and tells the neighbours what has changed.
func (ov *Overlay) TendTrees() {
	if ov.View.Flat() {
		// A node without a roster that has joined a mesh with one is a leaf there.
		t := ov.tally()
		ov.Standing.Host = t.unknown == 0 || 2*t.unknown < t.hosts
	}
	changed := ov.Forest.Tick(ov.Now, ov.carries())
	for t := range ov.Config.Trees {
		if changed.Has(t) {
			ov.Counters.CoordinateChanges++
			ov.Self.Moved, ov.Self.Dirty = ov.Self.Moved|1<<t, true
		}
	}
	// A new root changes the path that every neighbour holds. Telling them a few at a time keeps a
	// home with many laptops from bursting.
	perTick := min(ov.LineShare()*announceShare*peers.TickInterval.Seconds(), maxAnnounceRoom)
	if ov.Now-ov.WokeAt < formingTime {
		perTick = formingRoom
	}
	ov.Limits.Announce = min(ov.Limits.Announce+perTick, perTick)
	first := ov.Random.IntN(len(ov.Links) + 1)
	for i := range ov.Links {
		p := ov.Links[(first+i)%len(ov.Links)]
		p.Link.Unsent |= changed
		if ov.Limits.Announce > 0 {
			ov.Limits.Announce -= float64(ov.announce(p, p.Link.Unsent))
		}
	}
}

// Changed paths take at most announceShare of a home's uplink, and maxAnnounceRoom bytes in a tick.
const (
	announceShare   = 0.015
	maxAnnounceRoom = 3000
	// A node that has just started or woken may be forming the mesh with all the others, and hurries.
	formingTime = 15 * time.Second
	formingRoom = 12000
)

// OnWant answers a neighbour that is in no tree at once, since it cannot route until then. Others wait their turn.
func (ov *Overlay) OnWant(p *peers.Peer, trees wire.Trees) {
	p.Link.Unsent |= trees
	if p.Link.Theirs&wire.LinkRootless != 0 && ov.Now >= p.Link.HurriedUntil {
		p.Link.HurriedUntil = ov.Now + tree.BeatInterval
		ov.announce(p, trees)
	}
}

func (ov *Overlay) carries() bool { return ov.Standing.Host && !ov.Away }

// SetAway stops or resumes offering transit and standing as a root.
func (ov *Overlay) SetAway(away bool) {
	ov.Away = away
	if away {
		ov.Forest.Resign()
	}
	for _, p := range ov.Links {
		if p.Link.Up() {
			ov.Keepalive(p, 0)
		}
	}
	ov.Flush()
}

// announce sends a neighbour this node's paths in some trees, and returns their size.
func (ov *Overlay) announce(p *peers.Peer, trees wire.Trees) (size int) {
	p.Link.Unsent &^= trees
	if !p.Link.Up() || p.Link.Theirs&wire.LinkFollow == 0 || !ov.announces(p) {
		return 0
	}
	for t := range ov.Config.Trees {
		if !trees.Has(t) {
			continue
		}
		if a := ov.Forest.Announcement(t, &p.Link.Neighbour); a != nil && len(a.Hops) < wire.MaxDepth {
			size += ov.Queue(p, wire.FrameAnnounce, a)
		}
	}
	return size
}

// announces reports whether this node offers its paths to a neighbour. Only hosts carry transit.
func (ov *Overlay) announces(p *peers.Peer) bool {
	return ov.carries() && p.Link.Theirs&wire.LinkFollow != 0
}
