package plan

import (
	"math"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/mesh/identity"
)

// Call is a pull, or with Query.Ask only a question.
type Call struct {
	To    identity.Key
	Query serve.Query
	Punch bool
	Race  bool // its chunks are also on order elsewhere
	// Silent is set in a cancelled call whose peer showed no sign of life for long.
	Silent bool

	read     *Read
	to       *source
	chunks   serve.Chunks // none for a question
	estimate estimate     // when it was sent
	sent     time.Time
	firstBy  time.Time // when bytes should start to arrive
	firstAt  time.Time // when they did
	received int
	alive    bool // the peer has shown that it has the call
	raced    bool // it is late, and no longer counted on
	over     bool
}

// Read is the read that the call is for.
func (c *Call) Read() *Read { return c.read }

// Role says what the peer is to the read.
func (c *Call) Role() string {
	switch s := c.to; {
	case s.keeper:
		return "keeper"
	case s.required():
		return "holder"
	case s.spare():
		return "spare"
	}
	return "other_host"
}

// Referrers is the hosts that named the peer as a keeper.
func (c *Call) Referrers() []identity.Key { return c.to.referrers }

// Outcome is how a call ended.
type Outcome uint8

// The outcomes.
const (
	Answered   Outcome = iota // with an offer, and with good bytes if that says OK
	BadBytes                  // they failed authentication
	Refused                   // the peer is past its limits on calls
	Unanswered                // it is silent, or the call failed
)

func (p *Planner) send(r *Read, s *source, chunks serve.Chunks, q serve.Query) *Call {
	offset, length := chunks.Span(r.BlockSize)
	q.Ref, q.Offset, q.Length = block.Ref{ID: r.Block, Volume: r.Volume}, uint32(offset), uint32(length) //nolint:gosec // inside a block
	c := &Call{To: s.key, Query: q, Punch: true, read: r, to: s, estimate: p.estimate(r, s), sent: p.now}
	r.calls = append(r.calls, c)
	s.calls, s.calledAt, s.peer.calledAt = s.calls+1, p.now, p.now
	p.out.Send = append(p.out.Send, c)
	return c
}

// ask has a source state its queue for one pull.
func (p *Planner) ask(r *Read, s *source) *Call {
	wanted := r.missing & s.has
	if wanted == 0 {
		wanted = r.missing
	}
	return p.send(r, s, wanted.FirstRun(p.PullChunks), serve.Query{Ask: true})
}

func (p *Planner) pull(r *Read, s *source, chunks serve.Chunks) {
	race := slices.ContainsFunc(r.calls, func(c *Call) bool { return c.chunks&chunks != 0 })
	c := p.send(r, s, chunks, serve.Query{Refer: !s.keeper && !r.hostHeard && (p.loaded() || p.crowded(r)) && !p.way(s.peer).LAN})
	e, queue := c.estimate, p.longestQueue(r, s, c.estimate)
	c.chunks, c.Race = chunks, race
	c.Query.Within = block.ToMillis(queue + time.Duration(e.ahead+int(c.Query.Length))*e.byteTime)
	if !r.large && s.state != present {
		c.Query.Behind = block.ToMillis(p.BlindOvertake)
	}
	c.firstBy = p.now.Add(e.delay + e.wait() - e.queue + queue)
	s.pulls = append(s.pulls, c)
	p.races.Earn()
}

// longestQueue is the most of other readers' bytes that a pull should wait behind.
func (p *Planner) longestQueue(r *Read, s *source, e estimate) time.Duration {
	if s.state != present && !r.upload.has[s.key] || s.state != present && !r.Patient {
		return p.BlindQueue
	}
	longest := max(e.queue, s.queue)*3/2 + time.Duration(max(1, s.declines))*p.Slack
	if p.crowded(r) {
		longest = min(longest, p.crowdQueue(r))
	}
	return longest
}

// forget takes a call off the books.
func (p *Planner) forget(c *Call) {
	isCall := func(other *Call) bool { return other == c }
	c.over = true
	c.read.calls, c.to.pulls = slices.DeleteFunc(c.read.calls, isCall), slices.DeleteFunc(c.to.pulls, isCall)
	c.to.calls--
}

