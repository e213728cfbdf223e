package overlay

import (
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/internal/traverse"
	"keyroute.example/keyroute/mesh/locate"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// A question goes up lookupTrees trees at once, so that no lookup depends on one.
	lookupTrees = 2
	lookupGap   = 450 * time.Millisecond
	// cacheLife is how long a node below a root answers with a locator that has passed through it.
	cacheLife  = 6 * time.Minute
	sampleSize = 3
	// warmBatch hosts are looked up in each tick, and passes over the roster come ever more seldom.
	warmBatch   = 9
	warmPass    = 4 * time.Second
	maxWarmPass = 15 * time.Minute
)

// Resolve asks for a Located event, unless it can return the locator at once.
func (ov *Overlay) Resolve(id wire.ID) *wire.Locator {
	defer ov.Flush()
	return ov.Find(id)
}

// Find returns a locator that is at hand, or else nil, and then looks it up.
func (ov *Overlay) Find(id wire.ID) *wire.Locator {
	if l := ov.LocatorOf(id); l != nil {
		return l
	}
	ov.Ask(id, 0)
	return nil
}

// Lookup asks for a newer locator of a peer.
func (ov *Overlay) Lookup(p *peers.Peer) {
	if ov.Now < p.LookupAfter {
		return
	}
	p.LookupAfter = ov.Now + max(lookupGap<<min(p.Lookups/2, traverse.MaxBackoff-1), lookupGap+ov.Limits.Leeway)
	if p.Locator != nil && !ov.MaySeek(p) {
		p.Lookups = max(p.Lookups, 1)
		return
	}
	p.Lookups++
	var after uint64
	if p.Locator != nil {
		after = p.Locator.Seq
	}
	if ov.Limits.Seeks.Left(ov.Clock()) < peers.SeekReserve && p.Locator != nil {
		ov.askTrees(p.ID, after, ov.anyTree(), 1)
	} else {
		ov.Ask(p.ID, after)
	}
}

// Ask looks for a locator newer than a sequence number.
func (ov *Overlay) Ask(id wire.ID, after uint64) { ov.askTrees(id, after, ov.anyTree(), lookupTrees) }

func (ov *Overlay) anyTree() int { return ov.Random.IntN(ov.Config.Trees) }

func (ov *Overlay) askTrees(id wire.ID, after uint64, first, trees int) {
	for i := 0; i < ov.Config.Trees && trees > 0; i++ {
		t := (first + i) % ov.Config.Trees
		if parent := ov.parent(t); parent != nil {
			ov.Queue(parent, wire.FrameLookup, &wire.Lookup{Target: id, After: after, Tree: uint8(t)})
			trees--
		}
	}
}

// parent is the neighbour above this node in a tree, if it answers.
func (ov *Overlay) parent(t int) *peers.Peer {
	if n := ov.Forest.Parent(t); n != nil && n.Usable() {
		return ov.ByID[n.ID]
	}
	return nil
}

// OnLookup answers a lookup, or passes it towards the root.
func (ov *Overlay) OnLookup(from *peers.Peer, m *wire.Lookup) {
	if !from.Standing.Admitted {
		m.Origin = ov.OriginOf(from)
	}
	if !ov.Standing.Host || m.Origin != 0 && !ov.Spend(uint64(m.Origin), peers.LookupCost) {
		return
	}
	parent := ov.parent(int(m.Tree))
	l, stored := ov.Directory.Get(m.Target)
	if m.Target == ov.ID {
		l, stored = ov.Self.Locator, ov.Now
	}
	if l != nil && l.Seq > m.After && (parent == nil ||
		ov.Now-stored < cacheLife && (m.Target == ov.ID || ov.Forest.SharesRoot(m.Target, l.Label))) {
		ov.Queue(from, wire.FrameFound, l)
		// An asker whose locator has failed needs the newest, and a root may have a newer one still.
		if m.After == 0 || parent == nil || ov.Now-stored < lazyPublish {
			return
		}
		m.After = l.Seq
	}
	ov.waiting.Add(ov.Now, m.Target, from.ID)
	if parent != nil && m.Hops < wire.MaxDepth {
		m.Hops++
		ov.Queue(parent, wire.FrameLookup, m)
	}
}

