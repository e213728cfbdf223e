package pace

import "time"

const (
	// forgetBase is how long the least round trip to a peer is believed. Routes change.
	forgetBase = 10 * time.Minute
	// forgetInherited is how long a queue that the uplink no longer shows is believed to be in a peer's base.
	forgetInherited = 500 * time.Millisecond
)

// gauge measures the queue on the way to one peer, whose clock is not ours.
//
// Changes in one-way delay show the queue in our direction alone, but also drift and jumps of either
// clock. The excess of the round trip over its least needs no second clock, but includes the queue on
// the way back. Each can only overstate, so the queue is the smaller.
type gauge struct {
	at        time.Time // when the last measured train left
	arrival   uint32    // when it arrived, in microseconds of the peer's clock
	queue     time.Duration
	inherited time.Duration // the part of the base delay that is thought to be queue

	least, nextLeast time.Duration // round trips
	leastSince       time.Time
}

// measure returns the queue that a train met. known is the uplink's queue as other peers show it.
func (g *gauge) measure(sent time.Time, arrival uint32, rtt, known time.Duration) time.Duration {
	if g.at.IsZero() {
		*g = gauge{at: sent, arrival: arrival, inherited: min(known, rtt), least: rtt, nextLeast: rtt, leastSince: sent}
		return g.inherited
	}
	if sent.Sub(g.leastSince) > forgetBase {
		g.least, g.nextLeast, g.leastSince = g.nextLeast, rtt, sent
	}
	g.least, g.nextLeast = min(g.least, rtt), min(g.nextLeast, rtt)

	elapsed := sent.Sub(g.at)
	queue := g.queue + time.Duration(int32(arrival-g.arrival))*time.Microsecond - elapsed // the clock wraps
	if elapsed > 5*time.Second {
		queue = rtt - g.least // the clocks have had time to drift
	}
	g.inherited = max(0, g.inherited+min(0, queue))
	// A real queue leaves the base as it drains. One that was never there would stay for good, and look
	// like a queue further on that no cut in the window shortens.
	if g.inherited > known && elapsed > 0 {
		g.inherited = time.Duration(blend(float64(g.inherited), float64(known),
			min(1, elapsed.Seconds()/forgetInherited.Seconds())))
	}
	g.at, g.arrival, g.queue = sent, arrival, max(0, min(queue, rtt-g.least))
	return g.queue + g.inherited
}
