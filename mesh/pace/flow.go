package pace

import "time"

// Route says which queues lie between the device and a peer.
type Route uint8

// The routes.
const (
	Routed  Route = iota // the uplink, and then those of several other homes
	Relayed              // the uplink and one other
	Direct               // the uplink and the peer's downlink
	Local                // neither
)

const (
	minWindow = 8 * packet
	maxWindow = 16 << 20
	// firstWindow lets a typical photo preview leave without waiting for an acknowledgement.
	firstWindow = 192 << 10
	// firstTrip is the least round trip that a first window allows for.
	firstTrip = 90 * time.Millisecond
	// A flow may keep farBytes and farQueue in a queue beyond the uplink. A fixed number of bytes each
	// gives the flows through one relay equal shares.
	farBytes = 24 << 10
	farQueue = 15 * time.Millisecond
	// forgetWindow is the pause after which a flow starts afresh.
	forgetWindow = 700 * time.Millisecond
	// longestTrip is beyond any buffer. A longer round trip means that one end was stopped.
	longestTrip = 3 * time.Second
)

// Receipt is a receiver's answer to a train.
type Receipt struct {
	Sent      time.Time
	Arrival   uint32        // of the train's first packet, in microseconds of the receiver's clock
	Held      time.Duration // from then until its last
	Spread    int           // bytes of the train that arrived during Held; zero if it lost any
	Delivered int           // bytes of this and earlier trains, counted once
	Lost      int
}

// Flow is the way to one peer over one route. It limits the bytes in flight when the bottleneck is
// beyond the uplink. It is not safe for concurrent use.
type Flow struct {
	pacer  *Pacer
	route  Route
	gauge  gauge
	window int
	yield  int // the window of repair, which leaves no queue in another home
	first  int
	heard  time.Time
	round  round
	trip   time.Duration // the mean of the last round
	next   time.Time
}

// round sums the receipts of one round trip.
type round struct {
	start           time.Time
	delivered, lost int
	excess          time.Duration // the queue beyond the uplink, summed
	trips           time.Duration // summed
	own             time.Duration // the longest queue on the uplink
	receipts        int
	full            bool
}

// NewFlow starts a flow at the rate of the uplink: there is no slow start. rtt may be a guess, or zero.
func (p *Pacer) NewFlow(route Route, rtt time.Duration) *Flow {
	f := &Flow{pacer: p, route: route, first: firstWindow, yield: minWindow}
	if route == Relayed || route == Direct {
		f.first = int(min(max(firstWindow, p.Rate()*(max(rtt, firstTrip)+2*farQueue).Seconds()), 3*firstWindow))
	}
	f.window = f.first
	return f
}

// Follow starts the flow from where another to the same peer has got to. Paths change most when the
// neighbourhood is overloaded, which is no time to forget it.
func (f *Flow) Follow(old *Flow) {
	if old.window < old.first && f.route <= old.route {
		f.window, f.heard = min(f.first, 2*old.window), old.heard
	}
}

// Silent records that trains have gone unanswered twice in a row.
func (f *Flow) Silent(now time.Time) { f.window, f.heard = max(minWindow, f.window/4), now }

// Window is how many bytes may be unacknowledged. Queues further on do not outlast a pause, and so
// neither does a window that they have cut.
func (f *Flow) Window(now time.Time, inFlight int) int {
	if inFlight == 0 && f.window < f.first && now.Sub(f.heard) > forgetWindow {
		f.window, f.heard = f.first, now
	}
	return f.window
}

// Sent records a train. Once a queue further on has cut the window, the window is spread over most of a
// round trip: acknowledgements come in bunches, and trains that followed them would land in that queue at once.
func (f *Flow) Sent(now time.Time, bytes int) {
	if f.window < f.first && f.route != Local {
		f.next = now.Add(f.trip * time.Duration(3*bytes) / time.Duration(4*f.window))
	}
}

// Delay is how long the next train must wait. It is not positive if the train may leave now.
func (f *Flow) Delay(now time.Time) time.Duration { return until(now, f.next) }

// Trip is the round trip without queues, or zero if none has been measured.
func (f *Flow) Trip() time.Duration { return f.gauge.least }

// RepairWindow narrows Window for repair, which also yields to the traffic of a relay's home.
func (f *Flow) RepairWindow(window int) int {
	if f.route == Direct || f.route == Local {
		return window
	}
	return min(window, f.yield)
}

// Full records that the window held back a train.
func (f *Flow) Full() { f.round.full = true }

// Observe takes in a receipt.
func (f *Flow) Observe(now time.Time, r Receipt) {
	rtt := now.Sub(r.Sent) - r.Held
	if rtt < 0 || now.Sub(r.Sent) > longestTrip {
		return
	}
	f.heard = now
	var own time.Duration
	if f.route != Local {
		own = f.pacer.report(now, r, f)
	}
	queue := f.gauge.measure(r.Sent, r.Arrival, rtt, own)
	if f.round.start.IsZero() || r.Sent.Sub(f.round.start) > rtt+freshFor {
		f.round = round{start: now, full: f.round.full}
		return
	}
	f.round.delivered += r.Delivered
	f.round.lost += r.Lost
	f.round.excess += queue - own
	f.round.own = max(f.round.own, own)
	f.round.trips += rtt
	f.round.receipts++
	if r.Sent.Before(f.round.start) || !now.After(f.round.start) {
		return
	}
	f.resize(now.Sub(f.round.start))
	f.round = round{start: now}
}

func (f *Flow) resize(elapsed time.Duration) {
	rate := float64(f.round.delivered) / elapsed.Seconds()
	excess, trip := f.round.excess/time.Duration(f.round.receipts), f.round.trips/time.Duration(f.round.receipts)
	f.trip = trip
	doubt := max(0, f.round.own-longQueue/2) / 2 // a long queue on the uplink moves fast, and is measured late
	fit := int(min(rate*(trip-excess+farQueue).Seconds(), maxWindow)) + farBytes
	if excess >= yieldQueue {
		f.yield = max(2*packet, f.yield*6/10)
	} else if f.round.full {
		f.yield = min(f.window, f.yield+f.yield/8+2*packet)
	}
	switch {
	case overflowed(f.round.delivered, f.round.lost) && (f.route != Direct || f.round.own < longQueue/2):
		f.window = min(f.window, f.round.delivered+f.round.lost) * 7 / 10
	case excess > farQueue+doubt:
		f.window = max(f.window/2, min(fit, f.window+farBytes/4))
	case f.round.full && excess < farQueue/2+doubt:
		f.window += f.window / 3
	case f.round.full:
		f.window += farBytes / 4
	}
	f.window = min(max(f.window, minWindow), maxWindow)
}
