package peers

import (
	"time"

	"keyroute.example/keyroute/mesh/pace"
)

// Bulk data that a node passes on is paced by its senders, and when there are too many of them it
// fills this node's line, whose queue then delays and drops everyone's small calls. So while the
// queue stands, the node drops a share of the bulk data itself. A node that paces what it passes on does so only when
// its processor is behind: the queue that it measures includes its neighbours', and at a peak all of them have one.
const (
	// standingQueue is above what the pacer keeps, and below the smallest usual buffer.
	standingQueue = 35 * time.Millisecond
	// The share moves by shedStep in each tick. It starts below zero, so that a burst costs nothing.
	shedStep  = 0.06
	shedGrace = 0.24
	maxShed   = 0.8
	// The queue is measured in each tick in which gaugeAfter bytes passed.
	gaugeAfter = 64 << 10
	// A queue of fullQueue shows a full line, whatever its rate was thought to be. That fades by strainFade in each
	// tick.
	fullQueue  = 2 * standingQueue
	strainFade = 0.9
)

// Shedding is what a node knows of the queue that it makes by passing data on.
type Shedding struct {
	pressure float64 // the share to drop, plus shedGrace
	offered  int
	samples  int
	queue    time.Duration // the least of the samples: what they have in common is this node's line

	strain float64 // how full the queue has lately shown the line to be, from 0 to 1

	late, prompt bool // some packet of this tick was read so
}

// Sample takes the part of a neighbour's round trip that was spent in queues.
func (s *Shedding) Sample(excess time.Duration) {
	s.samples++
	if s.samples == 1 || excess < s.queue {
		s.queue = excess
	}
}

// Waited reports how long a packet lay in the socket. A node whose timers are punctual can still be
// seconds behind with its packets, and a queue that stands there counts like one on the line.
func (tb *Table) Waited(d time.Duration) {
	s := &tb.Line.Shedding
	tb.Lag, s.late, s.prompt = max(tb.Lag, d), s.late || d > starvedLag, s.prompt || d <= starvedLag
}

// Sheds decides whether to drop a packet that this node would pass on. Copies go before live data.
func (tb *Table) Sheds(class pace.Class, size int) bool {
	if class < pace.Live || size < MaxPayload/2 {
		return false
	}
	s := &tb.Line.Shedding
	s.offered += size
	share := s.pressure - shedGrace
	if class > pace.Live {
		share = min(2*share, maxShed)
	}
	if share <= 0 || tb.Random.Float64() >= share {
		return false
	}
	tb.Drop(DropCongested)
	return true
}

// Tick moves the share to drop, and reports whether the queue is worth measuring again.
func (s *Shedding) Tick(paced bool) bool {
	behind := s.late && !s.prompt
	s.late, s.prompt, s.strain = false, false, s.strain*strainFade
	if s.offered < gaugeAfter {
		*s = Shedding{pressure: s.pressure / 2, strain: s.strain}
		return false
	}
	s.offered = 0
	if s.samples < 2 && !behind {
		return true
	}
	if s.samples >= 2 {
		s.strain = max(s.strain, min(float64(s.queue)/float64(fullQueue), 1))
	}
	if s.queue > standingQueue && !paced || behind {
		s.pressure = min(s.pressure+shedStep, shedGrace+maxShed)
	} else {
		s.pressure = max(s.pressure-shedStep, 0)
	}
	s.samples = 0
	return true
}
