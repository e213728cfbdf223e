package overlay

// A new device is a stranger until it has shown over a link that it is admitted. So strangers at one address take turns
// at its links, in the order in which they asked.

import (
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// guestTurn is how long a stranger keeps its link while others at its address wait.
	guestTurn = 10 * time.Second
	// maxWaiters wait at one address. One that has not asked again in waiterLife loses its place.
	maxWaiters = 64
	waiterLife = linkBackoff + guestTurn
)

type waiter struct {
	id    wire.ID
	asked time.Duration
}

// takeTurn frees a link for a stranger whose address has all that it may, or else gives it a place in the queue.
func (ov *Overlay) takeTurn(p *peers.Peer) bool {
	source := ov.SourceOf(p)
	var served []*peers.Peer // oldest first
	for _, q := range ov.Links {
		if !q.Standing.Admitted && ov.SourceOf(q) == source && q.Link.Up() && ov.Now-q.Link.Since() >= guestTurn {
			served = append(served, q)
		}
	}
	queue := slices.DeleteFunc(ov.queues[source], func(w waiter) bool { return ov.Now-w.asked > waiterLife })
	place := slices.IndexFunc(queue, func(w waiter) bool { return w.id == p.ID })
	if place < 0 {
		place, queue = len(queue), append(queue, waiter{id: p.ID})
	}
	queue[place].asked = ov.Now
	isNext := place < len(served)
	if isNext {
		queue = slices.Delete(queue, place, place+1)
		ov.unlink(served[0])
	}
	ov.queues[source] = queue[:min(len(queue), maxWaiters)]
	return isNext
}
