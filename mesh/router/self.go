package router

import (
	"bytes"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// A locator whose old coordinates still work is published within lazyPublish, at a random moment,
	// so that a new root does not set every node off at once.
	lazyPublish = 6 * time.Second
	// Members' devices are many, and every root checks each of their locators. They are reached by their doors or open
	// ports, so their coordinates can wait for leafPublish.
	leafPublish = 3 * time.Minute
	// A node counts as routed once its roots have stood for settleTime.
	settleTime = time.Second
	// publishGap spaces urgent publications.
	publishGap = 500 * time.Millisecond
	// A publication is repeated once in case it was lost, and then seldom.
	repeatPublish  = 10 * time.Second
	refreshPublish = 5 * time.Minute
)

// selfLocator is this node's own locator and what it is made from.
type selfLocator struct {
	locator       *wire.Locator
	floor         uint64 // the least sequence number that the next may have
	endpointsSeq  uint64 // of the last locator that changed more than coordinates
	local         []netip.AddrPort
	doors         []*peer
	siblings      []identity.Key // the hosts on this node's line
	hostLineUntil time.Duration  // one of them has lately been heard on the LAN

	dirty     bool       // links have changed
	sighted   bool       // a neighbour's view of this node may have
	amongNATs bool       // some neighbour is behind a NAT
	moved     wire.Trees // since the last publication
	published *wire.Locator

	routed bool

	publishAt, publishedAt time.Duration
	nextDoor, nextSample   time.Duration
}

// SetLocal gives the endpoints of the node's own interfaces.
func (r *Router) SetLocal(endpoints []netip.AddrPort) {
	r.self.local = slices.Clone(endpoints[:min(len(endpoints), wire.MaxLocal)])
	r.refreshSelf()
}

// SetMapped gives the endpoint that the home's router has promised to forward; zero for none.
func (r *Router) SetMapped(outside netip.AddrPort) { r.nat.SetMapped(outside) }

// refreshSelf signs a new locator if anything in it has changed.
func (r *Router) refreshSelf() {
	s := &r.self
	r.chooseDoors()
	l := &wire.Locator{Key: r.key, NAT: r.nat.Kind(), MTU: r.line.prober.Limit(), Public: r.nat.Public(), Local: s.local, Label: r.forest.Label()}
	l.Traits = r.traits()
	for _, d := range s.doors {
		door := wire.Door{Key: d.key}
		if d.locator.NAT == nat.Open {
			door.Endpoint = d.addr
		}
		l.Doors = append(l.Doors, door)
	}
	same := s.locator != nil && sameEndpoints(l, s.locator)
	if same && bytes.Equal(l.Label, s.locator.Label) && s.floor <= s.locator.Seq+1 {
		return
	}
	if s.locator != nil && l.Public.Addr() != s.locator.Public.Addr() {
		r.line.prober.Restart()
	}
	l.Seq = max(s.floor, 1)
	l.Sig = r.cfg.Secret.Sign(wire.PurposeLocator, l.Signed())
	s.locator, s.floor = l, l.Seq+1
	if !same {
		s.endpointsSeq = l.Seq
	}
}

func (r *Router) traits() (traits wire.Traits) {
	if r.life.Brief(r.now) {
		traits |= wire.TraitBrief
	}
	if r.nat.Remaps() {
		traits |= wire.TraitRemaps
	} else if r.standing.Host && r.nat.Testing(r.now) {
		traits |= wire.TraitTesting
	}
	if !r.standing.Host && r.now < r.self.hostLineUntil {
		traits |= wire.TraitHostLine
	}
	if r.cfg.Metered {
		traits |= wire.TraitMetered
	}
	return traits
}

func sameEndpoints(a, b *wire.Locator) bool {
	return a.NAT == b.NAT && a.MTU == b.MTU && a.Traits == b.Traits && a.Public == b.Public && slices.Equal(a.Local, b.Local) && slices.Equal(a.Doors, b.Doors)
}

func (r *Router) tendSelf() {
	s := &r.self
	s.routed = r.treesJoined() > 0 && r.randomLink(func(*peer) bool { return true }) != nil &&
		(s.routed || r.now-r.forest.Rerooted() > settleTime)
	l := s.locator
	if s.dirty || s.moved != 0 || l.NAT != r.nat.Kind() || l.Public != r.nat.Public() ||
		l.MTU != r.line.prober.Limit() || l.Traits != r.traits() {
		s.dirty = false
		r.refreshSelf()
	}
	if s.locator != s.published {
		if r.urgent() {
			s.publishAt = min(s.publishAt, s.publishedAt+publishGap)
		} else if within := r.publishWithin(); s.publishAt > r.now+within {
			s.publishAt = r.now + time.Duration(r.random.Int64N(int64(within)))
		}
	}
	if r.now < s.publishAt || !r.sendUp(wire.Publish{Trees: ^wire.Trees(0), Locator: *s.locator}) {
		return
	}
	s.publishAt = r.now + repeatPublish
	if s.published == s.locator {
		s.publishAt = r.now + refreshPublish
		// If the clock has gone back since an earlier run, the roots hold a locator that outranks this.
		r.ask(r.id, s.locator.Seq)
	} else if s.published == nil {
		r.ask(r.id, s.locator.Seq)
	}
	s.published, s.publishedAt, s.moved = s.locator, r.now, 0
}

// urgent reports that the published locator may no longer lead here.
func (r *Router) urgent() bool {
	s := &r.self
	return s.published == nil || s.published.NAT != s.locator.NAT || s.published.MTU != s.locator.MTU || s.published.Public != s.locator.Public ||
		len(s.published.Doors) == 0 && len(s.locator.Doors) > 0 ||
		2*bits.OnesCount8(uint8(s.moved)) > r.treesJoined() && !r.stillReached() || s.moved != 0 && (!s.routed || r.now-r.wokeAt < wakeQuiet)
}

func (r *Router) publishWithin() time.Duration {
	if r.stillReached() {
		return leafPublish
	}
	return lazyPublish
}

// stillReached reports a member's device that its published locator leads to without the trees.
func (r *Router) stillReached() bool {
	was, is := r.self.published, r.self.locator
	if r.standing.Host || !r.standing.Admitted || !r.cfg.Punch || was == nil || was.Traits != is.Traits {
		return false
	}
	kept := 0
	for _, door := range was.Doors {
		if slices.Contains(is.Doors, door) {
			kept++
		}
	}
	return is.NAT == nat.Open || 2*kept > wire.MaxDoors
}

func (r *Router) treesJoined() (n int) {
	for t := range r.cfg.Trees {
		if _, _, ok := r.forest.Place(t); ok {
			n++
		}
	}
	return n
}
