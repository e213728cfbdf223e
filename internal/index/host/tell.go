package host

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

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
	// tellsAtOnce is how many of one host's batches are heard at once, as each epoch in them takes a goroutine.
	tellsAtOnce = 2
)

func (s *Server) handleNews() {
	wire.Tell.Handle(s.Endpoint, func(ctx context.Context, from identity.Key, batch []wire.News) (none struct{}, _ error) {
		if len(batch) > wire.MaxTold {
			return none, rpc.ErrTooLarge
		}
		telling := s.peers.lock(from).telling
		s.peers.mu.Unlock()
		select {
		case telling <- struct{}{}:
			defer func() { <-telling }()
		case <-ctx.Done():
			return none, ctx.Err()
		}
		var group sync.WaitGroup
		for _, news := range batch {
			group.Go(func() { s.hear(news.Partition, news.Chain) })
		}
		group.Wait()
		return none, nil
	})
}

// tell teaches a host in the background: at once, unless the partition is empty and nobody waits for it.
func (s *Server) tell(to identity.Key, p uint16, chain seat.Chain) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.urgency(p, time.Now()) != empty {
		s.tasks.Go(func(ctx context.Context) { s.teach(ctx, to, p, chain) })
		return
	}
	if s.untold[to] == nil {
		s.tasks.Go(func(ctx context.Context) { s.tellAll(ctx, to) })
	}
	s.untold[to] = append(s.untold[to], wire.News{Partition: p, Epoch: chain.Epoch(), Chain: chain})
}

func (s *Server) tellAll(ctx context.Context, to identity.Key) {
	wake.After(ctx, tellGap)
	s.mu.Lock()
	untold := s.untold[to]
	delete(s.untold, to)
	s.mu.Unlock()
	for batch := range slices.Chunk(untold, wire.MaxTold) {
		// A host that is handing over may be too busy for its pings, so this call outlasts a verdict of silence.
		limited, cancel := context.WithTimeout(ctx, stepTimeout)
		_, err := wire.Tell.Call(limited, s.Endpoint, rpc.Call{To: to, Class: pace.Index}, batch)
		cancel()
		if errors.Is(err, rpc.ErrNoMethod) || errors.Is(err, rpc.ErrTooLarge) {
			for _, news := range batch {
				s.tasks.Go(func(ctx context.Context) { s.teach(ctx, to, news.Partition, news.Chain) })
			}
		}
	}
}

// teach tells a host of an epoch. If that fails, the next check or gateway will.
func (s *Server) teach(ctx context.Context, to identity.Key, p uint16, chain seat.Chain) {
	news := wire.News{Partition: p, Epoch: chain.Epoch(), Chain: chain}
	if later, err := call(ctx, s, wire.Exchange, rpc.Call{To: to, Class: pace.Index}, news); err == nil {
		s.hear(p, later)
	}
}

// hear learns from a chain that came unasked.
func (s *Server) hear(p uint16, chain seat.Chain) {
	if len(chain) == 0 {
		return
	}
	if err := s.learn(p, chain); err != nil {
		s.Log.Debug("epoch not learnt", "partition", p, "error", err)
	}
}
