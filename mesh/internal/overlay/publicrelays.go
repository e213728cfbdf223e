package overlay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/locate"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// A node trades a public relay for one that has publicRelayMargin fewer clients, and an eighth fewer besides.
	publicRelayMargin = 3
	// A node behind a symmetric NAT relays most of its data, and so counts as several clients.
	symmetricClients = 3
	// A node whose public relays have at most fewClients each looks for no better ones.
	fewClients = 16
	// A member's device compares public relays only for compareFor after it wakes. From then on hosts make way for it.
	compareFor = time.Minute
	// formerPublicRelayLife is how long the link to a traded public relay is kept for those who hold the old locator.
	formerPublicRelayLife = 10 * time.Minute
	// hostPublicRelayDraws is how many hosts' locators are looked at for one with an open port.
	hostPublicRelayDraws = 6
)

func (ov *Overlay) isPublicRelay(p *peers.Peer) bool { return slices.Contains(ov.Self.PublicRelays, p) }

func (ov *Overlay) mayBePublicRelay(p *peers.Peer) bool {
	return ov.Config.Punch && ov.NAT.Kind() != nat.Open && p.Link != nil && p.Link.Up() && p.Standing.Admitted &&
		p.Locator != nil && p.Addr == p.Locator.Public && !p.Metered() && (p.Locator.NAT == nat.Open ||
		ov.halfOpen(p.Locator))
}

// halfOpen reports a member's device behind an address-restricted NAT. Anyone can punch to it, so it
// can relay once they have. It is only ever one of a node's public relays, and has open ones of its own.
func (ov *Overlay) halfOpen(l *wire.Locator) bool {
	return l.NAT == nat.AddressRestricted && ov.NAT.Kind() > nat.AddressRestricted && !ov.View.Standing(l.Key).Host &&
		l.Traits&wire.TraitHostLine == 0
}

// rival is the public relay that a node would replace; nil if there is a free place for it.
func (ov *Overlay) rival(l *wire.Locator) *peers.Peer {
	if i := slices.IndexFunc(ov.Self.PublicRelays, func(d *peers.Peer) bool { return d.Locator.NAT != nat.Open }); i >= 0 &&
		l.NAT != nat.Open {
		return ov.Self.PublicRelays[i]
	}
	if len(ov.Self.PublicRelays) < wire.MaxPublicRelays {
		return nil
	}
	return ov.worstPublicRelay()
}

// crowding ranks public relays.
func crowding(p *peers.Peer) int {
	if p.OnHostLine() {
		return 2 * math.MaxUint8
	}
	return int(p.Link.Clients)
}

func (ov *Overlay) worstPublicRelay() *peers.Peer {
	return slices.MaxFunc(ov.Self.PublicRelays, func(a, b *peers.Peer) int { return cmp.Compare(crowding(a), crowding(b)) })
}

// choosePublicRelays keeps the public relays that work, fills the places left, and trades crowded ones.
func (ov *Overlay) choosePublicRelays() {
	s := &ov.Self
	s.PublicRelays = slices.DeleteFunc(s.PublicRelays, func(p *peers.Peer) bool { return !ov.mayBePublicRelay(p) })
	for _, p := range ov.Links {
		s.AmongNATs = s.AmongNATs || p.Locator != nil && p.Locator.NAT > nat.Open
		if !ov.mayBePublicRelay(p) || ov.isPublicRelay(p) {
			continue
		}
		// A link is weighed once, when its count is fresh. Hosts that kept comparing all their links
		// would move together on the same old counts, and back again.
		fresh := !p.Link.Weighed
		p.Link.Weighed = true
		if worst := ov.rival(p.Locator); worst == nil {
			s.PublicRelays = append(s.PublicRelays, p)
			ov.Keepalive(p, 0)
		} else if fresh && crowding(p)*9/8+publicRelayMargin < crowding(worst) {
			worst.Link.KeepUntil = ov.Now + formerPublicRelayLife
			s.PublicRelays[slices.Index(s.PublicRelays, worst)] = p
			ov.Keepalive(p, 0)
			ov.Keepalive(worst, 0)
		}
	}
}

// clients counts the hosts and symmetric nodes that name this member's device as a public relay.
func (ov *Overlay) clients() uint8 {
	if ov.Standing.Host {
		return 0
	}
	n := 0
	for _, p := range ov.Links {
		switch {
		case p.Link.Theirs&wire.LinkParent == 0:
		case p.Locator != nil && p.Locator.NAT == nat.Symmetric:
			n += symmetricClients
		case p.Standing.Host:
			n++
		}
	}
	return uint8(min(n, math.MaxUint8))
}

// seekPublicRelay tries one more node with an open port. The first public relays that a node hears of are the ones
// that everyone hears of, so hosts go on comparing theirs with others, ever more seldom.
func (ov *Overlay) seekPublicRelay() {
	s := &ov.Self
	if ov.Now < s.NextPublicRelay {
		return
	}
	s.NextPublicRelay = ov.Now + min(sampleGap/2+(ov.Now-ov.WokeAt)/16, 5*time.Minute)
	if spare := ov.RandomLink(func(p *peers.Peer) bool {
		return p.Link.AsPublicRelay && !p.Standing.Host && !ov.isPublicRelay(p) && p.Link.Weighed && ov.Now > p.Link.KeepUntil
	}); spare != nil {
		ov.unlink(spare)
		spare.LinkAfter = ov.Now + linkBackoff
	}
	full := len(s.PublicRelays) == wire.MaxPublicRelays
	compares := ov.Standing.Host || ov.NAT.Kind() == nat.Symmetric && ov.Now-ov.WokeAt < compareFor
	if full && (crowding(ov.worstPublicRelay()) <= fewClients || !compares && !ov.worstPublicRelay().OnHostLine()) {
		return
	}
	if full && !ov.worstPublicRelay().OnHostLine() && !ov.HasPorts(1, peers.ForComfort) {
		return
	}
	ov.askSample(wire.SamplePublicRelays)
	for draw := range 2 * hostPublicRelayDraws {
		shelf := locate.PublicRelays
		if draw >= hostPublicRelayDraws && !full {
			shelf = locate.Hosts
		}
		if l := ov.Directory.Sample(shelf); l != nil && (l.NAT == nat.Open || ov.halfOpen(l)) && !ov.SameLine(l) {
			if p := ov.PeerFor(l.Key); ov.candidate(p) {
				ov.attempt(p)
				p.Link.AsPublicRelay = true
				return
			}
		}
	}
}
