package moves

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// tellGap is how long the news of an empty partition waits for more, so that they share a call and a commit.
	tellGap = 100 * time.Millisecond
)

// tell teaches a host in the background: at once, unless the partition is empty and nobody waits for it.
func (s *Mover) tell(to identity.Key, p uint16, chain seat.Chain) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.urgency(p, time.Now()) < exposed {
		s.Tasks.Go(func(ctx context.Context) { s.verifier.Teach(ctx, to, p, chain) })
		return
	}
	if s.untold[to] == nil {
		s.Tasks.Go(func(ctx context.Context) { s.tellAll(ctx, to) })
	}
	s.untold[to] = append(s.untold[to], wire.News{Partition: p, Epoch: chain.Epoch(), Chain: chain})
}

func (s *Mover) tellAll(ctx context.Context, to identity.Key) {
	wake.After(ctx, tellGap)
	s.mu.Lock()
	untold := s.untold[to]
	delete(s.untold, to)
	s.mu.Unlock()
	for batch := range slices.Chunk(untold, wire.MaxTold) {
		// A host that is handing over may be too busy for its pings, so this call goes on even once it counts as silent.
		limited, cancel := context.WithTimeout(ctx, local.StepTimeout)
		_, err := wire.Tell.Call(limited, s.Endpoint, rpc.Call{To: to, Class: pace.Index}, batch)
		cancel()
		if errors.Is(err, rpc.ErrTooLarge) {
			for _, news := range batch {
				s.Tasks.Go(func(ctx context.Context) { s.verifier.Teach(ctx, to, news.Partition, news.Chain) })
			}
		}
	}
}
