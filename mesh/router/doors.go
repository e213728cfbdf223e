package router

import (
	"cmp"
	"math"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/locate"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// A host trades a door for one that serves doorMargin fewer hosts, and an eighth fewer besides.
	doorMargin = 3
	// formerDoorLife is how long the link to a traded door is kept for those who hold the old locator.
	formerDoorLife = 10 * time.Minute
	// hostDoorDraws is how many hosts' locators are looked at for one with an open port.
	hostDoorDraws = 6
)

func (r *Router) isDoor(p *peer) bool { return slices.Contains(r.self.doors, p) }

func (r *Router) mayBeDoor(p *peer) bool {
	return r.cfg.Punch && r.nat.Kind() != nat.Open && p.link != nil && p.link.Up() && p.standing.Admitted &&
		p.locator != nil && p.addr == p.locator.Public && !p.metered() && (p.locator.NAT == nat.Open || r.halfOpen(p.locator))
}

// halfOpen reports a member's device behind an address-restricted NAT. Anyone can punch to it, so it
// can relay once they have. It is only ever one of a node's doors, and has open ones of its own.
func (r *Router) halfOpen(l *wire.Locator) bool {
	return l.NAT == nat.AddressRestricted && r.nat.Kind() > nat.AddressRestricted && !r.view.Standing(l.Key).Host && l.Traits&wire.TraitHostLine == 0
}

// onHostLine reports a node whose uplink serves data, and so should relay only if no idle one can.
func (p *peer) onHostLine() bool {
	return p.standing.Host || p.locator != nil && p.locator.Traits&wire.TraitHostLine != 0
}

// rival is the door that a node would replace; nil if there is a free place for it.
func (r *Router) rival(l *wire.Locator) *peer {
	if i := slices.IndexFunc(r.self.doors, func(d *peer) bool { return d.locator.NAT != nat.Open }); i >= 0 && l.NAT != nat.Open {
		return r.self.doors[i]
	}
	if len(r.self.doors) < wire.MaxDoors {
		return nil
	}
	return r.worstDoor()
}

// crowding ranks doors.
func crowding(p *peer) int {
	if p.onHostLine() {
		return 2 * math.MaxUint8
	}
	return int(p.link.clients)
}

func (r *Router) worstDoor() *peer {
	return slices.MaxFunc(r.self.doors, func(a, b *peer) int { return cmp.Compare(crowding(a), crowding(b)) })
}

// chooseDoors keeps the doors that work, fills the places left, and trades crowded ones.
func (r *Router) chooseDoors() {
	s := &r.self
	s.doors = slices.DeleteFunc(s.doors, func(p *peer) bool { return !r.mayBeDoor(p) })
	for _, p := range r.links {
		s.amongNATs = s.amongNATs || p.locator != nil && p.locator.NAT > nat.Open
		if !r.mayBeDoor(p) || r.isDoor(p) {
			continue
		}
		// A link is weighed once, when its count is fresh. Hosts that kept comparing all their links
		// would move together on the same old counts, and back again.
		fresh := !p.link.weighed
		p.link.weighed = true
		if worst := r.rival(p.locator); worst == nil {
			s.doors = append(s.doors, p)
			r.keepalive(p, 0)
		} else if fresh && crowding(p)*9/8+doorMargin < crowding(worst) {
			worst.link.keepUntil = r.now + formerDoorLife
			s.doors[slices.Index(s.doors, worst)] = p
			r.keepalive(p, 0)
			r.keepalive(worst, 0)
		}
	}
}

// clients counts the hosts that name this node as a door.
func (r *Router) clients() (n uint8) {
	for _, p := range r.links {
		if !r.standing.Host && p.standing.Host && p.link.theirs&wire.LinkParent != 0 && n < math.MaxUint8 {
			n++
		}
	}
	return n
}

// seekDoor tries one more node with an open port. The first doors that a node hears of are the ones
// that everyone hears of, so hosts go on comparing theirs with others, ever more seldom.
func (r *Router) seekDoor() {
	s := &r.self
	if r.now < s.nextDoor {
		return
	}
	s.nextDoor = r.now + min(sampleGap/2+(r.now-r.wokeAt)/16, 5*time.Minute)
	if spare := r.randomLink(func(p *peer) bool {
		return p.link.asDoor && !p.standing.Host && !r.isDoor(p) && p.link.weighed && r.now > p.link.keepUntil
	}); spare != nil {
		r.unlink(spare)
		spare.linkAfter = r.now + linkBackoff
	}
	full := len(s.doors) == wire.MaxDoors
	if full && (crowding(r.worstDoor()) <= 2*doorMargin || !r.standing.Host && !r.worstDoor().onHostLine()) {
		return
	}
	r.askSample(wire.SampleDoors)
	for draw := range 2 * hostDoorDraws {
		shelf := locate.Doors
		if draw >= hostDoorDraws && !full {
			shelf = locate.Hosts
		}
		if l := r.directory.Sample(shelf); l != nil && (l.NAT == nat.Open || r.halfOpen(l)) && !r.sameLine(l) {
			if p := r.peerFor(l.Key); r.candidate(p) {
				r.attempt(p)
				p.link.asDoor = true
				return
			}
		}
	}
}
