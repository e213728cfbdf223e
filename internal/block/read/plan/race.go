package plan

import (
	"slices"
	"time"
)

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
	return min(now.Sub(due), now.Sub(c.to.byteAt)) - c.grace()
}

// grace is how much later than its word a source with a long queue may be: smaller replies overtake for as long as a
// pull waits. If the source has gone meanwhile, the call fails.
func (c *Call) grace() time.Duration {
	if wait := c.firstBy.Sub(c.sent); c.alive && wait > longQueue {
		return 2 * wait
	}
	return 0
}

// Queued reports whether a read waits for a source that has one of this gateway's pulls in a long queue. That pull's turn may come
// far later than the source said, so it counts however late it is. The call fails if the source goes, or sends nothing for minutes.
func (r *Read) Queued() bool {
	return slices.ContainsFunc(r.sources, func(s *source) bool {
		return (s.state == present || s.state == unknown && s.required()) && slices.ContainsFunc(s.pulls, (*Call).queued)
	})
}

func (c *Call) queued() bool {
	return c.grace() > 0 || c.alive && c.to.line.queue.last > float64(longQueue)
}

// stalled reports whether a pull's source has been quiet for longer than a lost packet explains.
func (c *Call) stalled(now time.Time) bool {
	return c.quiet(now) > lostPacket+c.estimate.delay/2
}

// remaining is how much longer a pull will take, going by its pace. It is zero while there is no sign of trouble.
func (p *Planner) remaining(c *Call) time.Duration {
	now := p.now
	length := time.Duration(c.Query.Length)
	switch {
	case c.stalled(now) && c.alive: // smaller replies may only be overtaking it
		return (length-time.Duration(c.received))*c.estimate.perByte() + c.quiet(now)*3/2
	case c.stalled(now):
		// The longer a source has been quiet, the longer it is likely to stay so.
		return length*c.estimate.perByte() + 4*c.quiet(now)
	case c.received == 0 || now.Sub(c.firstAt) < judgeAfter:
		return 0
	}
	pace := float64(now.Sub(c.firstAt)) / float64(c.received)
	return time.Duration(pace * float64(max(0, int(length)-c.received)))
}

// raceLate stops counting on pulls that another source would beat. When everything is slow, racing every
// pull would double the load that made it so. Races are therefore rationed, unless the source seems gone.
func (p *Planner) raceLate(r *Read) {
	for _, c := range r.calls {
		if c.Query.Ask || c.raced {
			continue
		}
		// Under load both the pull's lateness and its rival's estimate say less.
		remaining, doubt := p.remaining(c), 2*p.usualQueue()
		silence := p.LongSilence + doubt
		if c.alive { // its bytes may be in a relay's queue, and if it has gone since, calls will soon doubt it
			silence *= 3
		}
		gone := c.quiet(p.now) > silence || c.stalled(p.now) && p.way(c.to.peer).Doubted
		if !gone && (remaining < p.RaceMargin || p.crowded(r)) {
			continue
		}
		beaten := slices.ContainsFunc(p.usable(r, c.chunks), func(s *source) bool {
			return s != c.to && p.estimate(r, s).finish(int(c.Query.Length))+p.RaceMargin+doubt < remaining
		})
		// Half of the budget is kept for sources that have gone quiet.
		reserve := p.races.Burst / 2
		if c.stalled(p.now) {
			reserve = 0
		}
		// One race pays for all the pulls that a quiet source holds up.
		sibling := slices.ContainsFunc(c.to.pulls, func(o *Call) bool { return o.raced }) && c.stalled(p.now)
		if gone || beaten && (sibling || p.races.Take(p.now, 1, reserve)) {
			c.raced, c.to.letdowns = true, c.to.letdowns+heavyLetdown
		}
	}
}