func (p *Planner) cancel(c *Call) {
	if p.forget(c); c.raced {
		c.Silent = !c.alive && c.to.byteAt.Before(c.sent)
		p.late(c, p.now.Sub(c.sent)-c.estimate.delay-c.estimate.queue)
	}
	p.out.Cancel = append(p.out.Cancel, c)
}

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
	s.calledAt, c.read.plannedAt = now, time.Time{}
	switch {
	case outcome == Unanswered:
		s.state = silent
		return false
	case outcome == BadBytes:
		s.state = absent
		for _, other := range slices.Clone(c.read.calls) {
			if other.to == s {
				p.cancel(other)
			}
		}
		return false
	case outcome == Refused: // only a source with seconds of bytes to send does that
		s.refusedAt = now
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
	if !s.keeper {
		if s.spare() && !r.Patient && (s.state == unknown || c.received > 0) {
			sample := 0.0
			if has {
				sample = 1
			}
			p.spareGauge(r, s).add(p.now, spareMemory, sample)
		}
		r.upload.has[s.key], r.hostHeard = has, true
		for _, k := range o.Keepers[:min(len(o.Keepers), serve.Referrals)] {
			if keeper := p.addKeeper(r, k); keeper != nil && !slices.Contains(keeper.referrers, s.key) {
				keeper.referrers = append(keeper.referrers, s.key)
			}
		}
	}
	if gap := o.Gap.Duration(); gap > 0 && !s.keeper {
		r.Gap = min(r.Gap, gap)
	}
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
		s.declines, r.declined = s.declines+1, r.declined || len(o.Keepers) == 0
	}
}

func (p *Planner) delivered(c *Call) (useful bool) {
	r, s, u := c.read, c.to, c.read.upload
	useful = r.missing&c.chunks != 0
	r.missing, r.begun, s.served, s.declines = r.missing&^c.chunks, true, true, 0
	u.served[r.Volume] = p.now
	if !s.keeper && !s.required() && !s.spare() {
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

// quiet is how long a pull's source has sent this gateway nothing, when it should have. A source that queues a
// pull says so at once.
func (c *Call) quiet(now time.Time) time.Duration {
	due := c.firstBy
	switch {
	case c.received > 0:
		due = c.firstAt
	case !c.alive:
		due = c.sent.Add(c.estimate.delay*3/2 + c.estimate.queue/4)
	}
	return min(now.Sub(due), now.Sub(c.to.byteAt))
}

// stalled reports whether a pull's source has been quiet for longer than a lost packet explains.
func (c *Call) stalled(now time.Time) bool {
	const lostPacket = 100 * time.Millisecond
	return c.quiet(now) > lostPacket+c.estimate.delay/2
}

// remaining is how much longer a pull will take, going by its pace. It is zero while there is no sign of trouble.
func (p *Planner) remaining(c *Call) time.Duration {
	now := p.now
	const judgeAfter = 150 * time.Millisecond
	length := time.Duration(c.Query.Length)
	switch {
	case c.stalled(now) && c.alive:
		return (length-time.Duration(c.received))*c.estimate.perByte() + c.quiet(now)*3/2
	case c.stalled(now):
		// The longer a source has been quiet, the longer it is likely to stay so.
		return length*c.estimate.perByte() + 4*c.quiet(now)
	case c.received == 0 || now.Sub(c.firstAt) < judgeAfter:
		return 0
	}
	pace := float64(now.Sub(c.firstAt)) / float64(c.received)
	return time.Duration(math.Max(0, pace*float64(int(length)-c.received)))
}

// raceLate stops counting on pulls that another source would beat. When everything is slow, racing every
// pull would double the load that made it so. Races are therefore rationed, unless the source seems gone.
func (p *Planner) raceLate(r *Read) {
	for _, c := range r.calls {
		if c.Query.Ask || c.raced {
			continue
		}
		remaining := p.remaining(c)
		gone := c.quiet(p.now) > p.LongSilence+2*p.usualQueue() || c.stalled(p.now) && p.way(c.to.peer).Doubted
		if !gone && (remaining < p.RaceMargin || p.crowded(r)) {
			continue
		}
		beaten := slices.ContainsFunc(p.usable(r, c.chunks), func(s *source) bool {
			return s != c.to && p.estimate(r, s).finish(int(c.Query.Length))+p.RaceMargin+2*p.usualQueue() < remaining
		})
		// Half of the budget is kept for sources that have gone quiet.
		reserve := p.races.Burst / 2
		if c.stalled(p.now) {
			reserve = 0
		}
		sibling := slices.ContainsFunc(c.to.pulls, func(o *Call) bool { return o.raced }) && c.stalled(p.now)
		c.raced = gone || beaten && (sibling || p.races.Take(p.now, 1, reserve))
	}
}
