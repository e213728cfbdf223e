package watch

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/wake"
)

const (
	// stayAway is how long a host declines seats after a handover: long enough for its lid to close.
	stayAway     = time.Minute
	handoverPoll = 50 * time.Millisecond
	// handoverRepeat is how long a handover waits for a seat to go, before it asks the others again.
	handoverRepeat = time.Second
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
