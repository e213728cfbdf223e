package router

import (
	"time"

	"keyroute.example/keyroute/mesh/link"
)

// A download from several peers starts on all its paths at once, before any relay has shown a load, so
// two of them often cross one uplink and have half of it each. Only the receiver can see that, and it
// parts them: the sender follows the relay that its acknowledgements come by.
const (
	// partAfter is how long two transfers share an uplink before one moves. A move costs a little
	// reordering, which a short transfer would not win back.
	partAfter = 400 * time.Millisecond
	// partHold is how long packets that still come the old way do not change the relay back.
	partHold = time.Second
	// settleHold outlasts a relayed round trip.
	settleHold = 400 * time.Millisecond
)

// carrying is what bulk data for this node a peer's uplink has lately carried, as sender or as relay.
type carrying struct {
	carriedFor  *peer // the sender of the last packet
	carriedAt   time.Duration
	sharedAt    time.Duration // when it last changed from one sender to another
	sharedSince time.Duration
	heldUntil   time.Duration // the relay to this peer follows none of its packets until then
}

// followRelay takes up the relay that p was heard by. Two ends that had chosen differently would trade
// relays in every round trip for as long as their transfer lasted, so one of them holds still.
func (r *Router) followRelay(p, via *peer) {
	if via != p.relay && r.now < p.heldUntil {
		return
	}
	if via != p.relay && r.id < p.id && r.now-p.bulkAt < bulkPause {
		p.heldUntil = r.now + settleHold
	}
	p.relay, p.relayUntil = via, r.now+p.holeLife()
}

// bulkFrom notes a full packet from p, and moves p to another relay if it has long shared one.
func (r *Router) bulkFrom(p *peer, a *arrival) {
	carrier := p
	if a.kind == link.Relayed && p.relay != nil {
		carrier = p.relay // which p is about to follow, if it has not yet
	} else if a.kind != link.Direct {
		return
	}
	if carrier.carriedFor != p && r.now-carrier.carriedAt < bulkPause {
		if r.now-carrier.sharedAt > bulkPause {
			carrier.sharedSince = r.now
		}
		carrier.sharedAt = r.now
	}
	carrier.carriedFor, carrier.carriedAt = p, r.now
	if carrier == p || carrier.sharedAt != r.now || r.now-carrier.sharedSince < partAfter || r.now < p.heldUntil {
		return
	}
	if other := r.unusedRelay(p); other != nil {
		p.relay, p.relayUntil, p.heldUntil = other, r.now+p.holeLife(), r.now+partHold
		other.carriedFor, other.carriedAt = p, r.now
		carrier.sharedSince = r.now
	}
}

// unusedRelay is the emptiest relay to p that carries nothing for this node. It opens a door that is cold.
func (r *Router) unusedRelay(p *peer) *peer {
	relay, cold := r.emptiestRelay(p, func(d *peer) bool { return r.now-d.carriedAt >= bulkPause })
	if cold != nil {
		r.openDoor(cold)
	}
	return relay
}
