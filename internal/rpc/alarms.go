package rpc

import (
	"container/heap"
	"time"
)

// alarms holds the deadlines of all exchanges behind one timer. Nearly every exchange ends before its deadline, and
// the runtime would often wake the process for a timer of its own, even a stopped one.
type alarms struct {
	waiting deadlines
	timer   *time.Timer
	at      time.Time // when the timer fires; zero if it will not
}

// set follows a change of an exchange's deadline.
func (a *alarms) set(now time.Time, x *exchange) {
	if x.place == 0 {
		heap.Push(&a.waiting, x)
	} else {
		heap.Fix(&a.waiting, x.place-1)
	}
	a.wind(now)
}

func (a *alarms) clear(x *exchange) {
	if x.place != 0 {
		heap.Remove(&a.waiting, x.place-1)
	}
}

// wind only ever brings the timer forward.
func (a *alarms) wind(now time.Time) {
	if len(a.waiting) > 0 && (a.at.IsZero() || a.waiting[0].deadline.Before(a.at)) {
		a.at = a.waiting[0].deadline
		a.timer.Reset(a.at.Sub(now))
	}
}

func (a *alarms) ring(now time.Time) {
	for len(a.waiting) > 0 && !now.Before(a.waiting[0].deadline) {
		heap.Pop(&a.waiting).(*exchange).onDeadline(now)
	}
	a.at = time.Time{}
	a.wind(time.Now())
}

// deadlines is a heap, soonest first.
type deadlines []*exchange

func (d deadlines) Len() int { return len(d) }

func (d deadlines) Less(i, j int) bool { return d[i].deadline.Before(d[j].deadline) }

func (d deadlines) Swap(i, j int) {
	d[i], d[j] = d[j], d[i]
	d[i].place, d[j].place = i+1, j+1
}

func (d *deadlines) Push(x any) {
	*d = append(*d, x.(*exchange))
	x.(*exchange).place = len(*d)
}

func (d *deadlines) Pop() any {
	last := len(*d) - 1
	x := (*d)[last]
	x.place, (*d)[last], *d = 0, nil, (*d)[:last]
	return x
}
