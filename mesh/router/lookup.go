package router

import (
	"time"

	"keyroute.example/keyroute/mesh/locate"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// A question goes up lookupTrees trees at once, so that no lookup depends on one.
	lookupTrees = 2
	lookupGap   = 450 * time.Millisecond
	// cacheLife is how long a node below a root answers with a locator that has passed through it.
	cacheLife = 6 * time.Minute
	// lookupCost is about what an answer weighs.
	lookupCost = 500
	sampleSize = 3
	// warmBatch hosts are looked up in each tick, and passes over the roster come ever more seldom.
	warmBatch   = 9
	warmPass    = 4 * time.Second
	maxWarmPass = 15 * time.Minute
)

// Resolve asks for a Located event, unless it can return the locator at once.
func (r *Router) Resolve(now time.Duration, id wire.ID) *wire.Locator {
	r.begin(now)
	if l := r.locatorOf(id); l != nil {
		return l
	}
	r.ask(id, 0)
	r.flush()
	return nil
}

func (r *Router) locatorOf(id wire.ID) *wire.Locator {
	if id == r.id {
		return r.self.locator
	}
	if p := r.byID[id]; p != nil && p.locator != nil {
		return p.locator
	}
	l, _ := r.directory.Get(id)
	return l
}

// lookup asks for a newer locator of a peer.
func (r *Router) lookup(p *peer) {
	if r.now < p.lookupAfter {
		return
	}
	p.lookupAfter = r.now + max(lookupGap<<min(p.lookups/2, maxBackoff-1), lookupGap+r.limits.leeway)
	if p.locator != nil && !r.maySeek(p) {
		p.lookups = max(p.lookups, 1)
		return
	}
	p.lookups++
	var after uint64
	if p.locator != nil {
		after = p.locator.Seq
	}
	if r.limits.seeks.Left(r.clock()) < seekReserve && p.locator != nil {
		r.askTrees(p.id, after, 1)
	} else {
		r.ask(p.id, after)
	}
}

func (r *Router) ask(id wire.ID, after uint64) { r.askTrees(id, after, lookupTrees) }

func (r *Router) askTrees(id wire.ID, after uint64, trees int) {
	first := r.random.IntN(r.cfg.Trees)
	for i := 0; i < r.cfg.Trees && trees > 0; i++ {
		t := (first + i) % r.cfg.Trees
		if parent := r.parent(t); parent != nil {
			r.queue(parent, wire.FrameLookup, &wire.Lookup{Target: id, After: after, Tree: uint8(t)})
			trees--
		}
	}
}

// parent is the neighbour above this node in a tree, if it answers.
func (r *Router) parent(t int) *peer {
	if n := r.forest.Parent(t); n != nil && n.Usable() {
		return r.byID[n.ID]
	}
	return nil
}

func (r *Router) onLookup(from *peer, m *wire.Lookup) {
	if !from.standing.Admitted {
		m.Origin = r.originOf(from)
	}
	if !r.standing.Host || m.Origin != 0 && !r.spend(uint64(m.Origin), lookupCost) {
		return
	}
	parent := r.parent(int(m.Tree))
	l, stored := r.directory.Get(m.Target)
	if m.Target == r.id {
		l, stored = r.self.locator, r.now
	}
	if l != nil && l.Seq > m.After && (parent == nil || r.now-stored < cacheLife && (m.Target == r.id || r.forest.SharesRoot(m.Target, l.Label))) {
		r.queue(from, wire.FrameFound, l)
		// An asker whose locator has failed needs the newest, and a root may have a newer one still.
		if m.After == 0 || parent == nil || r.now-stored < lazyPublish {
			return
		}
		m.After = l.Seq
	}
	if r.waiting.Add(r.now, m.Target, from.id); parent != nil && m.Hops < wire.MaxDepth {
		m.Hops++
		r.queue(parent, wire.FrameLookup, m)
	}
}

// onSelf takes a locator from its owner, whose session vouches for it.
func (r *Router) onSelf(p *peer, l *wire.Locator) {
	r.peerMoved(p, l)
	p.locator = l
	r.self.dirty = r.self.dirty || p.link != nil
}

func (r *Router) onFound(from *peer, l *wire.Locator) {
	if from.standing.Admitted && r.store(from, l) {
		r.env.Notify(Event{Kind: Located, Key: l.Key})
		// A node that was turned away is told of others, and they may be its only way in.
		if l.NAT == nat.Open && r.dialable(l.Public) && r.tally().hosts < min(needyBelow, r.cfg.Degree) {
			r.AddContacts(false, l.Public)
		}
	}
}

// store verifies and keeps a locator, and hands it to all who wait for it. It reports whether the
// locator is the newest known.
func (r *Router) store(from *peer, l *wire.Locator) bool {
	id := wire.IDOf(l.Key)
	held, _ := r.directory.Get(id)
	switch {
	case held != nil && held.Seq > l.Seq || id == r.id && l.Seq < r.self.floor:
		return false
	case held != nil && held.Seq == l.Seq:
		l = held
	case !r.limits.signatures.Allow(r.now, uint64(from.id), 1):
		r.drop(DropOverBudget)
		return false
	case !r.cfg.Verify(l.Key, wire.PurposeLocator, l.Signed(), l.Sig):
		r.drop(DropBadSignature)
		r.limits.signatures.Charge(r.now, uint64(from.id), penalty)
		return false
	}
	if id == r.id {
		r.self.floor, r.self.published = l.Seq+2, nil
		r.refreshSelf()
		return false
	}
	r.directory.Put(r.now, id, l, locate.ShelfOf(l, r.view.Standing(l.Key)))
	for _, asker := range r.waiting.Take(id) {
		if p := r.byID[asker]; p != nil && p.link != nil {
			r.queue(p, wire.FrameFound, l)
		}
	}
	if p := r.byID[id]; p != nil && p.key == l.Key && (p.locator == nil || l.Seq > p.locator.Seq) {
		r.relocate(p, l)
	}
	return true
}

