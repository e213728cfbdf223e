package traverse

import (
	"time"

	"keyroute.example/keyroute/mesh/internal/peers"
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

// followRelay takes up the relay that p was heard by. Two ends that had chosen differently would trade
// relays in every round trip for as long as their transfer lasted, so one of them holds still.
func (ps *Paths) followRelay(p, via *peers.Peer) {
	if via != p.Relay && ps.Now < p.HeldUntil {
		return
	}
	if via != p.Relay && ps.ID < p.ID && ps.Now-p.BulkAt < bulkPause {
		p.HeldUntil = ps.Now + settleHold
	}
	p.Relay, p.RelayUntil = via, ps.Now+p.HoleLife()
}

// SendsBy notes the relay that bulk data for p takes. If this node has just chosen it, the peer's packets still come
// by the old one for a round trip, and must not undo the choice.
func (ps *Paths) SendsBy(p, relay *peers.Peer) {
	if relay != p.Relay && p.Relay != nil {
		p.HeldUntil = max(p.HeldUntil, ps.Now+settleHold)
	}
	p.Relay = relay
}

// BulkFrom notes a full packet from p, and moves p to another relay if it has long shared one.
func (ps *Paths) BulkFrom(p *peers.Peer, a *peers.Arrival) {
	carrier := p
	if a.Kind == link.Relayed && p.Relay != nil {
		carrier = p.Relay // which p is about to follow, if it has not yet
	} else if a.Kind != link.Direct {
		return
	}
	if carrier.CarriedFor != p && ps.Now-carrier.CarriedAt < bulkPause {
		if ps.Now-carrier.SharedAt > bulkPause {
			carrier.SharedSince = ps.Now
		}
		carrier.SharedAt = ps.Now
	}
	carrier.CarriedFor, carrier.CarriedAt = p, ps.Now
	if carrier == p || carrier.SharedAt != ps.Now || ps.Now-carrier.SharedSince < partAfter || ps.Now < p.HeldUntil {
		return
	}
	if other := ps.unusedRelay(p); other != nil {
		p.Relay, p.RelayUntil, p.HeldUntil = other, ps.Now+p.HoleLife(), ps.Now+partHold
		other.CarriedFor, other.CarriedAt = p, ps.Now
		carrier.SharedSince = ps.Now
	}
}

// unusedRelay is the emptiest relay to p that carries nothing for this node. It opens a public relay that is cold.
func (ps *Paths) unusedRelay(p *peers.Peer) *peers.Peer {
	relay, cold := ps.emptiestRelay(p, func(d *peers.Peer) bool { return ps.Now-d.CarriedAt >= bulkPause })
	if cold != nil {
		ps.openPublicRelay(cold)
	}
	return relay
}
