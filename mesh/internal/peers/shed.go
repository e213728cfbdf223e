package peers

import (
	"time"

	"keyroute.example/keyroute/mesh/pace"
)

// Bulk data that a node passes on is paced by its senders, and when there are too many of them it
// fills this node's line, whose queue then delays and drops everyone's small calls. So while the
// queue stands, the node drops a share of the bulk data itself.
const (
	// StandingQueue is above what the pacer keeps, and below the smallest usual buffer.
	StandingQueue = 35 * time.Millisecond
	// The share moves by ShedStep in each tick. It starts below zero, so that a burst costs nothing.
	ShedStep  = 0.06
	ShedGrace = 0.24
	MaxShed   = 0.8
	// The queue is measured against QueueProbes neighbours in each tick in which GaugeAfter bytes passed.
	QueueProbes = 3
	GaugeAfter  = 64 << 10
)

type Shedding struct {
	Pressure float64 // the share to drop, plus shedGrace
	Offered  int
	Samples  int
	Queue    time.Duration // the least of the samples: what they have in common is this node's line

	Late, Prompt bool // some packet of this tick was read so
}

func (s *Shedding) Sample(excess time.Duration) {
	if s.Samples++; s.Samples == 1 || excess < s.Queue {
		s.Queue = excess
	}
}

// Waited reports how long a packet lay in the socket. A node whose timers are punctual can still be
// seconds behind with its packets, and a queue that stands there counts like one on the line.
func (tb *Table) Waited(d time.Duration) {
	s := &tb.Line.Shedding
	tb.Lag, s.Late, s.Prompt = max(tb.Lag, d), s.Late || d > starvedLag, s.Prompt || d <= starvedLag
}

// Sheds decides whether to drop a packet that this node would pass on. Copies go before live data.
func (tb *Table) Sheds(class pace.Class, size int) bool {
	if class < pace.Live || size < MaxPayload/2 {
		return false
	}
	s := &tb.Line.Shedding
	s.Offered += size
	share := s.Pressure - ShedGrace
	if class > pace.Live {
		share = min(2*share, MaxShed)
	}
	if share <= 0 || tb.Random.Float64() >= share {
		return false
	}
	tb.Drop(DropCongested)
	return true
}