func (r *Router) relocate(p *peer, l *wire.Locator) {
	if p.locator != nil && p.locator.Public != l.Public && p.link == nil && p.addr != l.Public {
		p.holeUntil, p.shunUntil, p.punch.failedUntil = 0, 0, 0
	}
	if p.locator == nil {
		p.lookups = 0 // it has not been tried yet
	}
	r.onSelf(p, l)
	p.routedAt = 0
	if p.link != nil && !p.link.Up() && !r.linkable(l) && !p.heardLately(r.now) && len(p.held) == 0 {
		r.endOpening(p) // it was only a candidate for a link
	} else if p.opening != nil {
		p.opening.tries = min(p.opening.tries, 1)
		r.sendInit(p)
	}
	if p.ready() && p.unanswered != 0 {
		r.resend(p)
	}
}

func (r *Router) onPublish(from *peer, m *wire.Publish) {
	if !r.standing.Host {
		return
	}
	// A stranger pays for every copy that goes up.
	if !from.standing.Admitted || m.Origin == 0 && !r.view.Standing(m.Locator.Key).Admitted {
		m.Origin = r.originOf(from)
	}
	if m.Origin != 0 && !r.spend(uint64(m.Origin), lookupCost*max(len(r.upward(m.Trees)), 1)) {
		return
	}
	if r.store(from, &m.Locator) && m.Hops < wire.MaxDepth {
		m.Hops++
		r.sendUp(*m)
	}
}

type branch struct {
	parent *peer
	trees  wire.Trees
}

// upward groups some trees by this node's parent in them.
func (r *Router) upward(trees wire.Trees) (branches []branch) {
next:
	for t := range r.cfg.Trees {
		parent := r.parent(t)
		if !trees.Has(t) || parent == nil {
			continue
		}
		for i := range branches {
			if branches[i].parent == parent {
				branches[i].trees |= 1 << t
				continue next
			}
		}
		branches = append(branches, branch{parent, 1 << t})
	}
	return branches
}

// sendUp passes a publication towards the roots, and reports whether there was a way.
func (r *Router) sendUp(m wire.Publish) bool {
	branches := r.upward(m.Trees)
	for _, b := range branches {
		m.Trees = b.trees
		r.queue(b.parent, wire.FramePublish, &m)
	}
	return len(branches) > 0
}

func (r *Router) askSample(of wire.Sample) {
	if of == wire.SampleHosts {
		if r.now < r.self.nextSample {
			return
		}
		r.self.nextSample = r.now + min(sampleGap/2+(r.now-r.wokeAt)/16, time.Minute)
	}
	// Locators gather towards the roots, so a parent knows more than another neighbour.
	p := r.parent(r.random.IntN(r.cfg.Trees))
	if p == nil {
		p = r.randomLink(func(p *peer) bool { return p.standing.Admitted })
	}
	if p != nil {
		r.queue(p, wire.FrameSample, &of)
	}
}

func (r *Router) sendSample(to *peer, of wire.Sample) {
	for i := range sampleSize {
		// The first has an open port if any has, since a newcomer can reach no other.
		suits := func(p *peer) bool {
			return p != to && p.standing.Host && p.locator != nil && (i > 0 || p.locator.NAT == nat.Open)
		}
		var l *wire.Locator
		if of == wire.SampleDoors {
			l = r.directory.Sample(locate.Doors)
		} else if p := r.randomLink(suits); p != nil {
			l = p.locator
		}
		if l != nil {
			r.queue(to, wire.FrameFound, l)
		}
	}
}

// warming is a walk through the roster that fetches hosts' locators before they are needed.
type warming struct {
	next    int
	resume  time.Duration
	between time.Duration
}

func (w *warming) restart(now time.Duration) {
	w.between, w.resume = 0, min(w.resume, now+warmPass)
}

func (r *Router) warm() {
	w, hosts := &r.warming, r.view.Hosts()
	if !r.cfg.Punch || !r.standing.Admitted || r.starved() || r.limits.doubts.Left(r.clock()) < doubtBurst/2 || r.now < w.resume || r.treesJoined() == 0 {
		return
	}
	for asked := 0; asked < warmBatch && w.next < len(hosts); w.next++ {
		id := wire.IDOf(hosts[(w.next+int(r.id>>48))%len(hosts)])
		if l := r.locatorOf(id); l == nil {
			r.askTrees(id, 0, 1)
			asked++
		} else if id != r.id && l.NAT != nat.Open && (l.NAT == nat.Unknown || len(l.Doors) == 0 || l.Traits&wire.TraitTesting != 0) {
			r.askTrees(id, l.Seq, 1)
			asked++
		}
	}
	if w.next >= len(hosts) {
		w.between = min(max(warmPass, 2*w.between), maxWarmPass)
		w.next, w.resume = 0, r.now+w.between
	}
}
