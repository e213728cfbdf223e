package pace

import "time"

// sampleSpan is how old the previous sample may be and still filter the next.
const sampleSpan = 100 * time.Millisecond

// Reference is a peer whose delay shows the queue on the uplink. The peers that receive bulk data are
// unfit for that: most are met for the first time behind the very queue that is to be measured, and
// may have a bottleneck of their own. A reference is a standing neighbour, whose base delay is known
// from quiet moments. It is not safe for concurrent use.
type Reference struct {
	pacer *Pacer
	gauge gauge
}

// NewReference starts measuring a peer. Probes should go to two or more references in turn.
func (p *Pacer) NewReference() *Reference { return &Reference{pacer: p} }

// Observe takes in the answer to a probe that left in the given state and arrived at the given microsecond of the
// peer's clock.
func (r *Reference) Observe(now time.Time, probe ProbeState, arrival uint32) {
	rtt := now.Sub(probe.At)
	if rtt > longestTrip {
		return
	}
	p := r.pacer
	p.mu.Lock()
	defer p.mu.Unlock()
	s := sample{probe: probe, queue: r.gauge.measure(probe.At, arrival, rtt, p.uplink.queueAt(now))}
	previous := p.sample
	if !probe.At.After(previous.probe.At) {
		return
	}
	p.yielder.vary(s.queue - previous.queue)
	// Every peer is behind the uplink, so the lesser of two samples bounds its queue. That removes
	// jitter, a late wake-up, and a queue at one of the two peers.
	p.sample = s
	if probe.At.Sub(previous.probe.At) < sampleSpan {
		s.queue = min(s.queue, previous.queue)
	}
	p.yielder.observe(now, s, p.uplink.line, min(p.limit, p.uplink.rate(now)*1.1))
	p.uplink.observe(now, s)
}
