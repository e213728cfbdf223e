package router

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/tree"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// Keepalives carry heartbeats and hold mappings open, and are nearly all that a node sends at rest. They can be
	// slow: traffic notices a dead next hop by itself, and of a sleeper's many neighbours one is always about to miss it.
	// A host's children pass its heartbeats on, and so get them sooner.
	childKeepalive = 3 * time.Second
	hostKeepalive  = 7 * time.Second
	leafKeepalive  = 9 * time.Second
	// A host with under fewLinks cannot count on that.
	fewLinks = 8
	// aloneAfter is the silence of all peers after which a node takes itself to be cut off.
	aloneAfter = 2 * time.Second
	// linkPatience allows an attempt at a link a lookup, a handshake and a punch.
	linkPatience = 2500 * time.Millisecond
	// linkBackoff is how long a peer that refused or failed is left alone.
	linkBackoff = 30 * time.Second
	// starvedSilence is how long even a node short of CPU waits for a neighbour.
	starvedSilence = 20 * time.Second
	// hostLineMemory outlasts the naps of the hosts that a device shares its line with.
	hostLineMemory = 10 * time.Minute
	// wakeQuiet is how long after waking lost links are put down to this node's own absence.
	wakeQuiet = 5 * time.Second
)

// standingLink is a neighbour, or an attempt to make it one.
type standingLink struct {
	link.State
	neighbour    tree.Neighbour
	deadline     time.Duration  // for coming up
	probed       time.Duration  // while not up
	follow       bool           // this node wants its paths
	theirs       wire.LinkFlags // from its last keepalive
	observed     netip.AddrPort // this node, as it sees it
	unsent       wire.Trees     // changed paths that it has not been told
	unacked      []unacked
	number       uint16
	clients      uint8         // hosts that use it as a door
	invited      bool          // a person has asked for it, so the peer should make room
	asDoor       bool          // this node sought it as one
	weighed      bool          // against the doors in use
	hurriedUntil time.Duration // it has had paths out of turn
	keepUntil    time.Duration
	losses       int
	strikes      int // routes that began here and failed, since one worked
}

// addLink starts an attempt at a standing link.
func (r *Router) addLink(p *peer) {
	l := &standingLink{deadline: r.now + linkPatience + 4*r.lag}
	l.neighbour = tree.Neighbour{Key: p.key, ID: p.id, Usable: l.Usable}
	p.link = l
	r.links = append(r.links, p)
}

// pursue takes the next step towards a link that is not up yet.
func (r *Router) pursue(p *peer) {
	if p.link.Up() {
		return
	}
	addr, sure := r.directEndpoint(p)
	if !p.ready() || !sure {
		r.wantBulk(p)
		r.connect(p)
	} else if r.now-p.link.probed >= tickInterval {
		p.addr, p.link.probed = addr, r.now
		r.keepalive(p, wire.LinkProbe)
	}
}

func (r *Router) dropLink(p *peer) {
	l := p.link
	p.link = nil
	isP := func(q *peer) bool { return q == p }
	r.links, r.self.doors = slices.DeleteFunc(r.links, isP), slices.DeleteFunc(r.self.doors, isP)
	if l.Up() {
		r.forest.Remove(&l.neighbour)
		r.self.sighted, r.self.dirty = true, true
		r.reroute(l)
	}
}

// unlink ends a link and tells the neighbour.
func (r *Router) unlink(p *peer) {
	r.queue(p, wire.FrameUnlink, nil)
	p.linkAfter = r.now + linkPatience
	if p.link != nil {
		r.dropLink(p)
	}
}

func (r *Router) onUnlink(p *peer) {
	p.linkAfter = r.now + linkBackoff
	r.dropLink(p)
}

func (r *Router) tendLinks() {
	for _, p := range slices.Clone(r.links) {
		switch {
		case p.link == nil:
		case p.link.Up():
			r.tendLink(p)
		case r.now > p.link.deadline || !p.heardLately(r.now) && p.locator != nil && !r.linkable(p.locator) && p.opening == nil:
			p.linkAfter = r.now + linkBackoff
			r.dropLink(p)
		default:
			r.pursue(p)
		}
	}
}

func (p *peer) heardLately(now time.Duration) bool { return now < p.holeUntil }

func (r *Router) tendLink(p *peer) {
	switch p.link.Due(r.now) {
	case link.Keepalive:
		r.rekey(p)
		r.keepalive(p, 0)
	case link.Probe:
		r.keepalive(p, wire.LinkProbe)
	case link.Lost:
		if r.starved() && r.now-p.heardDirect < starvedSilence {
			p.link.Reprieve()
			return
		}
		p.holeUntil, p.shunUntil = 0, r.now+shunTime
		r.contacts.lost(p.addr)
		// When every neighbour falls silent at once, it is this node that is cut off.
		if r.now-r.wokeAt > wakeQuiet && (r.now-r.heardAt < aloneAfter || len(r.links) <= leafDegree) {
			r.env.Notify(Event{Kind: LinkLost, Key: p.key})
		}
		r.dropLink(p)
	case link.Rest:
	}
}

