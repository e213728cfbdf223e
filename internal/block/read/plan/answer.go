package plan

import (
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
)

// Outcome is how a call ended.
type Outcome uint8

// The outcomes.
const (
	Answered   Outcome = iota // with an offer, and with good bytes if that says OK
	BadBytes                  // they failed authentication
	Refused                   // the peer is past its limits on calls
	Unanswered                // it is silent, or the call failed
)

// Progress records that the peer has a call, and that so many bytes of its reply have arrived.
func (p *Planner) Progress(now time.Time, c *Call, received int) {
	if c.alive = true; c.over || received <= max(c.received, block.SmallRequest) { // an offer alone is no larger
		return
	}
	if c.received == 0 {
		c.firstAt = now
	}
	c.received, c.to.byteAt, c.to.state, c.read.begun = received, now, present, true
}

// Ended records the end of a call. It reports whether the call brought bytes that its read still needed.
func (p *Planner) Ended(now time.Time, c *Call, outcome Outcome, offer serve.Offer) (useful bool) {
	if p.now = now; c.over {
		return false
	}
	p.forget(c)
	s := c.to
	s.calledAt, s.wayAt, c.read.plannedAt = now, time.Time{}, time.Time{}
	switch {
	case outcome == Unanswered:
		s.state = silent
		return false
	case outcome == BadBytes:
		s.state, s.liedAt = absent, now
		for _, other := range slices.Clone(c.read.calls) {
			if other.to == s {
				p.cancel(other)
			}
		}
		return false
	case outcome == Refused: // only a source with seconds of bytes to send does that
		s.refusedAt, s.letdowns = now, s.letdowns+heavyLetdown
		s.line.queue.add(now, lineMemory, float64(p.LongSilence))
		return false
	}
	p.offered(c, offer)
	if offer.Status != block.StatusOK || c.Query.Ask {
		return false
	}
	p.late(c, now.Sub(c.sent)-c.estimate.delay-offer.Wait.Duration())
	return p.delivered(c)
}

func (p *Planner) offered(c *Call, o serve.Offer) {
	r, s := c.read, c.to
	has := o.Status == block.StatusOK || o.Status == block.StatusBusy
	if !s.lender {
		p.noteLoans(r, s, o)
		if s.spare() && !r.Patient && (s.state == unknown || c.received > 0) {
			sample := 0.0
			if has {
				sample = 1
			}
			p.spareGauge(r, s).add(p.now, spareMemory, sample)
		}
		r.upload.has[r.holding(s)], r.hostHeard = has, true
		for _, k := range o.Lenders[:min(len(o.Lenders), serve.Referrals)] {
			if lender := p.addLender(r, k); lender != nil && !slices.Contains(lender.referrers, s.key) {
				lender.referrers = append(lender.referrers, s.key)
			}
		}
	}
	if gap := o.Gap.Duration(); gap > 0 && !s.lender {
		r.Gap = min(r.Gap, gap)
	}
	r.supplied = r.supplied || len(o.Lenders) > 0 && !o.Lenders[0].OnDisk && !o.Short
	r.popular = r.popular || o.Popular
	if o.Crowd {
		if r.crowd = true; r.large {
			r.upload.crowdAt = p.now
		}
	}
	if !has {
		s.state = absent
		return
	}
	s.state, s.overloaded = present, o.Overloaded
	p.stated(c, o)
	if o.Status == block.StatusBusy && !c.Query.Ask {
		s.letdowns += min(s.declines, 1)
		s.declines, r.declined = s.declines+1, r.declined || len(o.Lenders) == 0
	}
}

func (p *Planner) delivered(c *Call) (useful bool) {
	r, s, u := c.read, c.to, c.read.upload
	useful = r.missing&c.chunks != 0
	r.missing &^= c.chunks
	r.begun = true
	s.declines, s.letdowns = 0, 0
	u.served[r.Volume] = p.now
	if !s.lender && !s.required() && !s.spare() {
		p.strays.Add(r.Volume, s.key)
	}
	for _, other := range slices.Clone(r.calls) {
		if !other.Query.Ask && other.chunks&r.missing == 0 {
			p.cancel(other)
		}
	}
	if r.missing == 0 {
		p.end(r, nil)
	}
	return useful
}
