package gossip

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// After a start or a sleep, a laptop compares its roster with wakeAsks others. The first to answer may be as far
	// behind as it is, so it then waits wakeGrace for the rest.
	wakeAsks, wakeGrace = 4, 750 * time.Millisecond
	// wakeLimit bounds the questions and each pull, so that no peer can hold it up with a roster that never arrives.
	wakeLimit = 3 * time.Second
	// wakeRetry is the pause after an attempt that nobody answered.
	wakeRetry = 250 * time.Millisecond
)

// keepCaughtUp confirms the store every second. A lapse shows that the node was not running. A laptop then tries
// until another home answers, however long that takes: its network may return long after it has woken.
func (g *Service) keepCaughtUp(ctx context.Context) {
	for pause := time.Duration(0); wake.After(ctx, pause); {
		now := clock.Now() // before the check, so that a sleep just after it is not covered
		if !g.Store.CaughtUp() {
			g.alone.Store(!g.compareWidely(ctx))
			now = clock.Now()
		}
		pause = wakeRetry
		if !g.alone.Load() {
			g.Store.Confirm(now)
			pause = time.Second
		}
	}
}

// compareWidely takes in what laptops of other homes know. It reports false if a laptop must try again. Nothing
// but a newcomer waits for a member's own device, so that asks once.
func (g *Service) compareWidely(ctx context.Context) bool {
	var (
		asking    sync.WaitGroup
		answered  atomic.Bool
		hosts     = g.someHosts(wakeAsks)
		_, laptop = roster.Laptop(g.Store.State(), g.Endpoint.Self())
	)
	patient, giveUp := context.WithTimeout(ctx, wakeLimit)
	defer giveUp()
	for _, host := range hosts {
		asking.Go(func() {
			theirs, ok := g.compare(patient, host, 0)
			if ok && !answered.Swap(true) {
				time.AfterFunc(wakeGrace, giveUp)
			}
			if theirs.Digest != (roster.Hash{}) {
				pulling, cancel := context.WithTimeout(ctx, wakeLimit)
				defer cancel()
				g.catchUp(pulling, news{host, theirs.Digest})
			}
		})
	}
	asking.Wait()
	return answered.Load() || !laptop || len(hosts) == 0
}

// Refresh fetches what laptops of a few homes know now. It reports whether it got all from most of those that answered.
// One that has heard from no other home since it woke does not count. A laptop that the level has passed may ask too.
func (g *Service) Refresh(ctx context.Context) bool {
	var (
		pulling       sync.WaitGroup
		whole, broken atomic.Int32
	)
	ctx, giveUp := context.WithTimeout(ctx, callTimeout)
	defer giveUp()
	for _, host := range g.someHosts(wakeAsks) {
		pulling.Go(func() {
			p := &puller{
				endpoint: g.Endpoint, peer: host, place: place{among: g.pulling}, limit: maxPull, lifeline: true,
			}
			defer p.place.leave()
			err := g.pull(ctx, p)
			if p.behind {
				return
			}
			if err == nil && whole.Add(1) == 1 {
				time.AfterFunc(wakeGrace, giveUp)
			}
			if answered := p.calls > 1; err != nil && answered {
				broken.Add(1)
			}
		})
	}
	pulling.Wait()
	return whole.Load() > broken.Load()
}

// Spread waits until a laptop has all that this node has, or all its member's revocations if it has shut this device
// out. It reports whether one did in time.
func (g *Service) Spread(ctx context.Context) bool {
	var (
		asking sync.WaitGroup
		heard  atomic.Bool
	)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for again := true; again; again = wake.After(ctx, wakeRetry) {
		for _, host := range g.someHosts(wakeAsks) {
			asking.Go(func() {
				if theirs, _ := g.compare(ctx, host, 0); g.informed(ctx, host, theirs) {
					heard.Store(true)
					cancel()
				}
			})
		}
	}
	asking.Wait()
	return heard.Load()
}

// someHosts picks up to n laptops of distinct homes, other than this device's. Neighbours come first.
func (g *Service) someHosts(n int) (keys []identity.Key) {
	s := g.Store.State()
	self, _ := s.Enrolled(g.Endpoint.Self())
	homes := []roster.HomeID{{}, self.Home}
	consider := func(key identity.Key) {
		if d, _ := s.Device(key); len(keys) < n && !slices.Contains(homes, d.Home) {
			keys, homes = append(keys, key), append(homes, d.Home)
		}
	}
	links := g.Network.Links()
	for _, i := range rand.Perm(len(links)) {
		consider(links[i].Key)
	}
	for _, i := range rand.Perm(len(s.Hosts())) {
		consider(s.Hosts()[i].Key)
	}
	return keys
}
