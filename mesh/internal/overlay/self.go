package overlay

import (
	"bytes"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// A locator whose old coordinates still work is published within lazyPublish, at a random moment,
	// so that a new root does not set every node off at once.
	lazyPublish = 6 * time.Second
	// Members' devices are many, and every root checks each of their locators. They are reached by their public relays or open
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

// SetLocal gives the endpoints of the node's own interfaces.
func (ov *Overlay) SetLocal(endpoints []netip.AddrPort) {
	ov.Self.Local = slices.Clone(endpoints[:min(len(endpoints), wire.MaxLocal)])
	ov.RefreshSelf()
}

// SetMapped gives the endpoint that the home's router has promised to forward; zero for none.
func (ov *Overlay) SetMapped(outside netip.AddrPort) { ov.NAT.SetMapped(outside) }

// RefreshSelf signs a new locator if anything in it has changed.
func (ov *Overlay) RefreshSelf() {
	s := &ov.Self
	ov.choosePublicRelays()
	l := &wire.Locator{
		Key: ov.Key, NAT: ov.NAT.Kind(), MTU: ov.Line.Prober.Limit(), Public: ov.NAT.Public(), Local: s.Local,
		Label: ov.Forest.Label(),
	}
	l.Traits = ov.traits()
	l.Lasting = ov.Config.Lasting
	for _, d := range s.PublicRelays {
		publicRelay := wire.PublicRelay{Key: d.Key}
		if d.Locator.NAT == nat.Open {
			publicRelay.Endpoint = d.Addr
		}
		l.PublicRelays = append(l.PublicRelays, publicRelay)
	}
	same := s.Locator != nil && sameEndpoints(l, s.Locator)
	if same && bytes.Equal(l.Label, s.Locator.Label) && s.Floor <= s.Locator.Seq+1 {
		return
	}
	if s.Locator != nil && l.Public.Addr() != s.Locator.Public.Addr() {
		ov.Line.Prober.Restart()
	}
	if s.Locator != nil && l.MTU != 0 && l.MTU != s.Locator.MTU {
		ov.paths.Narrowed()
	}
	l.Seq = max(s.Floor, 1)
	l.Sig = ov.Config.Secret.Sign(wire.PurposeLocator, l.Signed())
	s.Locator, s.Floor = l, l.Seq+1
	if !same {
		s.EndpointsSeq = l.Seq
	}
}

func (ov *Overlay) traits() (traits wire.Traits) {
	if ov.Life.Brief(ov.Now) {
		traits |= wire.TraitBrief
	}
	if ov.NAT.Remaps() {
		traits |= wire.TraitRemaps
	} else if ov.Standing.Host && ov.NAT.Testing(ov.Now) {
		traits |= wire.TraitTesting
	}
	if !ov.Standing.Host && ov.Now < ov.Self.HostLineUntil {
		traits |= wire.TraitHostLine
	}
	if ov.Config.Metered {
		traits |= wire.TraitMetered
	}
	if ov.Config.Lasting != "" {
		traits |= wire.TraitLasting
	}
	return traits
}

func sameEndpoints(a, b *wire.Locator) bool {
	return a.NAT == b.NAT && a.MTU == b.MTU && a.Traits == b.Traits && a.Public == b.Public &&
		slices.Equal(a.Local, b.Local) && slices.Equal(a.PublicRelays, b.PublicRelays)
}

// TendSelf keeps this node's locator true, and publishes it.
func (ov *Overlay) TendSelf() {
	s := &ov.Self
	s.Routed = ov.TreesJoined() > 0 && ov.RandomLink(func(*peers.Peer) bool { return true }) != nil &&
		(s.Routed || ov.Now-ov.Forest.Rerooted() > settleTime)
	l := s.Locator
	if s.Dirty || l.NAT != ov.NAT.Kind() || l.Public != ov.NAT.Public() ||
		l.MTU != ov.Line.Prober.Limit() || l.Traits != ov.traits() {
		s.Dirty = false
		ov.RefreshSelf()
	}
	if s.Locator != s.Published {
		if ov.urgent() {
			s.PublishAt = min(s.PublishAt, s.PublishedAt+publishGap)
		} else if within := ov.publishWithin(); s.PublishAt > ov.Now+within {
			s.PublishAt = ov.Now + time.Duration(ov.Random.Int64N(int64(within)))
		}
	}
	if ov.Now < s.PublishAt || !ov.sendUp(wire.Publish{Trees: ^wire.Trees(0), Locator: *s.Locator}) {
		return
	}
	s.PublishAt = ov.Now + repeatPublish
	if s.Published == s.Locator {
		s.PublishAt = ov.Now + refreshPublish
		// If the clock has gone back since an earlier run, the roots hold a locator that outranks this.
		ov.Ask(ov.ID, s.Locator.Seq)
	} else if s.Published == nil {
		ov.Ask(ov.ID, s.Locator.Seq)
	}
	s.Published, s.PublishedAt, s.Moved = s.Locator, ov.Now, 0
}

// urgent reports that the published locator may no longer lead here.
func (ov *Overlay) urgent() bool {
	s := &ov.Self
	return s.Published == nil || s.Published.NAT != s.Locator.NAT || s.Published.MTU != s.Locator.MTU ||
		s.Published.Public != s.Locator.Public ||
		len(s.Published.PublicRelays) == 0 && len(s.Locator.PublicRelays) > 0 ||
		2*bits.OnesCount8(uint8(s.Moved)) > ov.TreesJoined() && !ov.stillReached() ||
		s.Moved != 0 && (!s.Routed || ov.Now-ov.WokeAt < WakeQuiet)
}

func (ov *Overlay) publishWithin() time.Duration {
	if ov.stillReached() {
		return leafPublish
	}
	return lazyPublish
}

// stillReached reports a member's device that its published locator leads to without the trees.
func (ov *Overlay) stillReached() bool {
	was, is := ov.Self.Published, ov.Self.Locator
	if ov.Standing.Host || !ov.Standing.Admitted || !ov.Config.Punch || was == nil || was.Traits != is.Traits {
		return false
	}
	kept := 0
	for _, publicRelay := range was.PublicRelays {
		if slices.Contains(is.PublicRelays, publicRelay) {
			kept++
		}
	}
	return is.NAT == nat.Open || 2*kept > wire.MaxPublicRelays
}

// TreesJoined counts the trees that this node has a place in.
func (ov *Overlay) TreesJoined() (n int) {
	for t := range ov.Config.Trees {
		if _, _, ok := ov.Forest.Place(t); ok {
			n++
		}
	}
	return n
}
