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
	// A node trades a door for one that has doorMargin fewer clients, and an eighth fewer besides.
	doorMargin = 3
	// A node behind a symmetric NAT relays most of its data, and so counts as several clients.
	symmetricClients = 3
	// A node whose doors have at most fewClients each looks for no better ones.
	fewClients = 16
	// A member's device compares doors only for compareFor after it wakes. From then on hosts make way for it.
	compareFor = time.Minute
	// formerDoorLife is how long the link to a traded door is kept for those who hold the old locator.
	formerDoorLife = 10 * time.Minute
	// hostDoorDraws is how many hosts' locators are looked at for one with an open port.
	hostDoorDraws = 6
)

func (ov *Overlay) isDoor(p *peers.Peer) bool { return slices.Contains(ov.Self.Doors, p) }

func (ov *Overlay) mayBeDoor(p *peers.Peer) bool {
	return ov.Config.Punch && ov.NAT.Kind() != nat.Open && p.Link != nil && p.Link.Up() && p.Standing.Admitted &&
		p.Locator != nil && p.Addr == p.Locator.Public && !p.Metered() && (p.Locator.NAT == nat.Open ||
		ov.halfOpen(p.Locator))
}

// halfOpen reports a member's device behind an address-restricted NAT. Anyone can punch to it, so it
// can relay once they have. It is only ever one of a node's doors, and has open ones of its own.
func (ov *Overlay) halfOpen(l *wire.Locator) bool {
	return l.NAT == nat.AddressRestricted && ov.NAT.Kind() > nat.AddressRestricted && !ov.View.Standing(l.Key).Host &&
		l.Traits&wire.TraitHostLine == 0
}

// rival is the door that a node would replace; nil if there is a free place for it.
func (ov *Overlay) rival(l *wire.Locator) *peers.Peer {
	if i := slices.IndexFunc(ov.Self.Doors, func(d *peers.Peer) bool { return d.Locator.NAT != nat.Open }); i >= 0 &&
		l.NAT != nat.Open {
		return ov.Self.Doors[i]
	}
	if len(ov.Self.Doors) < wire.MaxDoors {
		return nil
	}
	return ov.worstDoor()
}

// crowding ranks doors.
func crowding(p *peers.Peer) int {
	if p.OnHostLine() {
		return 2 * math.MaxUint8
	}
	return int(p.Link.Clients)
}

func (ov *Overlay) worstDoor() *peers.Peer {
	return slices.MaxFunc(ov.Self.Doors, func(a, b *peers.Peer) int { return cmp.Compare(crowding(a), crowding(b)) })
}

// chooseDoors keeps the doors that work, fills the places left, and trades crowded ones.
func (ov *Overlay) chooseDoors() {
	s := &ov.Self
	s.Doors = slices.DeleteFunc(s.Doors, func(p *peers.Peer) bool { return !ov.mayBeDoor(p) })
	for _, p := range ov.Links {
		s.AmongNATs = s.AmongNATs || p.Locator != nil && p.Locator.NAT > nat.Open
		if !ov.mayBeDoor(p) || ov.isDoor(p) {
			continue
		}
		// A link is weighed once, when its count is fresh. Hosts that kept comparing all their links
		// would move together on the same old counts, and back again.
		fresh := !p.Link.Weighed
		p.Link.Weighed = true
		if worst := ov.rival(p.Locator); worst == nil {
			s.Doors = append(s.Doors, p)
			ov.Keepalive(p, 0)
		} else if fresh && crowding(p)*9/8+doorMargin < crowding(worst) {
			worst.Link.KeepUntil = ov.Now + formerDoorLife
			s.Doors[slices.Index(s.Doors, worst)] = p
			ov.Keepalive(p, 0)
			ov.Keepalive(worst, 0)
		}
	}
}

// clients counts the hosts and symmetric nodes that name this member's device as a door.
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

// seekDoor tries one more node with an open port. The first doors that a node hears of are the ones
// that everyone hears of, so hosts go on comparing theirs with others, ever more seldom.
func (ov *Overlay) seekDoor() {
	s := &ov.Self
	if ov.Now < s.NextDoor {
		return
	}
	s.NextDoor = ov.Now + min(sampleGap/2+(ov.Now-ov.WokeAt)/16, 5*time.Minute)
	if spare := ov.RandomLink(func(p *peers.Peer) bool {
		return p.Link.AsDoor && !p.Standing.Host && !ov.isDoor(p) && p.Link.Weighed && ov.Now > p.Link.KeepUntil
	}); spare != nil {
		ov.unlink(spare)
		spare.LinkAfter = ov.Now + linkBackoff
	}
	full := len(s.Doors) == wire.MaxDoors
	compares := ov.Standing.Host || ov.NAT.Kind() == nat.Symmetric && ov.Now-ov.WokeAt < compareFor
	if full && (crowding(ov.worstDoor()) <= fewClients || !compares && !ov.worstDoor().OnHostLine()) {
		return
	}
	if full && !ov.worstDoor().OnHostLine() && !ov.HasPorts(1, peers.ForComfort) {
		return
	}
	ov.askSample(wire.SampleDoors)
	for draw := range 2 * hostDoorDraws {
		shelf := locate.Doors
		if draw >= hostDoorDraws && !full {
			shelf = locate.Hosts
		}
		if l := ov.Directory.Sample(shelf); l != nil && (l.NAT == nat.Open || ov.halfOpen(l)) && !ov.SameLine(l) {
			if p := ov.PeerFor(l.Key); ov.candidate(p) {
				ov.attempt(p)
				p.Link.AsDoor = true
				return
			}
		}
	}
}
