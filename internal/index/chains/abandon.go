package chains

// If the lost seats return while a rescue is being taken, some hosts find the partition stuck and others do not. A rescue
// that enough hold is then followed by all. Any other has not left its first epoch, which serves nothing, and is abandoned.

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
)

// unstarted reports whether the state is a rescue in whose epoch the host has promised nothing.
func unstarted(state *seat.State) bool {
	return len(state.Chain) > 0 && state.Chain[len(state.Chain)-1].Recovery() && !state.Frozen()
}

// MayEnd reports whether this host may propose to end the epoch. That of a rescue must first be held by most homes.
func (s *Verifier) MayEnd(state seat.State) bool {
	return !unstarted(&state) || s.fence.Backed(state.Config)
}

// reviewRescues asks what has become of the rescues that this host held at the last review too.
func (s *Verifier) reviewRescues(ctx context.Context, before []uint16) (now []uint16) {
	now = s.Store.Partitions(unstarted)
	for _, p := range now {
		if st := s.Store.Status(p); slices.Contains(before, p) && unstarted(&st.State) && ctx.Err() == nil {
			s.reviewRescue(ctx, p, st.Chain)
		}
	}
	return now
}

func (s *Verifier) reviewRescue(ctx context.Context, p uint16, chain seat.Chain) {
	h := s.Jury.Open(p, chain)
	h.Said[s.Self.Key] = chain
	rescue := chain.Head(h.Founding)
	overtaken := func() bool { return h.Plain().Epoch() > rescue.Epoch }
	if s.Jury.Hear(ctx, h, overtaken) {
		s.Hear(p, h.Plain())
		return
	}
	if h.Taken(rescue) {
		return
	}
	for _, tip := range h.Tips() {
		if head := tip.Head(h.Founding); head.Epoch < rescue.Epoch && head.Epoch > 0 && h.Backed(h.Holders(head)) && !s.stuck(ctx, h, head) {
			s.abandon(rescue, tip)
			return
		}
	}
}

// abandon goes back to the branch that has carried on. The host has forgotten what it promised there, so it is blank.
func (s *Verifier) abandon(rescue seat.Config, living seat.Chain) {
	p, head := rescue.Partition, living.Head(rescue)
	s.fence.DropLeases()
	err := s.Store.Update(p, func(tx *store.Tx) error {
		if was := tx.State(); unstarted(&was) && was.Config.Same(rescue) {
			tx.SetState(seat.State{Chain: living, Config: head, Blank: head.Has(s.Self.Key)})
		}
		return nil
	})
	if err != nil {
		return // the next review tries again
	}
	s.Log.Debug("rescue abandoned", "partition", p, "epoch", head.Epoch)
	s.mu.Lock()
	s.trails[p] = nil
	s.mu.Unlock()
	s.fence.Adopted(head)
	s.seats.Adopted(p, true)
}
