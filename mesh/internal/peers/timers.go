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

// NextWake is the earliest time at which a peer needs attention, or else the next tick. It drops the timers of peers
// whose answers have come in time, as nearly all do: each would wake the process for nothing.
func (tb *Table) NextWake() time.Duration {
	for len(tb.Timers) > 0 && tb.Timers[0].At < tb.NextTick {
		t := tb.Timers[0]
		if p := t.Peer; p.WakeAt == t.At {
			if p.waits() {
				return t.At
			}
			p.WakeAt = 0
		}
		heap.Pop(&tb.Timers)
	}
	return tb.NextTick
}

// waits reports whether a peer has any of the deadlines that Wake is called for.
func (p *Peer) waits() bool {
	return p.Opening != nil || p.Spray != nil || p.Link != nil && len(p.Link.Unacked) > 0 ||
		max(p.DoubtUntil, p.Check.Deadline, p.OwedAt, p.Punch.OpenerAt, p.Punch.Until) != 0
}

// Renew has a peer's hole looked at in the first tick from at on.
func (tb *Table) Renew(p *Peer, at time.Duration) {
	if p.RenewAt == 0 || at < p.RenewAt {
		p.RenewAt = at
		heap.Push(&tb.renewals, timer{at, p})
	}
}

// NextRenewal takes a peer whose time for that has come, or returns nil.
func (tb *Table) NextRenewal() *Peer {
	for len(tb.renewals) > 0 && tb.renewals[0].At <= tb.Now {
		t := tb.renewals[0]
		heap.Pop(&tb.renewals)
		if p := t.Peer; p.RenewAt == t.At && tb.Peers[p.Key] == p {
			p.RenewAt = 0
			return p
		}
	}
	return nil
}

// Due reports whether a deadline has come, and otherwise waits for it. Zero is no deadline.
func (tb *Table) Due(p *Peer, at time.Duration) bool {
	if at > tb.Now {
		tb.Wake(p, at)
	}
	return at != 0 && at <= tb.Now
}
