package plan

import (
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
	case s.onDisk:
		return "lent_disk"
	case s.lender:
		return "lender"
	case s.required():
		return "holder"
	case s.spare():
		return "spare"
	}
	return "other_host"
}

// Referrers is the hosts that named the peer as a lender.
func (c *Call) Referrers() []identity.Key { return c.to.referrers }

func (p *Planner) send(r *Read, s *source, chunks serve.Chunks, q serve.Query) *Call {
	offset, length := chunks.Span(r.BlockSize, r.ChunkSize())
	q.Ref, q.Offset, q.Length = block.Ref{ID: r.Block, Volume: r.Volume}, uint32(offset), uint32(length) //nolint:gosec // inside a block
	q.Lendable = r.broker != nil && !s.lender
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
	c := p.send(r, s, chunks, serve.Query{Refer: !s.lender && !r.hostHeard && (p.loaded() || p.crowded(r)) && !p.way(s.peer).LAN})
	e, queue := c.estimate, p.longestQueue(r, s, c.estimate)
	c.chunks, c.Race = chunks, race
	c.Query.Within = block.ToMillis(queue + time.Duration(e.ahead+int(c.Query.Length))*e.byteTime)
	if !r.large && s.state != present {
		c.Query.Behind = block.ToMillis(max(p.BlindOvertake, 2*p.usualQueue()))
	}
	c.firstBy = p.now.Add(e.delay + e.wait() - e.queue + queue)
	s.pulls = append(s.pulls, c)
	p.races.Earn()
}

// longestQueue is the most of other readers' bytes that a pull should wait behind.
func (p *Planner) longestQueue(r *Read, s *source, e estimate) time.Duration {
	if known := s.state == present || r.Patient && r.upload.has[r.holding(s)]; !known {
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
