package moves

// The part of parking that needs the network. seat/park.go has the rules.

import (
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// deliverGap is how often a carrier looks for wardens that have woken.
	deliverGap = 3 * time.Second
	// deliverTo is how many it calls. The first warden that is awake proposes, and passes the records to the rest.
	deliverTo = 3
)

// keepDelivering brings parked partitions to their wardens. A check teaches a warden the epoch, and has it copy
// the records. It is also how the carrier learns that the partition has started again.
func (s *Mover) keepDelivering(ctx context.Context) {
	delivered := map[identity.Key]time.Time{} // when each warden last agreed on everything
	for wake.AfterOr(ctx, local.Jitter(s.deliveryWait()), s.parked) {
		s.Paused(ctx)
		shared := map[identity.Key][]uint16{}
		for _, p := range s.Store.Partitions(func(state *seat.State) bool { return state.Config.Parked() }) {
			if st := s.Store.Status(p); st.Config.Carries(st.Sum) {
				awake := slices.DeleteFunc(st.Config.Keys(), s.Jury.Asleep)
				for _, key := range awake[:min(len(awake), deliverTo)] {
					shared[key] = append(shared[key], p)
				}
			}
		}
		delete(shared, s.Self.Key)
		for key, partitions := range shared {
			if time.Since(delivered[key]) >= deliverGap {
				delivered[key] = time.Now()
				s.Tasks.Go(func(ctx context.Context) {
					ctx, cancel := context.WithTimeout(ctx, local.StepTimeout)
					defer cancel()
					s.check(ctx, key, partitions)
				})
			}
		}
	}
}

// deliveryWait is long while the host carries nothing. It is woken when it learns of a parked epoch.
func (s *Mover) deliveryWait() time.Duration {
	if len(s.Store.Partitions(func(state *seat.State) bool { return state.Config.Parked() })) == 0 {
		return time.Hour
	}
	return deliverGap
}

// fairParking reports whether this seat agrees that the partition should be parked, with those wardens and with
// exactly its own records. A disk that is blank or unsure cannot speak for the records.
func (s *Mover) fairParking(st store.Status, next seat.Config) bool {
	wardens := s.Ranking.Of(next.Partition).Wardens()
	known := len(slices.DeleteFunc(slices.Clone(wardens), func(key identity.Key) bool { return !next.Has(key) }))
	return s.Scene().MayPark() && known+passOver >= max(len(wardens), len(next.Seats)) && (st.Blank || st.Unsure || next.Carries(st.Sum))
}
