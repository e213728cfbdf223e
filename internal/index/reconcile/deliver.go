package reconcile

// Parked replicas bring a parked partition to its restart voters. seat/park.go has the rules.

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// deliverGap is how often a parked replica looks for restart voters that have woken.
	deliverGap = 3 * time.Second
	// agreedGap replaces it for a host that has all the records.
	agreedGap = 2 * local.CheckEvery
	// deliverTo is how many restart voters it calls. The first that is awake proposes, and passes the records to the rest.
	deliverTo = 3
)

// delivery is a parked replica's last call to one host.
type delivery struct {
	at         time.Time
	partitions []uint16
	agreed     atomic.Bool
	ended      atomic.Bool
}

func (d *delivery) due(partitions []uint16) bool {
	if d == nil {
		return true
	}
	if !d.ended.Load() {
		return false
	}
	if d.agreed.Load() && slices.Equal(d.partitions, partitions) {
		return time.Since(d.at) >= agreedGap
	}
	return time.Since(d.at) >= deliverGap
}

// keepDelivering brings parked partitions to their restart voters. A check teaches a host the epoch, and has it copy
// the records. It is also how the parked replica learns that the partition has started again.
func (s *Checker) keepDelivering(ctx context.Context) {
	last := map[identity.Key]*delivery{}
	for wake.AfterOr(ctx, local.Jitter(s.deliveryWait()), s.parked) {
		s.host.Paused(ctx)
		shared := map[identity.Key][]uint16{}
		for _, p := range s.host.Store.Partitions(func(state *seat.State) bool { return state.Config.Parked() }) {
			if st := s.host.Store.Status(p); st.Config.Carries(st.Sum) {
				for _, key := range s.recipients(st.Config) {
					shared[key] = append(shared[key], p)
				}
			}
		}
		delete(shared, s.host.Self.Key)
		for key, partitions := range shared {
			if last[key].due(partitions) {
				d := &delivery{at: time.Now(), partitions: partitions}
				last[key] = d
				s.host.Tasks.Go(func(ctx context.Context) {
					defer d.ended.Store(true)
					s.host.Window.Errand(ctx, func() {
						ctx, cancel := context.WithTimeout(ctx, local.StepTimeout)
						defer cancel()
						d.agreed.Store(s.check(ctx, key, partitions))
					})
				})
			}
		}
	}
}

// recipients lists the first restart voters that are awake. A smaller cooperative parks with few homes awake, whose seats
// may all sleep late. So there every laptop that is awake at night becomes a parked replica.
func (s *Checker) recipients(parked seat.Config) []identity.Key {
	if scene := s.host.Scene(); !scene.Large() && scene.MayPark() {
		return slices.DeleteFunc(slices.Clone(s.host.Ranking.Of(parked.Partition).Hosts), s.host.Jury.Asleep)
	}
	awake := slices.DeleteFunc(parked.Keys(), s.host.Jury.Asleep)
	return awake[:min(len(awake), deliverTo)]
}

// deliveryWait is long while the host carries nothing. It is woken when it learns of a parked epoch.
func (s *Checker) deliveryWait() time.Duration {
	if len(s.host.Store.Partitions(func(state *seat.State) bool { return state.Config.Parked() })) == 0 {
		return time.Hour
	}
	return deliverGap
}
