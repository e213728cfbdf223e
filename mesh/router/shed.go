package router

import (
	"time"

	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/wire"
)

// Bulk data that a node passes on is paced by its senders, and when there are too many of them it
// fills this node's line, whose queue then delays and drops everyone's small calls. So while the
// queue stands, the node drops a share of the bulk data itself.
const (
	// standingQueue is above what the pacer keeps, and below the smallest usual buffer.
	standingQueue = 35 * time.Millisecond
	// The share moves by shedStep in each tick. It starts below zero, so that a burst costs nothing.
	shedStep  = 0.06
	shedGrace = 0.24
	maxShed   = 0.8
	// The queue is measured against queueProbes neighbours in each tick in which gaugeAfter bytes passed.
	queueProbes = 3
	gaugeAfter  = 64 << 10
)

type shedding struct {
	pressure float64 // the share to drop, plus shedGrace
	offered  int
	samples  int
	queue    time.Duration // the least of the samples: what they have in common is this node's line

	late, prompt bool // some packet of this tick was read so
}

func (s *shedding) sample(excess time.Duration) {
	if s.samples++; s.samples == 1 || excess < s.queue {
		s.queue = excess
	}
}

// Waited reports how long a packet lay in the socket. A node whose timers are punctual can still be
// seconds behind with its packets, and a queue that stands there counts like one on the line.
func (r *Router) Waited(d time.Duration) {
	s := &r.line.shedding
	r.lag, s.late, s.prompt = max(r.lag, d), s.late || d > starvedLag, s.prompt || d <= starvedLag
}

// sheds decides whether to drop a packet that this node would pass on. Copies go before live data.
func (r *Router) sheds(class pace.Class, size int) bool {
	if class < pace.Live || size < MaxPayload/2 {
		return false
	}
	s := &r.line.shedding
	s.offered += size
	share := s.pressure - shedGrace
	if class > pace.Live {
		share = min(2*share, maxShed)
	}
	if share <= 0 || r.random.Float64() >= share {
		return false
	}
	r.drop(DropCongested)
	return true
}

func (r *Router) tendShedding() {
	s := &r.line.shedding
	behind := s.late && !s.prompt
	s.late, s.prompt = false, false
	switch {
	case s.offered < gaugeAfter:
		*s = shedding{pressure: s.pressure / 2}
		return
	case s.samples < 2 && !behind:
	case s.queue > standingQueue || behind:
		s.pressure, s.samples = min(s.pressure+shedStep, shedGrace+maxShed), 0
	default:
		s.pressure, s.samples = max(s.pressure-shedStep, 0), 0
	}
	s.offered = 0
	for range queueProbes {
		if p := r.randomLink(func(p *peer) bool { return p.standing.Admitted && !nat.Private(p.addr) && !p.addr.Addr().IsLoopback() }); p != nil {
			r.keepalive(p, wire.LinkProbe)
		}
	}
}