// OnSelf takes a locator from its owner, whose session vouches for it.
func (ov *Overlay) OnSelf(p *peers.Peer, l *wire.Locator) {
	ov.paths.PeerMoved(p, l)
	p.Locator = l
	ov.Self.Dirty = ov.Self.Dirty || p.Link != nil
}

// OnFound takes a locator that a lookup or a sample has brought.
func (ov *Overlay) OnFound(from *peers.Peer, l *wire.Locator) {
	introduced := ov.introduced(from, l)
	if from.Standing.Admitted && ov.store(from, l) {
		if introduced {
			ov.Greet(l.Public)
		}
		ov.Env.Notify(peers.Event{Kind: peers.Located, Key: l.Key})
		// A node that was turned away is told of others, and they may be its only way in.
		if l.NAT == nat.Open && ov.Dialable(l.Public) && ov.tally().hosts < min(needyBelow, ov.Config.Degree) {
			ov.AddContacts(false, l.Public)
		}
	}
}

// store verifies and keeps a locator, and hands it to all who wait for it. It reports whether the
// locator is the newest known.
func (ov *Overlay) store(from *peers.Peer, l *wire.Locator) bool {
	id := wire.IDOf(l.Key)
	held, _ := ov.Directory.Get(id)
	switch {
	case held != nil && held.Seq > l.Seq || id == ov.ID && l.Seq < ov.Self.Floor:
		return false
	case held != nil && held.Seq == l.Seq:
		l = held
	case !ov.Limits.Signatures.Allow(ov.Now, uint64(from.ID), 1):
		ov.Drop(peers.DropOverBudget)
		return false
	case !ov.Config.Verify(l.Key, wire.PurposeLocator, l.Signed(), l.Sig):
		ov.Drop(peers.DropBadSignature)
		ov.Limits.Signatures.Charge(ov.Now, uint64(from.ID), peers.Penalty)
		return false
	}
	if id == ov.ID {
		ov.Self.Floor, ov.Self.Published = l.Seq+2, nil
		ov.RefreshSelf()
		return false
	}
	ov.Directory.Put(ov.Now, id, l, locate.ShelfOf(l, ov.View.Standing(l.Key)))
	for _, asker := range ov.waiting.Take(id) {
		if p := ov.ByID[asker]; p != nil && p.Link != nil {
			ov.Queue(p, wire.FrameFound, l)
		}
	}
	if p := ov.ByID[id]; p != nil && p.Key == l.Key && (p.Locator == nil || l.Seq > p.Locator.Seq) {
		ov.relocate(p, l)
	}
	return true
}

func (ov *Overlay) relocate(p *peers.Peer, l *wire.Locator) {
	if p.Locator != nil && p.Locator.Public != l.Public && p.Link == nil && p.Addr != l.Public {
		p.HoleUntil, p.ShunUntil, p.Punch.FailedUntil = 0, 0, 0
	}
	if p.Locator == nil {
		p.Lookups = 0 // it has not been tried yet
	}
	ov.OnSelf(p, l)
	p.RoutedAt = 0
	if p.Link != nil && !p.Link.Up() && !ov.linkable(l) && !p.HeardLately(ov.Now) && len(p.Held) == 0 {
		ov.courier.EndOpening(p) // it was only a candidate for a link
	} else if p.Opening != nil {
		p.Opening.Tries = min(p.Opening.Tries, 1)
		ov.courier.SendInit(p)
	}
	if p.Ready() && p.Unanswered != 0 {
		ov.paths.Resend(p)
	}
}

// OnPublish keeps a locator, and passes it towards the roots.
func (ov *Overlay) OnPublish(from *peers.Peer, m *wire.Publish) {
	if !ov.Standing.Host {
		return
	}
	// A stranger pays for every copy that goes up.
	if !from.Standing.Admitted || m.Origin == 0 && !ov.View.Standing(m.Locator.Key).Admitted {
		m.Origin = ov.OriginOf(from)
	}
	if m.Origin != 0 && !ov.Spend(uint64(m.Origin), peers.LookupCost*max(len(ov.upward(m.Trees)), 1)) {
		return
	}
	if ov.store(from, &m.Locator) && m.Hops < wire.MaxDepth {
		m.Hops++
		ov.sendUp(*m)
	}
}

type branch struct {
	parent *peers.Peer
	trees  wire.Trees
}

