package plan

import (
	"math"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/mesh/identity"
)

// gauge is a mean of samples that fade.
type gauge struct {
	sum, weight, last float64
	at                time.Time
}

func fading(age, memory time.Duration) float64 {
	return math.Exp(-float64(max(age, 0)) / float64(memory))
}

func (g *gauge) add(now time.Time, memory time.Duration, sample float64) {
	kept := fading(now.Sub(g.at), memory)
	// Bounding the weight lets a gauge that is fed often follow a change as well.
	const mostWeight = 24
	kept *= min(1, mostWeight/(g.weight*kept+1))
	*g = gauge{g.sum*kept + sample, g.weight*kept + 1, sample, now}
}

func (g *gauge) samples(now time.Time, memory time.Duration) float64 {
	return g.weight * fading(now.Sub(g.at), memory)
}

// mean counts the prior as one sample that never fades.
func (g *gauge) mean(now time.Time, memory time.Duration, prior float64) float64 {
	kept := fading(now.Sub(g.at), memory)
	return (g.sum*kept + prior) / (g.weight*kept + 1)
}

// current is the last sample while that is fresh, and turns into the mean as it ages.
func (g *gauge) current(now time.Time, prior float64) float64 {
	fresh := fading(now.Sub(g.at), freshFor)
	return fresh*g.last + (1-fresh)*g.mean(now, lineMemory, prior)
}

// line is an uplink, as its devices have stated it. The laptops of a home share one.
type line struct {
	queue, behind, byteTime gauge
}

// peer is what all reads know of a source.
type peer struct {
	key       identity.Key
	line      *line
	lateness  gauge   // beyond its word, for each byte: what relays, losses and this gateway's own line add
	pulls     []*Call // in progress
	byteAt    time.Time
	calledAt  time.Time
	liedAt    time.Time // when it last sent bad bytes
	refusedAt time.Time // when it last was past its limits on calls

	cachedWay Way
	wayAt     time.Time
}

func (p *Planner) way(to *peer) Way {
	const reuse = 100 * time.Millisecond // or until a call to it ends
	if p.now.Sub(to.wayAt) >= reuse {
		to.cachedWay, to.wayAt = p.world.Way(to.key), p.now
	}
	return to.cachedWay
}

// onOrder is the bytes that a peer has yet to send this gateway, ahead of a pull for a large read or a small one.
func (to *peer) onOrder(large bool) (bytes int) {
	for _, c := range to.pulls {
		if large || !c.read.large {
			bytes += int(c.Query.Length) - c.received
		}
	}
	return max(bytes, 0)
}

// estimate is when a source would deliver, counted from now.
type estimate struct {
	delay    time.Duration // of the path
	queue    time.Duration // of other readers' bytes
	behind   time.Duration // of the larger replies that it would overtake
	byteTime time.Duration // on its line
	lateness time.Duration // for each byte
	ahead    int           // bytes of this gateway's
}

func (p *Planner) estimate(r *Read, s *source) estimate {
	way := p.way(s.peer)
	usual := float64(p.usualQueue())
	if s.lender {
		usual = p.lenderQueue.mean(p.now, loadMemory, 0)
	}
	e := estimate{
		delay: way.Delay, ahead: s.onOrder(r.large),
		queue:    time.Duration(s.line.queue.current(p.now, usual)),
		behind:   time.Duration(s.line.behind.current(p.now, usual)),
		byteTime: time.Duration(s.line.byteTime.current(p.now, p.byteTime.mean(p.now, lineMemory, float64(block.UsualByteTime)))),
		lateness: time.Duration(s.lateness.current(p.now, p.latenessOn(way).mean(p.now, lineMemory, 0))),
	}
	if way.LAN && s.line.queue.at.IsZero() {
		e.queue, e.byteTime = 0, e.byteTime/8
	}
	return e
}

func (p *Planner) latenessOn(way Way) *gauge {
	return &p.lateness[min(way.Relays, 1)]
}

// perByte is what each further byte adds.
func (e estimate) perByte() time.Duration { return max(e.byteTime+e.lateness, 1) }

// wait is how much later than from an idle source the first new byte would come.
func (e estimate) wait() time.Duration {
	return e.queue + time.Duration(e.ahead)*e.perByte() + lateBytes*e.lateness
}

// finish is when so many more bytes would have come.
func (e estimate) finish(bytes int) time.Duration {
	return e.delay + e.wait() + time.Duration(bytes)*e.perByte()
}

// stated takes in what a source has said of its line.
func (p *Planner) stated(c *Call, o serve.Offer) {
	s, wait, byteTime := c.to, o.Wait.Duration(), max(1, time.Duration(o.ByteNanos))
	s.queue = max(0, wait-time.Duration(c.estimate.ahead+int(c.Query.Length))*byteTime)
	// An offer that comes with bytes is as old as their wait.
	at := p.now
	if made := c.sent.Add(c.estimate.delay); made.Before(at) && c.received > 0 {
		at = made
	}
	if !at.Before(s.line.queue.at) {
		s.line.queue.add(at, lineMemory, float64(s.queue))
		s.line.behind.add(at, lineMemory, float64(max(0, o.Behind.Duration()-time.Duration(s.onOrder(true))*byteTime)))
		s.line.byteTime.add(at, lineMemory, float64(byteTime))
	}
	if p.way(s.peer).LAN {
		return
	}
	p.byteTime.add(p.now, lineMemory, float64(min(byteTime, 4*block.UsualByteTime)))
	all := &p.hostQueue
	if s.lender {
		all = &p.lenderQueue
	}
	all.add(p.now, loadMemory, float64(min(s.queue, p.OverloadWait))) // one swamped line must not speak for all
}

// late takes in how much later a pull was than its source's word.
func (p *Planner) late(c *Call, by time.Duration) {
	perByte := float64(max(by, 0)) / float64(lateBytes+c.estimate.ahead+int(c.Query.Length))
	c.to.lateness.add(p.now, lineMemory, perByte)
	p.latenessOn(p.way(c.to.peer)).add(p.now, lineMemory, min(perByte, float64(2*block.UsualByteTime)))
}
