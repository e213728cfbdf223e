package router

import (
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/locate"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// leafDegree is how many hosts a node that carries no transit links to.
	leafDegree = 4
	// A node with fewer than needyBelow links is let in even where there are enough already.
	needyBelow = 2
	// siblingLinks are sought within a node's own home, on top of its degree, so that its devices can share their line.
	siblingLinks = 16
	maxAttempts  = 4 // at links, at one time

	// Slots, which are separate so that no class of peer can crowd out another.
	maxHostLinks   = 96
	maxMemberLinks = 64
	maxNeedyLinks  = 1024 // to members that have no other way in yet
	maxDoorLinks   = 256  // held by a node that is not a host
	maxHomeLinks   = 3    // to any one other home, where homes are plenty
	maxGuestLinks  = 24
	maxSourceLinks = 4 // to strangers at one address

	// The turns that up to maxTurns addresses have had at those slots are remembered for turnMemory.
	maxTurns   = 4096
	turnMemory = 10 * time.Minute

	// trimAge is how old a spare link must be to be closed. By then it is a parent if it joined two meshes.
	trimAge = 30 * time.Second
	// sampleGap spaces the requests for candidates.
	sampleGap = time.Second
)

// tally counts links by class.
type tally struct {
	hosts    int // up, to hosts of other homes
	siblings int // up or not
	members  int
	guests   int
	attempts int
	followed int
	unknown  int // neighbours that take this node for a stranger
}

func (r *Router) tally() (t tally) {
	for _, p := range r.links {
		if p.link.follow {
			t.followed++
		}
		if p.link.theirs&wire.LinkStranger != 0 {
			t.unknown++
		}
		switch {
		case !p.standing.Admitted:
			t.guests++
		case !p.standing.Host:
			t.members++
		case r.sibling(p):
			t.siblings++
		case !p.link.Up():
			t.attempts++
		default:
			t.hosts++
		}
	}
	return t
}

// sibling reports a host on this node's own line.
func (r *Router) sibling(p *peer) bool {
	if !r.standing.Host {
		return p.standing.Host && slices.Contains(r.self.siblings, p.key)
	}
	return p.standing.Host && p.standing.Home == r.standing.Home
}

// degree is how many hosts this node wants links to.
func (r *Router) degree(t tally) int {
	if !r.standing.Host || 2*t.unknown > t.hosts {
		return min(r.cfg.Degree, leafDegree)
	}
	return r.cfg.Degree
}

// roomFor decides on a request for a link.
func (r *Router) roomFor(p *peer, needy bool) bool {
	t := r.tally()
	switch {
	case r.now < p.expelledUntil && t.hosts >= needyBelow:
		return false
	case !p.standing.Admitted:
		return r.roomForGuest(p, t)
	case !r.standing.Host:
		return len(r.links)-t.guests < maxDoorLinks
	case !p.standing.Host:
		return t.members < maxMemberLinks || needy && t.members < maxNeedyLinks
	case r.sibling(p):
		return t.siblings < 2*siblingLinks
	case needy || r.mayBridge(p):
		return t.hosts+t.attempts < maxHostLinks
	case r.homeLinks(p) >= maxHomeLinks && t.hosts >= r.cfg.Degree/2:
		return false
	case r.nat.Kind() == nat.Open && !r.nat.Public().Addr().IsLoopback() && r.self.amongNATs:
		// Nodes that cannot punch have nobody else to link to.
		return t.hosts+t.attempts < min(4*r.cfg.Degree, maxHostLinks)
	}
	return t.hosts < r.cfg.Degree+r.cfg.Degree/2
}

// mayBridge reports that a host is not known to be under any of this host's roots. A link to it may be
// the only one between two meshes, so it is worth a slot however many there are already.
func (r *Router) mayBridge(p *peer) bool {
	return r.standing.Host && p.standing.Host && r.self.routed && len(r.links) < maxHostLinks+maxMemberLinks &&
		(p.locator == nil || !r.forest.SharesRoot(p.id, p.locator.Label))
}

func (r *Router) homeLinks(p *peer) (n int) {
	for _, q := range r.links {
		if q.standing.Host && q.standing.Home == p.standing.Home {
			n++
		}
	}
	return n
}

