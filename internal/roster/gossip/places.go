package gossip

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// pulls is how many long pulls run at once. Neighbours mostly bring the same news, and a pull may take megabytes.
	pulls = 3
	// memberPulls is how many of one member's devices are pulled from at once. It leaves the others a place,
	// and the member one beside a stolen device's.
	memberPulls = 2
	// A pull that has found no place in placeWait makes shortCalls without one. That is enough for a revocation.
	placeWait, shortCalls = time.Second, 4
	// A pull from a stranger ends after strangerTime. If it brought nothing, none is made for strangerRest.
	strangerTime, strangerRest = 3 * time.Minute, 5 * time.Second
)

// stranger reports a device that a known roster has never heard of. It may still be honest, if the roster is old.
func stranger(s *ledger.State, device identity.Key) bool {
	_, known := s.Owner(device)
	return s.Known() && !known
}

// place is a pull's claim on one of the places of a semaphore.
type place struct {
	among chan struct{}
	held  bool
}

// await takes a place, unless ctx ends first.
func (p *place) await(ctx context.Context) error {
	if p.held {
		return nil
	}
	select {
	case p.among <- struct{}{}:
		p.held = true
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *place) leave() {
	if p.held {
		<-p.among
	}
}

// catchUp pulls from a peer, and returns how long to leave it alone.
func (g *Service) catchUp(ctx context.Context, heard news) time.Duration {
	p := &puller{endpoint: g.Endpoint, peer: heard.peer, place: place{among: g.pulling}, limit: maxPull}
	defer p.place.leave()
	unknown := stranger(g.Store.State(), heard.peer)
	if unknown {
		p.place.among, p.limit = g.strangers, maxStrangersPull
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, strangerTime)
		defer cancel()
	}
	waiting, cancel := context.WithTimeout(ctx, placeWait)
	defer cancel()
	if p.place.await(waiting) != nil && unknown {
		return 0
	}
	before := g.Store.State().Digest()
	// A peer with one of this node's past digests is behind, and soon catches up. If it stays there, it has statements
	// that this node dropped while another settlement was the last, and now needs again.
	if heard.digest == before || g.outgrown.Contains(heard.digest) && time.Since(*g.changedAt.Load()) < quietPeriod {
		return 0
	}
	if err := g.pull(ctx, p); err != nil && ctx.Err() == nil {
		g.Log.Debug("could not fetch the roster", "peer", heard.peer.Short(), "error", err)
	}
	switch {
	case g.Store.State().Digest() != before:
		return g.changes.Reserve().Delay()
	case unknown:
		wake.After(ctx, strangerRest)
	}
	return quietPeriod
}

// turns lets each peer be pulled from once at a time, and each member memberPulls times. One goroutine owns it.
type turns struct {
	busy    map[identity.Key]identity.Key // each peer's member, or its own key if it has none
	waiting map[identity.Key]news
}

// begin reports whether a pull may start now. If not, the news waits.
func (t *turns) begin(s *ledger.State, heard news) bool {
	member, same := memberOf(s, heard.peer), 0
	for _, other := range t.busy {
		if other == member {
			same++
		}
	}
	if _, busy := t.busy[heard.peer]; busy || same >= memberPulls || len(t.busy) == maxWaiting {
		t.waiting[heard.peer] = heard
		return false
	}
	t.busy[heard.peer] = member
	delete(t.waiting, heard.peer)
	return true
}

// end returns the news that has waited, to be tried again.
func (t *turns) end(peer identity.Key) map[identity.Key]news {
	waiting := t.waiting
	delete(t.busy, peer)
	t.waiting = map[identity.Key]news{}
	return waiting
}

func memberOf(s *ledger.State, device identity.Key) identity.Key {
	if member, known := s.Owner(device); known {
		return member
	}
	return device
}
