package host

import (
	"context"
	"fmt"
)

// Retire is Handover for a laptop that leaves for good. It also fails while the laptop carries parked records.
func (s *Server) Retire(ctx context.Context) error {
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
	return nil
}
