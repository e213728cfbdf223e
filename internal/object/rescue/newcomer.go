package rescue

import (
	"context"
	"errors"
	"slices"

	"keyroute.example/keyroute/internal/roster"
)

var errUnsettled = errors.New("a successor does not serve just now, or another device has not heard of it")

// SettleIn restores a member who has nothing, so that their names lie in partitions that serve. It does nothing for
// one who has any record: to restore those is for them to decide. After an error it can be tried again.
func (s *Service) SettleIn(ctx context.Context) error {
	inUse := func(next roster.Successor) bool { return !next.Dormant }
	if !slices.ContainsFunc(s.Roster.Current().Successors(), inUse) {
		return nil
	}
	search, err := s.laptops.Search(ctx)
	if err != nil || len(search.Copies) > 0 {
		return err
	}
	// A new member has no bucket for a silent partition to hide.
	out, err := s.Restore(ctx, RestoreRequest{Anyway: true})
	if err != nil {
		return err
	}
	// With nothing to do, either the lost laptops are back or the successor's are not yet in reach.
	if !out.Done || out.Plan.Idle() && out.Plan.DeadEnds {
		return errUnsettled
	}
	return nil
}
