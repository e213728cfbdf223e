package copies

// A host that loses a seat keeps its copy, which makes its return cheap and may one day be the last. But every host
// would in time have a copy of every partition that it is ranked for, so those that go unused are dropped.

import (
	"context"
	"maps"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
)

const (
	// KeptGenerations is for how much awake time a copy is kept that is neither a seat's nor a standby's, and
	// a record that has been set aside.
	KeptGenerations = 30
	// In a large cooperative an unused copy goes sooner, if the seats have all its records. The replica set then has at
	// least 15 others, and changes with habits.
	keptIfLarge = 7
	// idleSteps is how often in a generation that time is counted. The count is stored, as laptops restart.
	idleSteps = 8
	idleNote  = "idle"
)

// InUse notes that a partition's seats count on this host's copy.
func (s *Copier) InUse(p uint16) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used[p] = true
	s.countedOn[p] = time.Now()
}

// StandsBy reports whether the seats have lately counted on the copy of a host that has no seat.
func (s *Copier) StandsBy(p uint16) bool {
	seated := s.host.Store.Status(p).Config.Has(s.host.Self.Key)
	s.mu.Lock()
	defer s.mu.Unlock()
	return !seated && time.Since(s.countedOn[p]) < 2*local.CheckOverdue
}

func (s *Copier) inUse(p uint16) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.used[p]
}

// keepExpiring counts each copy's idle time, and drops those whose time is up.
func (s *Copier) keepExpiring(ctx context.Context) {
	for s.host.AfterShare(ctx, idleSteps, 0) {
		s.host.Paused(ctx)
		s.endDisputes(ctx)
		for p, generations := range s.countIdle() {
			if s.servesWithout(ctx, p) && (generations >= KeptGenerations || s.isRedundant(ctx, p)) {
				s.drop(p)
			}
		}
	}
}

// countIdle returns the partitions whose time may be up, with their idle generations. If the count cannot be stored,
// that only keeps them for longer.
func (s *Copier) countIdle() map[uint16]int {
	s.mu.Lock()
	used := maps.Clone(s.used)
	clear(s.used)
	s.mu.Unlock()
	idle, due := map[uint16]int{}, map[uint16]int{}
	for _, number := range s.host.Store.Stocked() {
		if number < record.Partitions && !used[number] && !s.host.Store.Status(number).Config.Has(s.host.Self.Key) {
			idle[number] = 1
		}
	}
	kept := KeptGenerations
	if s.host.Scene().Large() {
		kept = keptIfLarge
	}
	_ = s.host.Store.Update(0, func(tx *store.Tx) error {
		before := map[uint16]int{}
		_ = codec.Unmarshal(tx.Note(idleNote), &before) // there is none at first
		for p := range idle {
			if idle[p] += before[p]; idle[p] >= kept*idleSteps {
				due[p] = idle[p] / idleSteps
			}
		}
		if !maps.Equal(idle, before) {
			tx.SetNote(idleNote, codec.Marshal(idle))
		}
		return nil
	})
	return due
}

// servesWithout reports whether a majority of the partition's seats is in order, so that nobody needs this copy.
func (s *Copier) servesWithout(ctx context.Context, p uint16) bool {
	s.epochs.Refresh(ctx, p)
	st, sound := s.host.Store.Status(p), 0
	if st.Config.Parked() || st.Config.Salvaging() {
		return false
	}
	for _, held := range st.Config.Seats {
		report, err := s.host.ReportOf(ctx, held.Key, p)
		if err == nil && report.Epoch > st.Config.Epoch {
			s.epochs.Teach(ctx, held.Key, p, st.Chain) // it answers with its own, for the next time
		}
		if err == nil && report.Epoch == st.Config.Epoch && report.Boot == held.Boot && !report.Blank && !report.Diverged {
			sound++
		}
	}
	return sound >= st.Config.Majority()
}

// isRedundant reports whether seats in two homes have each record of a copy, or a later one. Records that the seats
// may have dropped as spent do not count.
func (s *Copier) isRedundant(ctx context.Context, p uint16) bool {
	for next := new(record.Key); next != nil; {
		var page, stamps []record.Item // without their bodies, the seats only compare them
		err := s.host.Store.View(p, func(tx *store.Tx) error {
			expiry := &judge{tx: tx, view: s.host.Roster.Current(), returned: s.host.Returned}
			page, next = Page(tx, *next)
			for _, item := range page {
				if !expiry.spent(item) {
					stamps = append(stamps, record.Item{Key: item.Key, Stamp: item.Stamp})
				}
			}
			return nil
		})
		if err != nil || s.leavePage(ctx, p, stamps) != nil {
			return false
		}
	}
	return true
}

// drop deletes a copy. It stops if the copy comes into use.
func (s *Copier) drop(p uint16) {
	for err := error(nil); err == nil && s.host.Store.Status(p).Sum.Count > 0; {
		err = s.host.Store.Update(p, func(tx *store.Tx) error {
			if s.inUse(p) || tx.State().Config.Has(s.host.Self.Key) || tx.State().Pinned(tx.Sum()) {
				return local.ErrSuperseded
			}
			tx.DropSome()
			return nil
		})
	}
}
