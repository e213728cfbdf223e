package reconfig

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
func (s *Proposer) tell(to identity.Key, p uint16, chain seat.Chain) {
	if s.scheduler.Urgent(p) {
		s.host.Tasks.Go(func(ctx context.Context) { s.verifier.Teach(ctx, to, p, chain) })
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.untold[to] == nil {
		s.host.Tasks.Go(func(ctx context.Context) { s.tellAll(ctx, to) })
	}
	s.untold[to] = append(s.untold[to], wire.News{Partition: p, Epoch: chain.Epoch(), Chain: chain})
}

func (s *Proposer) tellAll(ctx context.Context, to identity.Key) {
	wake.After(ctx, tellGap)
	s.mu.Lock()
	untold := s.untold[to]
	delete(s.untold, to)
	s.mu.Unlock()
	for batch := range slices.Chunk(untold, wire.MaxTold) {
		// A host that is handing over may be too busy for its pings, so this call goes on even once it counts as silent.
		limited, cancel := context.WithTimeout(ctx, local.StepTimeout)
		_, err := wire.Tell.Call(limited, s.host.Endpoint, rpc.Call{To: to, Class: pace.Index}, batch)
		cancel()
		if errors.Is(err, rpc.ErrTooLarge) {
			for _, news := range batch {
				s.host.Tasks.Go(func(ctx context.Context) { s.verifier.Teach(ctx, to, news.Partition, news.Chain) })
			}
		}
	}
}

// newsworthy lists the further hosts to tell of an epoch: all that are ranked and awake, if it is a small cooperative's first.
func (s *Proposer) newsworthy(next seat.Config) (keys []identity.Key) {
	if next.Epoch > 1 || s.host.Scene().Large() {
		return nil
	}
	for _, key := range s.host.Ranking.Of(next.Partition).Hosts {
		if !s.host.Jury.Asleep(key) {
			keys = append(keys, key)
		}
	}
	return keys
}
