package rpc

import (
	"slices"
	"time"
)

const (
	// leastBudget is what all senders together may have in flight to a node that has seen no faster
	// traffic. Many of them wait their turn at home, so it is twice what a 50 Mbit/s downlink with a short buffer
	// holds.
	leastBudget = 1280 << 10
	// tightBudget is the least that losses cut it to.
	tightBudget = 400 << 10
	// creditTrip is the round trip that a budget allows for. A sender further away takes more.
	creditTrip = 80 * time.Millisecond
	// budgetTime sizes the budget of a faster line, with room to grow.
	budgetTime = 150 * time.Millisecond
	// tightSenders must lose packets together. What one or two lose is more likely lost in their own homes.
	tightSenders = 3
	// The budget is cut for firstTight after losses at a rate that may have filled the downlink. Senders that
	// start together can all overflow their own lines, once. Only losses that come back within
	// longTight earn a cut of that length.
	firstTight, longTight = time.Second, 10 * time.Second
	// leastCredit keeps each of very many senders moving.
	leastCredit = 12 << 10
)

// inbound is a message that is arriving.
type inbound struct {
	body    []byte
	have    spans
	train   uint16
	arrived time.Time // the first packet of that train
	latest  time.Time // its latest
}

// take stores a data packet. It ignores one that belongs to a message of another size.
func (n *Node) take(arrived time.Time, x *exchange, p *packet) {
	in := x.in
	if last := len(in.have) - 1; last >= 0 && p.offset > in.have[last].end {
		n.downlink.miss(x.peer, p.offset-in.have[last].end)
	}
	if in.arrived.IsZero() || p.train != in.train {
		in.train, in.arrived = p.train, arrived
	}
	in.latest = arrived
	if p.total == len(in.body) && in.have.add(span{p.offset, p.offset + len(p.data)}, maxSpans) {
		copy(in.body[p.offset:], p.data)
	}
}

func (in *inbound) complete() bool { return in.have.covers(len(in.body)) }

// acknowledge answers the train that is arriving. Its times are those of the device, not of this process:
// a wait for the processor is no queue on the line, and sending less would not shorten it.
func (n *Node) acknowledge(x *exchange, k kind, have spans) {
	n.send(x.peer.key, urgent, &packet{
		kind: k, flags: flagTimed, id: x.id, run: x.run, credit: n.downlink.credit(x.peer), spans: have,
		train:   x.in.train,
		arrival: n.clock(x.in.arrived), held: uint32(max(0, x.in.latest.Sub(x.in.arrived).Microseconds())),
	})
}

// downlink shares the node's downlink among the peers that it expects bulk data from, so that many
// senders who each start at full speed do not overflow it.
type downlink struct {
	senders int
	budget  int
	bytes   int // since start
	missed  int
	losers  []*peer // the first few whose packets were missed
	start   time.Time
	tight   time.Time // until when the budget is cut, after losses
}

func (d *downlink) credit(p *peer) int {
	senders := d.senders
	if p.expected == 0 {
		senders++
	}
	budget := max(d.budget, leastBudget)
	if d.start.Before(d.tight) {
		budget = max(d.budget*9/16, tightBudget)
	}
	return max(budget/senders, leastCredit)
}

func (d *downlink) received(now time.Time, bytes int) {
	if now.Sub(d.start) > budgetTime {
		d.budget -= d.budget / 16
		if len(d.losers) == tightSenders && d.bytes > leastBudget/2 && d.missed > d.bytes/50 {
			d.tighten(now)
		}
		d.start, d.bytes, d.missed, d.losers = now, 0, 0, nil
	}
	d.bytes += bytes
	d.budget = max(d.budget, d.bytes)
}

func (d *downlink) tighten(now time.Time) {
	switch since := now.Sub(d.tight); {
	case since > longTight:
		d.tight = now.Add(firstTight)
	case since > 0 || -since > firstTight:
		d.tight = now.Add(longTight)
	}
}

func (d *downlink) miss(from *peer, bytes int) {
	d.missed += bytes
	if len(d.losers) < tightSenders && !slices.Contains(d.losers, from) {
		d.losers = append(d.losers, from)
	}
}

// expect records whether bulk data is due on an exchange.
func (d *downlink) expect(x *exchange, due bool) {
	if x.due == due {
		return
	}
	x.due = due
	if due {
		x.peer.expected++
		if x.peer.expected == 1 {
			d.senders++
		}
	} else if x.peer.expected--; x.peer.expected == 0 {
		d.senders--
	}
}
