package chains

// A file that is a new one in the old place may be a backup, or may have been moved to another disk with nothing missing.
// Once it has merged the records of every seat, and none has begun to end the epoch, no disk holds what it may have lost.

import (
	"context"
	"maps"
	"time"

	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const acquitEvery = 3 * time.Second

// acquit lets the seats that are blank only on that suspicion count again. It returns once none is left.
func (s *Verifier) acquit(ctx context.Context) {
	var suspected map[uint16]uint64
	for read := false; (!read || len(suspected) > 0) && wake.After(ctx, acquitEvery); {
		s.host.Paused(ctx)
		if !read {
			read = s.host.Store.View(0, func(tx *store.Tx) error { suspected = tx.Suspected(); return nil }) == nil
		}
		silent := map[identity.Key]bool{}
		maps.DeleteFunc(suspected, func(p uint16, epoch uint64) bool {
			st := s.host.Store.Status(p)
			if st.Config.Epoch != epoch || !st.Blank || !st.Config.Has(s.host.Self.Key) || st.Frozen() {
				return true
			}
			if s.caughtUp(ctx, st, silent) {
				st.Sum = s.host.Store.Status(p).Sum
				s.host.Tasks.Go(func(context.Context) { s.unblank(p, st) })
			}
			return false
		})
	}
}

// caughtUp reports whether this host now has all that the epoch's seats hold. It notes those that are silent.
func (s *Verifier) caughtUp(ctx context.Context, ours store.Status, silent map[identity.Key]bool) bool {
	for _, key := range ours.Config.Keys() {
		if silent[key] {
			return false
		}
		report, err := s.host.ReportOf(ctx, key, ours.Config.Partition)
		if silent[key] = err != nil; err != nil || report.Promised != ours.Promised {
			return false
		}
		if report.Epoch != ours.Config.Epoch {
			s.Teach(ctx, key, ours.Config.Partition, ours.Chain)
			return false
		}
		// A diverged seat has acknowledged nothing in the epoch, and may hold a write that it began without.
		if report.Sum != ours.Sum && key != s.host.Self.Key && !report.Diverged && s.copier.Absorb(ctx, key, ours.Config) != nil {
			return false
		}
	}
	return true
}

func (s *Verifier) unblank(p uint16, was store.Status) {
	err := s.host.Store.Update(p, func(tx *store.Tx) error {
		if state := tx.State(); state.Config.Same(was.Config) && !state.Frozen() && tx.Sum() == was.Sum {
			state.Blank = false
			tx.SetState(state)
		}
		return nil
	})
	if err == nil { // or the next round tries again
		s.seats.Adopted(p, true)
	}
}
