package moves

// A host believes its first epoch of a partition only after a hearing of most near homes, which cannot be had at night.
// So it must learn one by day, or it could not take a seat when it is needed most.

import (
	"context"
	"math/rand/v2"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// acquaintGap spaces the questions about unknown partitions, over the whole cooperative.
const acquaintGap = 200 * time.Millisecond

// newsworthy lists the further hosts to tell of an epoch: all that are ranked and awake, if it is a small cooperative's first.
func (s *Mover) newsworthy(next seat.Config) (keys []identity.Key) {
	if next.Epoch > 1 || s.Scene().Large() {
		return nil
	}
	for _, key := range s.Ranking.Of(next.Partition).Hosts {
		if !s.Jury.Asleep(key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// keepAcquainting asks, one by one, after the partitions that rank this host near and of which it knows nothing.
func (s *Mover) keepAcquainting(ctx context.Context) {
	for wake.After(ctx, local.Jitter(local.CheckEvery*emptySlowdown)) {
		for _, n := range rand.Perm(record.Partitions) {
			p, scene := uint16(n), s.Scene() //nolint:gosec // there are 1,024
			if s.Paused(ctx); ctx.Err() != nil || scene.Night() || s.Store.Sluggish() || s.Leaving() {
				break
			}
			if s.Store.Status(p).Config.Epoch > 0 || s.Founds != nil && !s.Founds(p) {
				continue
			}
			if list := s.Ranking.Of(p); list.Rank(s.Self.Key) < min(list.Depth, seat.NearHomes) {
				s.verifier.Refresh(ctx, p)
				wake.After(ctx, acquaintGap*time.Duration(scene.Laptops))
			}
		}
	}
}
