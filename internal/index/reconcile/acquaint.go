package reconcile

// A host believes its first epoch of a partition only after a hearing of most near homes, which cannot be had at night.
// So it must learn one by day, or it could not take a seat when it is needed most.

import (
	"context"
	"math/rand/v2"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/outlook"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/wake"
)

// acquaintGap spaces the questions about unknown partitions, over the whole cooperative.
const acquaintGap = 200 * time.Millisecond

// keepAcquainting asks, one by one, after the partitions that rank this host near and of which it knows nothing.
func (s *Checker) keepAcquainting(ctx context.Context) {
	for wake.After(ctx, local.Jitter(local.CheckEvery*outlook.EmptySlowdown)) {
		for _, n := range rand.Perm(record.Partitions) {
			p, scene := uint16(n), s.host.Scene() //nolint:gosec // there are 1,024
			if s.host.Paused(ctx); ctx.Err() != nil || scene.Night() || s.host.Store.Sluggish() || s.host.Leaving() {
				break
			}
			if s.host.Store.Status(p).Config.Epoch > 0 || s.host.Founds != nil && !s.host.Founds(p) {
				continue
			}
			if list := s.host.Ranking.Of(p); list.Rank(s.host.Self.Key) < min(list.Depth, seat.NearHomes) {
				s.verifier.Refresh(ctx, p)
				wake.After(ctx, acquaintGap*time.Duration(scene.Laptops))
			}
		}
	}
}
