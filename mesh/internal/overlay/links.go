package overlay

import (
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/internal/traverse"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/tree"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// queueProbes neighbours are asked in each tick in which the queue on the line is measured.
	queueProbes = 3
	// Keepalives carry heartbeats and hold mappings open, and are nearly all that a node sends at rest. They can be
	// slow: traffic notices a dead next hop by itself, and of a sleeper's many neighbours one is always about to miss
	// it. A host's children pass its heartbeats on, and so get them sooner.
	childKeepalive = 3 * time.Second
	hostKeepalive  = 8 * time.Second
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
	// WakeQuiet is how long after waking lost links are put down to this node's own absence.
	WakeQuiet = 5 * time.Second
)

// addLink starts an attempt at a standing link.
func (ov *Overlay) addLink(p *peers.Peer) {
	l := &peers.Link{Deadline: ov.Now + linkPatience + 4*ov.Lag}
	l.Neighbour = tree.Neighbour{Key: p.Key, ID: p.ID, Usable: l.Usable}
	p.Link = l
	ov.Links = append(ov.Links, p)
}

// Pursue takes the next step towards a link that is not up yet.
func (ov *Overlay) Pursue(p *peers.Peer) {
	if p.Link.Up() {
		return
	}
	addr, sure := ov.DirectEndpoint(p)
	if !p.Ready() || !sure {
		ov.paths.WantBulk(p)
		ov.paths.Connect(p)
	} else if ov.Now-p.Link.Probed >= peers.TickInterval {
		p.Addr, p.Link.Probed = addr, ov.Now
		ov.Keepalive(p, wire.LinkProbe)
	}
}

// DropLink ends a link without telling the neighbour.
func (ov *Overlay) DropLink(p *peers.Peer) {
	l := p.Link
	p.Link = nil
	isP := func(q *peers.Peer) bool { return q == p }
	ov.Links, ov.Self.PublicRelays = slices.DeleteFunc(ov.Links, isP), slices.DeleteFunc(ov.Self.PublicRelays, isP)
	if l.Up() {
		ov.Forest.Remove(&l.Neighbour)
		ov.Self.Sighted, ov.Self.Dirty = true, true
		ov.reroute(l)
	}
}

// unlink ends a link and tells the neighbour.
func (ov *Overlay) unlink(p *peers.Peer) {
	ov.Queue(p, wire.FrameUnlink, nil)
	p.LinkAfter = ov.Now + linkPatience
	if p.Link != nil {
		ov.DropLink(p)
	}
}

// OnUnlink takes a neighbour's word that it wants no link.
func (ov *Overlay) OnUnlink(p *peers.Peer) {
	if p.Standing.Host && !p.Link.Up() {
		ov.Self.RefusedAt = ov.Now
	}
	p.LinkAfter = ov.Now + linkBackoff
	ov.DropLink(p)
}

// TendLinks sends the keepalives that are due, and gives up links and attempts that have failed.
func (ov *Overlay) TendLinks() {
	for _, p := range slices.Clone(ov.Links) {
		switch {
		case p.Link == nil:
		case p.Link.Up():
			ov.tendLink(p)
		case ov.Now > p.Link.Deadline || !p.HeardLately(ov.Now) && p.Locator != nil && !ov.linkable(p.Locator) &&
			p.Opening == nil:
			p.LinkAfter = ov.Now + linkBackoff
			ov.DropLink(p)
		default:
			ov.Pursue(p)
		}
	}
}

func (ov *Overlay) tendLink(p *peers.Peer) {
	switch p.Link.Due(ov.Now) {
	case link.Keepalive:
		ov.courier.Rekey(p)
		ov.Keepalive(p, 0)
	case link.Probe:
		ov.Keepalive(p, wire.LinkProbe)
	case link.Lost:
		if ov.Starved() && ov.Now-p.HeardDirect < starvedSilence {
			p.Link.Reprieve()
			return
		}
		p.HoleUntil, p.ShunUntil = 0, ov.Now+traverse.ShunTime
		ov.contacts.lost(p.Addr)
		// When every neighbour falls silent at once, it is this node that is cut off.
		if ov.Now-ov.WokeAt > WakeQuiet && (ov.Now-ov.HeardAt < aloneAfter || len(ov.Links) <= leafDegree) {
			ov.Env.Notify(peers.Event{Kind: peers.LinkLost, Key: p.Key})
		}
		ov.DropLink(p)
	case link.Rest:
	}
}

func (ov *Overlay) interval(p *peers.Peer, t tally) time.Duration {
	switch uses := p.Link.Theirs&wire.LinkParent != 0; {
	case !p.Standing.Host, !ov.Standing.Host && !uses:
		return leafKeepalive
	case ov.Standing.Host && (uses || t.hosts < fewLinks):
		return childKeepalive
	}
	return hostKeepalive
}