// upward groups some trees by this node's parent in them.
func (ov *Overlay) upward(trees wire.Trees) (branches []branch) {
next:
	for t := range ov.Config.Trees {
		parent := ov.parent(t)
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
func (ov *Overlay) sendUp(m wire.Publish) bool {
	branches := ov.upward(m.Trees)
	for _, b := range branches {
		m.Trees = b.trees
		ov.Queue(b.parent, wire.FramePublish, &m)
	}
	return len(branches) > 0
}

func (ov *Overlay) askSample(of wire.Sample) {
	if of == wire.SampleHosts {
		if ov.Now < ov.Self.NextSample {
			return
		}
		ov.Self.NextSample = ov.Now + min(sampleGap/2+(ov.Now-ov.WokeAt)/16, time.Minute)
	}
	// Locators gather towards the roots, so a parent knows more than another neighbour.
	p := ov.parent(ov.Random.IntN(ov.Config.Trees))
	if p == nil {
		p = ov.RandomLink(func(p *peers.Peer) bool { return p.Standing.Admitted })
	}
	if p != nil {
		ov.Queue(p, wire.FrameSample, &of)
	}
}

// SamplePunchedRelay picks a port-restricted device on an idle line, or returns nil. It asks for more to pick from.
func (ov *Overlay) SamplePunchedRelay() *peers.Peer {
	ov.askSample(wire.SamplePunchedRelays)
	if l := ov.Directory.Sample(locate.PunchedRelays); l != nil {
		return ov.PeerFor(l.Key)
	}
	return nil
}

// SendSample tells a peer of a few nodes that it might link to.
func (ov *Overlay) SendSample(to *peers.Peer, of wire.Sample) {
	for i := range sampleSize {
		// The first has an open port if any has, since a newcomer can reach no other.
		suits := func(p *peers.Peer) bool {
			return p != to && p.Standing.Host && p.Locator != nil && (i > 0 || p.Locator.NAT == nat.Open)
		}
		var l *wire.Locator
		if of == wire.SamplePublicRelays {
			l = ov.Directory.Sample(locate.PublicRelays)
		} else if of == wire.SamplePunchedRelays {
			l = ov.Directory.Sample(locate.PunchedRelays)
		} else if p := ov.RandomLink(suits); p != nil {
			l = p.Locator
		}
		if l != nil {
			ov.Queue(to, wire.FrameFound, l)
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

// unsettled reports a locator that its host is likely to have replaced. One that has just started does not know its
// NAT yet, and takes hosts for public relays until it finds idle ones.
func (ov *Overlay) unsettled(l *wire.Locator) bool {
	hostPublicRelay := slices.ContainsFunc(l.PublicRelays, func(d wire.PublicRelay) bool { return ov.View.Standing(d.Key).Host })
	return l.NAT != nat.Open && (l.NAT == nat.Unknown || len(l.PublicRelays) == 0 || hostPublicRelay ||
		l.Traits&wire.TraitTesting != 0)
}

// Warm looks up the next few hosts whose locators are missing or unsettled.
func (ov *Overlay) Warm() {
	w, hosts := &ov.warming, ov.View.Hosts()
	if !ov.Config.Punch || !ov.Standing.Admitted || ov.TreesJoined() == 0 {
		return
	}
	if ov.Starved() || ov.Limits.Doubts.Left(ov.Clock()) < peers.DoubtBurst/2 {
		return
	}
	ov.lookUpWoken()
	if ov.Now < w.resume {
		return
	}
	tree := ov.anyTree() // the same for all, so that they share a packet
	for asked := 0; asked < warmBatch && w.next < len(hosts); w.next++ {
		host := hosts[(w.next+int(ov.ID>>48))%len(hosts)]
		if ov.sleepers.asleep[host] {
			continue
		}
		id := wire.IDOf(host)
		if l := ov.LocatorOf(id); l == nil {
			ov.askTrees(id, 0, tree, 1)
			asked++
		} else if id != ov.ID && (ov.unsettled(l) || ov.agedWayIn(id, l)) {
			ov.askTrees(id, l.Seq, tree, 1)
			asked++
		}
	}
	if w.next >= len(hosts) {
		w.between = min(max(warmPass, 2*w.between), maxWarmPass)
		w.next, w.resume = 0, ov.Now+w.between
	}
}