func (r *Router) interval(p *peer, t tally) time.Duration {
	switch uses := p.link.theirs&wire.LinkParent != 0; {
	case !p.standing.Host, !r.standing.Host && !uses:
		return leafKeepalive
	case r.standing.Host && (uses || t.hosts < fewLinks):
		return childKeepalive
	}
	return hostKeepalive
}

func (r *Router) keepalive(p *peer, flags wire.LinkFlags) {
	l, t := p.link, r.tally()
	l.Interval = r.interval(p, t)
	// A leaf needs the paths of a few hosts only, however many use it as a door.
	l.follow = p.standing.Host && (r.standing.Host || l.follow || t.followed < leafDegree && (!r.sibling(p) || t.followed == 0))
	for flag, set := range [...]bool{
		wire.LinkFollow:   l.follow,
		wire.LinkNeedy:    t.hosts < needyBelow || l.invited && !l.Up(),
		wire.LinkSurplus:  t.hosts > r.degree(t),
		wire.LinkStranger: !p.standing.Admitted,
		wire.LinkRootless: r.treesJoined() == 0,
		wire.LinkTransit:  r.carries(),
		wire.LinkParent:   r.forest.IsParent(&l.neighbour) || slices.Contains(r.self.doors, p),
	} {
		if set {
			flags |= wire.LinkFlags(flag)
		}
	}
	k := wire.Keepalive{Flags: flags, Clients: r.clients(), Observed: p.addr}
	if r.announces(p) {
		k.Beats = r.forest.Beats()
	} else if r.away {
		k.Beats = r.forest.Farewells()
	}
	l.Stamp(r.now, &k)
	r.queue(p, wire.FrameKeepalive, &k)
	if p.told < r.self.endpointsSeq {
		p.told = r.self.locator.Seq
		r.queue(p, wire.FrameSelf, r.self.locator)
	}
}

// onKeepalive keeps a link up. From a peer without one, it is a request for one.
func (r *Router) onKeepalive(p *peer, a *arrival, k *wire.Keepalive) {
	if p.link == nil {
		if r.now < p.linkAfter && p.linkAfter-r.now <= linkPatience || !r.roomFor(p, k.Flags&wire.LinkNeedy != 0) {
			r.sendSample(p, wire.SampleHosts)
			r.queue(p, wire.FrameUnlink, nil)
			return
		}
		r.addLink(p)
	}
	l := p.link
	l.theirs, l.clients = k.Flags, k.Clients
	r.classify(p)
	cameUp := l.Heard(r.now, k)
	if k.Echo != 0 && p.standing.Admitted && a.kind == link.Direct && !p.addr.Addr().IsLoopback() && time.Duration(k.Held)*time.Millisecond < tickInterval {
		r.line.shedding.sample(l.Excess())
	}
	if l.Usable() {
		p.trustDirect()
	}
	if a.kind == link.LAN && p.standing.Host {
		r.self.hostLineUntil = r.now + hostLineMemory
	}
	if cameUp || l.observed != k.Observed {
		l.observed, r.self.sighted = k.Observed, true
	}
	if cameUp {
		r.forest.Add(&l.neighbour)
		r.self.dirty = true
	}
	if p.standing.Admitted && l.Up() && (cameUp || k.Flags&wire.LinkProbe != 0) {
		r.contacts.linked(a.addr)
	}
	if !l.Up() {
		l.probed = r.now
		r.keepalive(p, wire.LinkProbe)
		return
	}
	if cameUp || k.Flags&wire.LinkProbe != 0 {
		r.keepalive(p, 0)
	}
	if l.follow {
		if missed := r.forest.Heard(r.now, &l.neighbour, k.Beats); missed != 0 {
			r.queue(p, wire.FrameWant, &missed)
		}
	}
}

func (r *Router) onAnnounce(p *peer, a *wire.Announce) {
	if !p.link.Up() || !p.link.follow {
		r.drop(DropUntrustedPath)
		return
	}
	if !r.limits.signatures.Allow(r.now, uint64(p.id), 1+len(a.Hops)) {
		r.drop(DropOverBudget)
		return
	}
	if err := r.forest.Announced(r.now, &p.link.neighbour, a); errors.Is(err, tree.ErrUntrusted) {
		r.drop(DropUntrustedPath)
	} else if err != nil {
		r.drop(DropBadSignature)
	}
}

// randomLink picks a usable neighbour that meets a condition; nil if there is none.
func (r *Router) randomLink(ok func(*peer) bool) (chosen *peer) {
	seen := 0
	for _, p := range r.links {
		if p.link.Usable() && ok(p) {
			if seen++; r.random.IntN(seen) == 0 {
				chosen = p
			}
		}
	}
	return chosen
}

// linkable reports whether a direct path to a node may be had.
func (r *Router) linkable(l *wire.Locator) bool {
	return l.NAT == nat.Open || r.sameLine(l) || r.cfg.Punch && nat.Punchable(r.nat.Kind(), l.NAT)
}
