package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/mesh/budget"
)

// usable is the sources that a read could pull some of these chunks from.
func (p *Planner) usable(r *Read, chunks serve.Chunks) (sources []*source) {
	longest := p.longestWait(r)
	for _, s := range r.sources {
		switch {
		case s.has&chunks == 0, s.state == silent, p.chance(r, s) < likely:
		case s.state != present && p.way(s.peer).Doubted:
		case slices.ContainsFunc(s.pulls, func(c *Call) bool { return c.raced && (c.read == r || c.stalled(p.now)) }):
		case s.state == unknown && s.calls > 0 && p.now.Sub(s.calledAt) > p.Overdue && !slices.ContainsFunc(s.pulls, func(c *Call) bool { return c.read == r }):
		case s.state == present && p.tooBusy(r, s, longest):
		default:
			sources = append(sources, s)
		}
	}
	return sources
}

// tooBusy reports whether a read should rather be refused, or wait for help, than join a source's queue.
func (p *Planner) tooBusy(r *Read, s *source, longest time.Duration) bool {
	if p.crowded(r) {
		return s.queue > p.crowdQueue(r)
	}
	return longest < math.MaxInt64 && p.estimate(r, s).wait() > longest
}

// crowdQueue is the longest queue that a read joins in a crowd. The queue may never shorten, so the limit grows as
// the read waits, and a few readers at a time join it. A read that has begun gets a far higher limit, because only a
// finished read can be lent to others.
func (p *Planner) crowdQueue(r *Read) time.Duration {
	longest := p.CrowdQueue + time.Duration(r.yielding*float64(p.now.Sub(r.began)))
	if r.begun {
		longest += p.LongSilence
	}
	return longest
}

// longestWait is the wait beyond which a read is refused.
func (p *Planner) longestWait(r *Read) time.Duration {
	overloaded := 0
	for _, s := range r.sources {
		if s.overloaded {
			overloaded++
		}
	}
	switch {
	case overloaded == 0 || !r.Refusable() || r.begun:
		return math.MaxInt64
	case overloaded == 1 || p.hostQueue.sum < p.hostQueue.weight*float64(p.SwampedQueue):
		return p.HotSpotWait
	case r.large:
		return p.OverloadWait / time.Duration(p.LargeWeight)
	}
	return p.OverloadWait
}

// stripe is one source's part of a read.
type stripe struct {
	*source
	estimate
	chunks   int
	finish   time.Duration // of those chunks, with their price
	perChunk time.Duration
}

// priced is a stripe of no chunks yet. Its times include what using the source would cost other readers.
func (p *Planner) priced(r *Read, s *source) stripe {
	relayPrice := p.RelayPrice
	if r.large {
		relayPrice = p.LargeRelayPrice
	}
	way := p.way(s.peer)
	if way.Relays == 1 {
		load := min(way.RelayLoad, 0.9)
		relayPrice *= max(load*load/(1.3-load), 1-float64(p.usualQueue())/float64(p.ScarceQueue))
	}
	t := stripe{source: s, estimate: p.estimate(r, s)}
	t.finish, t.perChunk = t.estimate.finish(0), block.ChunkSize*t.perByte()
	if !r.large {
		t.finish += time.Duration(p.OvertakePrice * float64(t.behind))
	}
	price := time.Duration(relayPrice * float64(way.Relays) * float64(t.byteTime))
	t.finish, t.perChunk = t.finish+lateBytes*price, t.perChunk+block.ChunkSize*price
	if s.state == unknown && s.calls > 0 { // its answer is awaited, and the later it is the worse it looks
		t.finish += p.now.Sub(s.calledAt) / 2
	}
	t.finish += budget.Backoff{First: p.Slack, Max: p.GiveUpAwake}.After(s.letdowns)
	return t
}

