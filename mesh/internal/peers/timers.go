package peers

import (
	"container/heap"
	"time"
)

type timer struct {
	At   time.Duration
	Peer *Peer
}

// Timers is a heap of the times at which peers need attention.
type Timers []timer

func (t Timers) Len() int { return len(t) }

func (t Timers) Less(i, j int) bool { return t[i].At < t[j].At }

func (t Timers) Swap(i, j int) { t[i], t[j] = t[j], t[i] }

func (t *Timers) Push(x any) { *t = append(*t, x.(timer)) }

func (t *Timers) Pop() any {
	last := len(*t) - 1
	(*t)[last], *t = timer{}, (*t)[:last]
	return nil
}

// Wake has a peer's deadlines looked at no later than at. Each of them then asks again if it must.
func (tb *Table) Wake(p *Peer, at time.Duration) {
	if p.WakeAt == 0 || at < p.WakeAt {
		p.WakeAt = at
		heap.Push(&tb.Timers, timer{at, p})
	}
}

// Due reports whether a deadline has come, and otherwise waits for it. Zero is no deadline.
func (tb *Table) Due(p *Peer, at time.Duration) bool {
	if at > tb.Now {
		tb.Wake(p, at)
	}
	return at != 0 && at <= tb.Now
}
