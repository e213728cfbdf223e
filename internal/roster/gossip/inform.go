package gossip

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// informedAtOnce is how many laptops are told together.
const informedAtOnce = 128

// Inform has laptops fetch what this node knows, and returns those that have it on their disks. It goes on until ctx
// ends, or until each has either got it or failed to answer.
func (g *Service) Inform(ctx context.Context, laptops []identity.Key) map[identity.Key]bool {
	var (
		mu      sync.Mutex
		telling errgroup.Group
	)
	telling.SetLimit(informedAtOnce)
	informed := map[identity.Key]bool{}
	for _, laptop := range laptops {
		telling.Go(func() error {
			if g.inform(ctx, laptop) {
				mu.Lock()
				defer mu.Unlock()
				informed[laptop] = true
			}
			return nil
		})
	}
	_ = telling.Wait() // none fails
	return informed
}

func (g *Service) inform(ctx context.Context, laptop identity.Key) bool {
	for {
		theirs, answered := g.compare(ctx, laptop, 0)
		if !answered || theirs.Digest == (roster.Hash{}) {
			return false
		}
		if theirs.Digest == g.Store.State().Digest() && !theirs.Unsaved {
			return true
		}
		if !wake.After(ctx, wakeRetry) {
			return false
		}
	}
}
