package watch

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/outlook"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// stayAway is how long a host declines seats after a handover: long enough for its lid to close.
	stayAway     = time.Minute
	handoverPoll = 50 * time.Millisecond
	// handoverRepeat is how long a handover waits for a seat to go, before it asks the others again.
	handoverRepeat = time.Second
	// headStart is how long empty partitions wait for one with records. A closing lid gives all of them under five seconds.
	headStart = 1500 * time.Millisecond
)

// Handover gives this host's seats to others, before its lid closes or it retires. It fails if some have
// nowhere to go.
func (s *Scheduler) Handover(ctx context.Context) error {
	defer s.host.Store.Hurry()()
	var moved time.Time
	for before := 0; ; {
		s.host.LeaveFor(stayAway)
		held := slices.DeleteFunc(s.host.Held(), func(p uint16) bool {
			return s.host.Store.Status(p).Config.Parked() || s.observer.Replaced(p)
		})
		switch {
		case len(held) == 0:
			return nil
		case time.Since(moved) >= handoverRepeat:
			s.checker.TakeLeave(held)
			if !moved.IsZero() {
				s.LookAtAll() // it may have to propose after all
			}
			moved = time.Now()
		case len(held) < before:
			moved = time.Now()
		}
		before = len(held)
		moves := func(p uint16) bool { return s.observer.Assess(p).Wanted || !s.host.Holds(p) } // it may just have gone
		if !slices.ContainsFunc(held, moves) {
			return fmt.Errorf("no other home is awake and ready to take %d of this laptop's index seats", len(held))
		}
		if !wake.After(ctx, handoverPoll) {
			return fmt.Errorf("%d index seats are still here: %w", len(held), ctx.Err())
		}
	}
}

// rush is the change of a partition in use, for a seat that has only seconds.
type rush struct {
	epoch uint64
	until time.Time
}

// noteRush needs s.mu.
func (s *Scheduler) noteRush(o outlook.Outlook, u urgency) {
	p, epoch := o.Config.Partition, o.Config.Epoch
	switch rushed := u < exposed && o.Wanted && o.Possible && slices.ContainsFunc(o.Config.Keys(), s.goesSoon); {
	case !rushed:
		delete(s.rushes, p)
	case s.rushes[p].epoch != epoch:
		s.rushes[p] = rush{epoch, time.Now().Add(headStart)}
	}
}

// GiveWay implements reconfig.Scheduler.
func (s *Scheduler) GiveWay(ctx context.Context, p uint16) {
	s.mu.Lock()
	rushes := maps.Clone(s.rushes)
	s.mu.Unlock()
	if len(rushes) == 0 || s.Urgent(p) {
		return
	}
	for other, r := range rushes {
		for st := s.host.Store.Status(other); st.Config.Epoch == r.epoch && time.Now().Before(r.until); st = s.host.Store.Status(other) {
			if !wake.AfterOr(ctx, time.Until(r.until), st.Changed) {
				return
			}
		}
	}
}
