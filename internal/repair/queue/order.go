package queue

import (
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/identity"
)

const (
	// An order is at most OrderBlocks, and ends with the block that passes orderBytes. So that it is worth its call,
	// or keeps up with a writer on a fast line, one for optional or third copies may pass LargeOrder.
	OrderBlocks, orderBytes, LargeOrder = 32, 256 << 10, 1 << 20
	// perSource orders are placed with one source, so that its line never waits for the next.
	// Third copies are mostly small, so more of them go at once.
	perSource, thirdsPerSource = 2, 6
	// maxOrders bounds those under way, and so their memory.
	maxOrders = 32

	// OrderPatience takes an order away from a source that has all but stopped, if another has its blocks.
	OrderPatience = 5 * time.Minute
	// ThirdPatience does the same for third copies. Their last source gets as much again for each megabyte.
	ThirdPatience = 10 * time.Second
	// A source that has stalled an order is the last choice for stallMemory times as long.
	stallMemory = 5
	// One whose home has reached its cap is the last choice for capMemory.
	capMemory = time.Hour
	// headStart is how long third copies are left to the best of their sources.
	headStart = time.Second

	// An order may join a queue of shortQueue on its source's line. One for required copies that is turned away may
	// join a longer one, up to longQueue, as the queue may be for a slow receiver. So may copies of a popular
	// upload, which are what will shorten it.
	shortQueue, longQueue = time.Second, 5 * time.Second
	// A busy source is left alone for a while, which gives the others the first claim on what it has turned away.
	busyPause, optionalPause = 400 * time.Millisecond, 2 * time.Second
)

// source is how a host has lately answered orders.
type source struct {
	stalledUntil time.Time
	cappedUntil  time.Time
	// It has turned away every order of a rank since busySince, and is asked again at busyUntil.
	busySince, busyUntil [ranks]time.Time
}

func (q *Queue) source(host identity.Key) *source {
	if q.sources[host] == nil {
		q.sources[host] = &source{}
	}
	return q.sources[host]
}

// Capped takes a source's word that its home has reached its monthly cap.
func (q *Queue) Capped(now time.Time, host identity.Key) {
	q.source(host).cappedUntil = now.Add(capMemory)
}

// placeOrders gives each free source of a job an order in turn. The receiver chooses who sends each block, so none
// is sent twice, and a source with a busy or shared uplink is simply asked for fewer.
func (q *Queue) placeOrders(j *job) {
	p := j.plan
	for placed := true; placed; {
		placed = false
		for _, host := range p.sources {
			if p.cut || len(p.Wants) == 0 {
				return
			}
			j.rank = p.Wants[0].Rank
			if !q.free(host, j.rank) {
				continue
			}
			if q.now.Sub(p.made) > planLife {
				p.cut = true
				return
			}
			placed = q.placeOrder(j, host) || placed
		}
	}
}

// free reports whether a source may be given an order of a rank. Only orders of that rank or a better one count
// against it, so nothing ever waits for what is less needed.
func (q *Queue) free(host identity.Key, rank Rank) bool {
	all, here := 0, 0
	for _, o := range q.orders {
		switch {
		case o.Rank > rank:
			continue
		case o.Source != host:
		case o.Rank == rank:
			here++
		case o.Rank != Third: // or this order could reach the source first
			return false
		}
		all++
	}
	if all >= maxOrders || here >= ordersPerSource(rank) {
		return false
	}
	until := q.source(host).busyUntil[rank]
	if until.After(q.now) {
		q.wakeAt(until)
		return false
	}
	return q.allows(rank)
}

func ordersPerSource(rank Rank) int {
	if rank == Third {
		return thirdsPerSource
	}
	return perSource
}

// placeOrder orders the first blocks of a job that a source should send, and reports whether there were any.
func (q *Queue) placeOrder(j *job, host identity.Key) bool {
	p := j.plan
	at := slices.IndexFunc(p.Wants, func(w *Want) bool { return q.suits(p, host, w) })
	if at < 0 || !q.free(host, p.Wants[at].Rank) {
		return false
	}
	first := p.Wants[at]
	o := &Order{Key: j.key, Source: host, Rank: first.Rank, job: j}
	blocks, bytes := OrderBlocks, LargeOrder
	if !o.Rank.Optional() { // the last few are shared out too
		blocks = min(blocks, 1+len(p.Wants)/(perSource*len(p.sources)))
	}
	if o.Rank != Third && !o.Rank.Optional() {
		bytes = orderBytes
	}
	p.Wants = slices.DeleteFunc(p.Wants, func(w *Want) bool {
		full := o.bytes >= bytes || len(o.Wants) == blocks
		if full || w.Rank != o.Rank || w.Volume != first.Volume || !q.suits(p, host, w) {
			return false
		}
		o.Wants = append(o.Wants, w)
		o.bytes += w.Size
		o.rivalled = len(w.Sources) > 1
		return true
	})
	o.Insist = q.source(host).cappedUntil.After(q.now)
	o.Within = q.within(host, o.Rank)
	o.Patience = patienceFor(o)
	p.orders++
	q.budget.spend(o.Rank, o.bytes)
	q.orders = append(q.orders, o)
	q.actions.Orders = append(q.actions.Orders, o)
	return true
}