// divide shares out chunks so that the last arrives soonest. It returns the stripes, and when that is.
func (p *Planner) divide(r *Read, sources []*source, chunks serve.Chunks) (stripes []stripe, finish time.Duration) {
	for _, s := range sources {
		stripes = append(stripes, p.priced(r, s))
	}
	if len(stripes) == 0 {
		return nil, math.MaxInt64
	}
	// The source that would be best alone is the read's own. Any other must save more than it risks.
	alone := func(t stripe) time.Duration { return t.finish + time.Duration(chunks.Count())*t.perChunk }
	slices.SortStableFunc(stripes, func(a, b stripe) int { return cmp.Compare(alone(a), alone(b)) })
	for i := range stripes[1:] {
		stripes[i+1].finish += p.usualQueue()
	}
	for range chunks.Count() {
		var best *stripe
		for i := range stripes {
			t := &stripes[i]
			if t.chunks < (t.has&chunks).Count() && (best == nil || t.finish+t.perChunk < best.finish+best.perChunk) {
				best = t
			}
		}
		if best == nil {
			break
		}
		best.chunks, best.finish = best.chunks+1, best.finish+best.perChunk
		finish = max(finish, best.finish)
	}
	least := p.LeastStripe
	if r.large {
		least *= 3
	}
	for i := range stripes[1:] { // a sliver saves less than its call costs
		if t, own := &stripes[i+1], &stripes[0]; t.chunks < least && own.has&chunks == chunks {
			own.chunks, t.chunks = own.chunks+t.chunks, 0
		}
	}
	return slices.DeleteFunc(stripes, func(t stripe) bool { return t.chunks == 0 }), finish
}

// choose divides chunks among a read's sources. While hosts are loaded, it leaves to lenders what they have,
// unless they would be much later.
func (p *Planner) choose(r *Read, chunks serve.Chunks) []stripe {
	sources := p.usable(r, chunks)
	stripes, finish := p.divide(r, sources, chunks)
	if !p.loaded() {
		return stripes
	}
	var kept serve.Chunks
	// Lent disks have most small blocks. With a grace they would get every read, and be swamped in the hosts' place.
	lenders := slices.DeleteFunc(sources, func(s *source) bool { return s.onDisk || !s.lender && !p.way(s.peer).LAN })
	for _, s := range lenders {
		kept |= s.has & chunks
	}
	grace := p.LenderGrace + time.Duration(kept.Count())*block.ChunkSize*block.UsualByteTime/2
	if spared, later := p.divide(r, lenders, kept); kept != 0 && later-grace < finish {
		return spared
	}
	return stripes
}

// order pulls the chunks that are open. It reports whether some wait for a source that is not ready for them.
func (p *Planner) order(r *Read) (waiting bool) {
	for open := r.open(); open != 0; {
		stripes := p.choose(r, open)
		if len(stripes) == 0 {
			break
		}
		// Sources that have only part of the block pick first.
		slices.SortStableFunc(stripes, func(a, b stripe) int { return (a.has & open).Count() - (b.has & open).Count() })
		for _, t := range stripes {
			ready := p.ready(r, t)
			run := (open & t.has).FirstRun(t.chunks)
			if ready {
				pulls := (t.chunks + p.PullChunks - 1) / p.PullChunks
				run = run.FirstRun((t.chunks + pulls - 1) / pulls)
			}
			switch open &^= run; {
			case run == 0:
			case ready:
				p.pull(r, t.source, run)
			default:
				waiting = true
			}
		}
	}
	return waiting
}

// onlyHope reports whether a holder's answer could hardly change a read's plan, as there is no other source.
// One that is too busy to be usable still counts, or the read would begin before it could be refused.
func (p *Planner) onlyHope(r *Read, s *source) bool {
	answered := slices.ContainsFunc(r.sources, func(other *source) bool { return other.state == present })
	return s.required() && !answered && !p.crowded(r) && len(p.usable(r, r.missing)) == 1
}

// ready reports whether a source should be sent a pull now.
func (p *Planner) ready(r *Read, t stripe) bool {
	switch {
	case t.state == unknown && t.calls > 0 && !p.onlyHope(r, t.source):
		return false // its answer is about to say more
	case r.large && t.overloaded && p.longestWait(r) == p.HotSpotWait && slices.ContainsFunc(r.sources, p.awaited):
		return false // if the others are overloaded too, the read is refused, and that must come before any bytes
	case p.now.Sub(t.refusedAt) < p.AskAgain:
		return false
	case !r.large:
		return time.Duration(t.ahead)*t.perByte() < t.delay+p.LongSilence
	case !r.Patient && t.estimate.queue < longQueue && !slices.ContainsFunc(t.pulls, func(c *Call) bool { return c.read != r }):
		return true // a lone read would pay the queue again for each pull that it held back
	}
	return time.Duration(t.ahead)*t.perByte() < t.delay+min(t.estimate.queue, longQueue)+p.Depth
}