// roomForGuest gives a stranger a slot, if need be the oldest of an address that has most. Keys are free but addresses
// are not. So an address that has not lately had a turn gets one at once, and a flood cannot shut a newcomer out.
func (r *Router) roomForGuest(p *peer, t tally) bool {
	held := map[uint64]int{}
	for _, q := range r.links {
		if !q.standing.Admitted {
			held[r.sourceOf(q)]++
		}
	}
	var victim *peer
	for _, q := range r.links { // oldest first
		if !q.standing.Admitted && (victim == nil || held[r.sourceOf(q)] > held[r.sourceOf(victim)]) {
			victim = q
		}
	}
	mine := held[r.sourceOf(p)]
	last, served := r.limits.turns[r.sourceOf(p)]
	switch {
	case mine >= maxSourceLinks:
		return false
	case t.guests < maxGuestLinks:
	case held[r.sourceOf(victim)] > mine+1, mine == 0 && (!served || r.now-last > turnMemory || r.now-victim.link.Since() > trimAge):
		r.unlink(victim)
	default:
		return false
	}
	if len(r.limits.turns) >= maxTurns {
		clear(r.limits.turns)
	}
	r.limits.turns[r.sourceOf(p)] = r.now
	return true
}

// seekLinks works towards the degree, a few siblings and, behind NAT, a few doors.
func (r *Router) seekLinks() {
	t := r.tally()
	if t.hosts+t.siblings+t.members == 0 || r.starved() && t.hosts >= needyBelow {
		return
	}
	degree := r.degree(t)
	// Links that others ask for count too, so a node seeks only part of what it lacks at a time.
	for range min((degree-t.hosts+1)/2, maxAttempts) - t.attempts {
		r.seekHost()
	}
	if t.siblings < min(siblingLinks, len(r.self.siblings)) {
		if p := r.peerFor(r.self.siblings[r.random.IntN(len(r.self.siblings))]); r.candidate(p) {
			r.attempt(p)
		}
	}
	if r.cfg.Punch && r.standing.Admitted && r.nat.Kind() != nat.Open && r.nat.Kind() != nat.Unknown {
		r.seekDoor()
	}
	if t.hosts > degree+degree/8 && r.standing.Host {
		r.trim()
	}
	if t.members > maxMemberLinks && r.standing.Host {
		r.shed()
	}
}

func (r *Router) candidate(p *peer) bool {
	return p != nil && p.link == nil && r.now >= p.linkAfter
}

func (r *Router) attempt(p *peer) {
	r.addLink(p)
	r.pursue(p)
}

func (r *Router) seekHost() {
	const draws = 8
	hosts := r.view.Hosts()
	// A node that is in no tree yet cannot look anyone up, and one that has a single neighbour cannot
	// tell whom it might punch to. Both need an open port to start from.
	starting := r.treesJoined() == 0 && r.tally().hosts == 0 || r.nat.Kind() == nat.Unknown && r.random.IntN(4) > 0
	if starting {
		hosts = nil
	}
	if len(hosts) == 0 {
		r.askSample(wire.SampleHosts)
	}
	for range draws {
		var p *peer
		if len(hosts) > 0 {
			p = r.peerFor(hosts[r.random.IntN(len(hosts))])
		} else if l := r.directory.Sample(locate.Hosts); l != nil && (!starting || l.NAT == nat.Open) {
			p = r.peerFor(l.Key)
		}
		if !r.candidate(p) || r.sibling(p) || len(hosts) > 4*r.cfg.Degree && r.homeLinks(p) > 0 {
			continue
		}
		if p.locator == nil || r.linkable(p.locator) {
			r.attempt(p)
			return
		}
		if p.locator.NAT == nat.Unknown {
			r.lookup(p)
		}
	}
}

// trim closes one link that neither end needs.
func (r *Router) trim() {
	spare := r.randomLink(func(p *peer) bool {
		l := p.link
		return p.standing.Host && !r.sibling(p) && l.theirs&(wire.LinkSurplus|wire.LinkParent) == wire.LinkSurplus &&
			r.now-l.Since() > trimAge && !r.forest.IsParent(&l.neighbour) && !r.isDoor(p)
	})
	if spare != nil {
		r.unlink(spare)
	}
}

// shed closes the link of one member that was let in for want of others, and now has enough.
func (r *Router) shed() {
	if p := r.randomLink(func(p *peer) bool {
		return p.standing.Admitted && !p.standing.Host && p.link.theirs&(wire.LinkSurplus|wire.LinkParent) == wire.LinkSurplus
	}); p != nil {
		r.unlink(p)
	}
}

// countSiblings lists the hosts on this node's line. The roster names a host's. Any other device goes by their address.
func (r *Router) countSiblings() {
	r.self.siblings = nil
	if !r.standing.Host && r.standing.Admitted {
		for l := range r.directory.All(locate.Hosts) {
			if l.Public.IsValid() && r.sameLine(l) && len(r.self.siblings) < siblingLinks {
				r.self.siblings = append(r.self.siblings, l.Key)
			}
		}
		return
	}
	for _, key := range r.view.Hosts() {
		if r.standing.Host && key != r.key && r.view.Standing(key).Home == r.standing.Home {
			r.self.siblings = append(r.self.siblings, key)
		}
	}
}
