package gossip

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// After a start or a sleep, a node asks wakeAsks laptops at a time until wakeAgree of them hold nothing new.
	wakeAsks, wakeAgree = 4, 2
	wakeRetry           = 250 * time.Millisecond
	// wakeLimit ends the wait, as most laptops may be asleep.
	wakeLimit = 3 * time.Second
)

// keepCaughtUp confirms the store every second. A lapse shows that the node was not running.
func (g *Service) keepCaughtUp(ctx context.Context) {
	for {
		now := time.Now()
		if !g.Store.CaughtUp() {
			g.compareWidely(ctx)
			now = time.Now()
		}
		g.Store.Confirm(now) // the time before the check, so that a sleep just after it is not covered
		if !wake.After(ctx, time.Second) {
			return
		}
	}
}

func (g *Service) compareWidely(ctx context.Context) {
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
		agree  = map[identity.Key]bool{}
	)
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, wakeLimit)
	defer cancel()
	for _, laptop := roster.Laptop(g.Store.State(), g.Endpoint.Self()); ; {
		hosts := g.someHosts(wakeAsks)
		for _, host := range hosts {
			asking.Go(func() {
				theirs, _ := g.compare(ctx, host, 0)
				mu.Lock()
				defer mu.Unlock()
				if theirs.Digest == g.Store.State().Digest() {
					agree[host] = true
				}
				if len(agree) >= min(wakeAgree, len(hosts)) {
					cancel()
				}
			})
		}
		// Nothing waits for a member's own device to catch up, so it asks once.
		if laptop && len(hosts) == 0 || !wake.After(ctx, wakeRetry) || !laptop {
			return
		}
	}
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
