package rpc

import (
	"slices"
	"time"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// smallMessage is the size up to which a message takes whatever path there is, and one of the
	// Control or Index class leaves at once.
	smallMessage = 16 << 10
	// unpacedLimit is how far ahead of the pacer such messages may run. A flood of them waits, though first in line.
	unpacedLimit = 40 * time.Millisecond
	// largeMessage is the size from which even a Control or Index message is worth a bulk path.
	largeMessage = 160 << 10
	// heldByMesh is how much the mesh holds while it opens a session.
	heldByMesh = 3 * (mesh.MaxPayload - dataHeader)
	// patience orders the messages of one class. Each is ranked as if it had arrived later, by this many times the time
	// that its remaining bytes take to send. At 20 Mbit/s a preview overtakes a block of a megabyte unless that has
	// waited four seconds. Of equal messages the older always wins.
	patience = 10
	// copyTurn gives one train in so many to third copies, which live traffic must not starve.
	copyTurn = 12
	// pathPoll is how often a message that waits for a path looks again.
	pathPoll = 8 * time.Millisecond
	// lanTrain is the most that one segmented send holds.
	lanTrain = 56 << 10
	// trainsPerPass bounds how long the lock is held on a line that is faster than the processor.
	trainsPerPass = 16
)

// enqueue starts sending a message of several packets.
func (n *Node) enqueue(now time.Time, x *exchange, header packet, body message) {
	n.dequeue(x)
	x.out = &outbound{header: header, body: body, queued: now, unsent: spans{{0, body.size()}}, left: body.size()}
	n.queue = append(n.queue, x)
	if p := x.peer; body.size() > smallMessage && !x.stranger && (x.class >= pace.Live || body.size() > largeMessage) {
		n.locate(p)
		if p.path.Kind > mesh.Routed {
			p.connected = time.Time{}
		} else if now.Sub(p.connected) > bulkPathRetry {
			p.connected = now
		}
		n.network.Connect(p.key)
	}
	n.pump(now)
}

func (n *Node) dequeue(x *exchange) {
	if x.out == nil {
		return
	}
	for _, f := range x.out.flights {
		x.peer.inFlight -= f.span.size()
	}
	x.out = nil
	n.queue = slices.DeleteFunc(n.queue, func(y *exchange) bool { return y == x })
}

func (n *Node) atOnce(now time.Time, x *exchange) bool {
	return x.class <= pace.Index && x.out.body.size() <= smallMessage && n.pacer.Behind(now) < unpacedLimit
}

// order ranks messages at the rate that the device sends at now.
type order struct{ perKiB time.Duration }

func (n *Node) order(now time.Time) order { return order{patience * n.pacer.Time(now, 1<<10)} }

func (o order) rank(queued time.Time, left int) time.Time {
	return queued.Add(time.Duration(left) * o.perKiB >> 10)
}

func (o order) before(x, y *exchange) bool {
	if y == nil || x.class != y.class {
		return y == nil || x.class < y.class
	}
	return o.rank(x.out.queued, x.out.left).Before(o.rank(y.out.queued, y.out.left))
}

// room is how many more bytes x may put in flight, or else how soon that may change by itself.
func (n *Node) room(now time.Time, x *exchange) (bytes int, wait time.Duration) {
	p, size := x.peer, x.out.body.size()
	if p.path.Kind <= mesh.Routed {
		n.locate(p)
	}
	switch {
	case p.path.Kind == mesh.NoPath && size > heldByMesh:
		return 0, pathPoll
	case p.path.Kind == mesh.Routed && p.path.Best != mesh.Routed && size > smallMessage &&
		now.Sub(p.connected) < bulkPathWait:
		return 0, pathPoll
	case n.atOnce(now, x):
		return size, 0
	}
	flow := n.flow(p)
	own := flow.Window(now, p.inFlight)
	if x.class >= pace.Repair {
		own = flow.RepairWindow(own)
	}
	window := min(own, int(float64(p.credit)*max(1, flow.Trip().Seconds()/creditTrip.Seconds())))
	// Waiting for room for a fair train keeps acknowledgements from splitting trains ever finer.
	bytes = window - p.inFlight
	if bytes < min(x.out.left, window/4, lanTrain) {
		if window == own {
			flow.Full()
		}
		return 0, 0
	}
	wait = flow.Delay(now)
	if wait > 0 {
		flow.Full()
		return 0, wait
	}
	return bytes, 0
}

// choice is the message to send a train of, or else how long to wait for one.
type choice struct {
	x    *exchange
	size int
	wait time.Duration // zero if only an acknowledgement or a new message can change anything
}

func (c *choice) waitFor(d time.Duration) {
	if c.wait == 0 || d < c.wait {
		c.wait = d
	}
}

// choose picks the next train.
func (n *Node) choose(now time.Time) (c choice) {
	if len(n.queue) == 0 {
		return c
	}
	var first, copies choice
	order := n.order(now)
	for _, x := range n.queue {
		if x.out.left == 0 {
			continue
		}
		room, wait := n.room(now, x)
		switch this := (choice{x: x, size: room}); {
		case wait > 0:
			c.waitFor(wait)
		case room == 0:
		case n.atOnce(now, x) || x.peer.path.Kind == mesh.LAN:
			if order.before(x, c.x) {
				c.x, c.size = x, min(room, lanTrain)
			}
		default:
			if x.class == pace.Copy && order.before(x, copies.x) {
				copies = this
			}
			if order.before(x, first.x) {
				first = this
			}
		}
	}
	if first.x == nil {
		return c
	}
	if delay := n.pacer.Delay(now, first.x.class); delay > 0 {
		c.waitFor(delay)
		return c
	}
	n.turns++
	if n.turns%copyTurn == 0 && copies.x != nil && first.x.class == pace.Live {
		first = copies
	}
	first.size = min(first.size, n.pacer.Train(now, first.x.class))
	return first
}

// pump sends what may leave now, and sets the timer for what may not.
func (n *Node) pump(now time.Time) {
	wait := time.Nanosecond
	for range trainsPerPass {
		c := n.choose(now)
		if c.x == nil {
			wait = c.wait
			break
		}
		n.locate(c.x.peer)
		n.sendNext(now, c.x, c.size)
		now = time.Now()
	}
	if wait > 0 {
		n.pumpTimer.Reset(wait)
	} else {
		n.pumpTimer.Stop()
	}
}

// Backlog implements Endpoint.
func (n *Node) Backlog(class pace.Class, size int) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	now := time.Now()
	return n.pacer.Drain(now, class, int(float64(size+n.ahead(now, class, size))*pace.WireShare))
}

// ahead is how many bytes would go up the line before a new message.
func (n *Node) ahead(now time.Time, class pace.Class, size int) (ahead int) {
	order := n.order(now)
	rank := order.rank(now, size)
	for _, x := range n.queue {
		stalled := x.tries > 1 // its peer has gone quiet, so it will not use the line
		if !stalled && x.peer.path.Kind != mesh.LAN && (x.class < class ||
			x.class == class && (size == 0 || !order.rank(x.out.queued, x.out.left).After(rank))) {
			ahead += x.out.left
		}
	}
	return ahead
}
