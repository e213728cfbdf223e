package reconcile

// A lost message or a failed copy would otherwise wait for the next check, and so would each further one. On
// a host that is short of CPU, a few in a row kept the seats apart for a minute.

import (
	"context"
	"maps"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// followUps are the waits before each further comparison with a seat that differs. The last ends about when
// the next check is due, so a seat that never agrees costs a bounded number of calls.
var followUps = []time.Duration{2 * time.Second, 2 * time.Second, 3 * time.Second, 4 * time.Second}

// FollowUp has this host soon compare notes with another again, about those of the partitions that have
// records and give that host a seat.
func (s *Checker) FollowUp(to identity.Key, partitions ...uint16) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range partitions {
		st := s.host.Store.Status(p)
		if to == s.host.Self.Key || st.Sum.Count == 0 || !st.Config.Has(to) || st.Config.Parked() {
			continue
		}
		if s.unsettled[to] == nil {
			s.unsettled[to] = map[uint16]bool{}
			s.host.Tasks.Go(func(ctx context.Context) { s.settle(ctx, to) })
		}
		s.unsettled[to][p] = true
	}
}

func (s *Checker) settle(ctx context.Context, to identity.Key) {
	for _, wait := range followUps {
		wake.After(ctx, local.Jitter(wait))
		s.mu.Lock()
		partitions := slices.Sorted(maps.Keys(s.unsettled[to]))
		if len(partitions) == 0 {
			delete(s.unsettled, to)
			s.mu.Unlock()
			return
		}
		clear(s.unsettled[to])
		s.mu.Unlock()
		if s.host.BeliefOf(to).Absent() {
			s.FollowUp(to, partitions...) // until it is back or replaced
		} else {
			s.check(ctx, to, partitions) // which follows up what still differs
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.unsettled, to)
}
