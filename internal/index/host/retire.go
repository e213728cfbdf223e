package host

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/successor"
)

// leavingAtOnce is how many partitions a retiring laptop compares together.
const leavingAtOnce = 16

// ErrUnreadable means that a laptop cannot tell what it has to pass on.
var ErrUnreadable = errors.New("the index cannot be read")

// Retire is Handover for a laptop that leaves for good. It also fails while the laptop carries parked records,
// has any that the other laptops may lack, or cannot read its file.
func (s *Server) Retire(ctx context.Context) error {
	if err := s.Store.View(0, func(*store.Tx) error { return nil }); err != nil {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	if err := s.Handover(ctx); err != nil {
		return err
	}
	for _, p := range s.Store.Stocked() {
		carries := func() bool { st := s.Store.Status(p); return st.Config.Carries(st.Sum) }
		if carries() {
			s.verifier.Refresh(ctx, p) // no seat would tell it
		}
		if carries() && !s.seats.observer.Replaced(p) {
			return fmt.Errorf("this laptop carries partition %d of the index, which is parked until most laptops are awake", p)
		}
	}
	var partitions errgroup.Group
	partitions.SetLimit(leavingAtOnce)
	for p := range uint16(record.Partitions) {
		if s.holdings(p).Count > 0 && !s.isFiled(p) {
			partitions.Go(func() error { return s.leave(ctx, p) })
		}
	}
	return partitions.Wait()
}

// isFiled reports whether the partition's records are passed on to a successor, as its own seats are gone.
func (s *Server) isFiled(p uint16) bool {
	returned := s.Returned != nil && s.Returned(s.Index().ID, p)
	return successor.Succeeded(s.Roster.Current(), p) && !returned
}

func (s *Server) leave(ctx context.Context, p uint16) error {
	if err := s.copier.Leave(ctx, p); err != nil {
		return fmt.Errorf("this laptop has yet to pass on what it has of partition %d of the index: %w", p, err)
	}
	return nil
}