// suits reports whether a source has a block, and no better one does. A source behind a relay is as good as any
// other, since avoiding those overloads the rest.
func (q *Queue) suits(p *plan, host identity.Key, w *Want) bool {
	if !slices.Contains(w.Sources, host) {
		return false
	}
	own := q.standing(p, host)
	isBetter := func(other identity.Key) bool {
		declined := w.Rank == Third && q.source(other).busyUntil[Third].After(q.now) // so it has had its head start
		return q.standing(p, other) < own && !declined
	}
	if !slices.ContainsFunc(w.Sources, isBetter) {
		return true
	}
	if w.Rank != Third {
		return false
	}
	open := p.made.Add(headStart)
	if open.After(q.now) {
		q.wakeAt(open)
		return false
	}
	return true
}

// standing is lower for a better source.
func (q *Queue) standing(p *plan, host identity.Key) int {
	switch {
	case q.source(host).stalledUntil.After(q.now):
		return 4
	case p.local[host]:
		return 0
	case q.source(host).cappedUntil.After(q.now):
		return 3
	case host == p.Prefer:
		return 1
	}
	return 2
}

func (q *Queue) within(host identity.Key, rank Rank) time.Duration {
	from := q.source(host)
	if q.now.Sub(from.busyUntil[rank]) > longQueue { // it has not been asked for a while
		from.busySince[rank] = time.Time{}
	}
	since := from.busySince[rank]
	switch {
	case rank == Popular:
		return longQueue
	case rank.Optional() || since.IsZero():
		return shortQueue
	case rank == Third:
		return shortQueue + q.now.Sub(since)
	}
	return min(shortQueue+q.now.Sub(since), longQueue)
}

func patienceFor(o *Order) time.Duration {
	switch {
	case o.Rank == Third && o.rivalled:
		return ThirdPatience
	case o.Rank == Third:
		return ThirdPatience + ThirdPatience*time.Duration(o.bytes)/(1<<20)
	case o.rivalled || o.Rank.Optional():
		return OrderPatience
	}
	return 0
}

// Ended takes the end of an order, and how long that took. Whatever has not arrived is not asked of that source
// again under this plan, unless the source was only busy.
func (q *Queue) Ended(now time.Time, o *Order, took time.Duration, result Result) {
	p, from := o.job.plan, q.source(o.Source)
	p.orders--
	q.orders = slices.DeleteFunc(q.orders, func(other *Order) bool { return other == o })

	var missing []*Want
	for i, w := range o.Wants {
		if result.Outcome != Answered || result.Fates[i] != Arrived {
			missing = append(missing, w)
		}
	}
	p.report.Arrived += len(o.Wants) - len(missing)
	p.report.Barren[o.Source] = len(missing) > 0
	at, _ := slices.BinarySearchFunc(p.Wants, o.Rank, func(w *Want, rank Rank) int { return int(w.Rank) - int(rank) })
	p.Wants = slices.Insert(p.Wants, at, missing...)

	if result.Outcome == Busy {
		q.budget.spend(o.Rank, -o.bytes)
		from.turnedAway(now, o.Rank)
		return
	}
	from.busySince[o.Rank] = time.Time{}
	if result.Outcome == Stalled {
		from.stalledUntil = now.Add(stallMemory * took)
	}
	if result.Outcome == Answered {
		p.answered(o, result.Fates)
	} else {
		for _, w := range p.Wants {
			w.without(o.Source)
		}
	}
	p.Wants = slices.DeleteFunc(p.Wants, func(w *Want) bool { return len(w.Sources) == 0 })
}

func (s *source) turnedAway(now time.Time, rank Rank) {
	if s.busySince[rank].IsZero() {
		s.busySince[rank] = now
	}
	pause := busyPause
	if rank.Optional() {
		pause = optionalPause
	}
	s.busyUntil[rank] = now.Add(pause)
}

func (p *plan) answered(o *Order, fates []Fate) {
	for i, w := range o.Wants {
		w.without(o.Source)
		switch fates[i] {
		case Arrived:
			if !o.rivalled {
				p.sole += w.Size
			}
		case Excess:
			p.report.Refused = true
			if len(w.Sources) == 0 {
				p.report.Excess = append(p.report.Excess, w)
			}
		case NoRoom:
			p.report.Refused = true
			p.Wants = nil
		case Missing:
		}
	}
	if p.Scarce > 0 && p.sole >= p.Scarce {
		p.cut = true
	}
}

func (w *Want) without(host identity.Key) {
	w.Sources = slices.DeleteFunc(slices.Clone(w.Sources), func(other identity.Key) bool { return other == host })
}