// Keepalive sends one to a neighbour now, with these flags as well as the usual ones.
func (ov *Overlay) Keepalive(p *peers.Peer, flags wire.LinkFlags) {
	l, t := p.Link, ov.tally()
	l.Interval = ov.interval(p, t)
	// A leaf needs the paths of a few hosts only, however many use it as a public relay.
	l.Follow = p.Standing.Host && (ov.Standing.Host || l.Follow ||
		t.followed < leafDegree && (!ov.sibling(p) || t.followed == 0))
	for flag, set := range [...]bool{
		wire.LinkFollow:   l.Follow,
		wire.LinkNeedy:    t.hosts < needyBelow || l.Invited && !l.Up(),
		wire.LinkSurplus:  t.hosts > ov.degree(t),
		wire.LinkStranger: !p.Standing.Admitted,
		wire.LinkRootless: ov.TreesJoined() == 0,
		wire.LinkTransit:  ov.carries(),
		wire.LinkParent:   ov.Forest.IsParent(&l.Neighbour) || slices.Contains(ov.Self.PublicRelays, p),
	} {
		if set {
			flags |= wire.LinkFlags(flag)
		}
	}
	k := wire.Keepalive{Flags: flags, Clients: ov.clients(), Observed: p.Addr}
	if ov.announces(p) {
		k.Beats = ov.Forest.Beats()
	} else if ov.Away {
		k.Beats = ov.Forest.Farewells()
	}
	l.Stamp(ov.Now, &k)
	ov.Queue(p, wire.FrameKeepalive, &k)
	if p.Told < ov.Self.EndpointsSeq {
		p.Told = ov.Self.Locator.Seq
		ov.Queue(p, wire.FrameSelf, ov.Self.Locator)
	}
	ov.introduce(p)
}

// OnKeepalive keeps a link up. From a peer without one, it is a request for one.
func (ov *Overlay) OnKeepalive(p *peers.Peer, a *peers.Arrival, k *wire.Keepalive) {
	if p.Link == nil {
		if ov.Now < p.LinkAfter && p.LinkAfter-ov.Now <= linkPatience || !ov.roomFor(p, k.Flags&wire.LinkNeedy != 0) {
			ov.SendSample(p, wire.SampleHosts)
			ov.Queue(p, wire.FrameUnlink, nil)
			return
		}
		ov.addLink(p)
	}
	l := p.Link
	l.Theirs, l.Clients = k.Flags, k.Clients
	if k.Flags&wire.LinkNeedy != 0 && (p.Standing.Host || !l.Up()) {
		l.LostAt = ov.Now
	}
	ov.classify(p)
	cameUp := l.Heard(ov.Now, k)
	if k.Echo != 0 && p.Standing.Admitted && a.Kind == link.Direct && !p.Addr.Addr().IsLoopback() &&
		time.Duration(k.Held)*time.Millisecond < peers.TickInterval {
		ov.Line.Shedding.Sample(l.Excess())
	}
	if l.Usable() {
		p.TrustDirect()
	}
	if a.Kind == link.LAN && p.Standing.Host {
		ov.Self.HostLineUntil = ov.Now + hostLineMemory
	}
	if cameUp || l.Observed != k.Observed {
		l.Observed, ov.Self.Sighted = k.Observed, true
	}
	if cameUp {
		ov.Forest.Add(&l.Neighbour)
		ov.Self.Dirty = true
	}
	if p.Standing.Admitted && l.Up() && (cameUp || k.Flags&wire.LinkProbe != 0) {
		ov.contacts.linked(a.Addr)
	}
	if !l.Up() {
		l.Probed = ov.Now
		ov.Keepalive(p, wire.LinkProbe)
		return
	}
	if cameUp || k.Flags&wire.LinkProbe != 0 {
		ov.Keepalive(p, 0)
	}
	if l.Follow {
		if missed := ov.Forest.Heard(ov.Now, &l.Neighbour, k.Beats); missed != 0 {
			ov.Queue(p, wire.FrameWant, &missed)
		}
	}
}

// OnAnnounce takes a neighbour's path in one tree.
func (ov *Overlay) OnAnnounce(p *peers.Peer, a *wire.Announce) {
	if !p.Link.Up() || !p.Link.Follow {
		ov.Drop(peers.DropUntrustedPath)
		return
	}
	if !ov.Limits.Signatures.Allow(ov.Now, uint64(p.ID), 1+len(a.Hops)) {
		ov.Drop(peers.DropOverBudget)
		return
	}
	if err := ov.Forest.Announced(ov.Now, &p.Link.Neighbour, a); errors.Is(err, tree.ErrUntrusted) {
		ov.Drop(peers.DropUntrustedPath)
	} else if err != nil {
		ov.Drop(peers.DropBadSignature)
	}
}

// linkable reports whether a direct path to a node may be had.
func (ov *Overlay) linkable(l *wire.Locator) bool {
	return ov.SameLine(l) || ov.MayMeet(l) && (l.NAT == nat.Open || ov.Config.Punch)
}

// TendShedding measures the queue on the line while the node passes bulk data on.
func (ov *Overlay) TendShedding() {
	if !ov.Line.Shedding.Tick(ov.Env.Paces()) {
		return
	}
	for range queueProbes {
		if p := ov.RandomLink(func(p *peers.Peer) bool {
			return p.Standing.Admitted && !nat.Private(p.Addr) && !p.Addr.Addr().IsLoopback()
		}); p != nil {
			ov.Keepalive(p, wire.LinkProbe)
		}
	}
}
