package holder

import (
	"context"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/quota"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// room says why this host takes no block of a size, whoever wrote it. A fresh one is one that its writer waits for.
func (s *Server) room(l quota.Limits, size int, fresh bool) error {
	if l.Self.Weight == 0 {
		return block.ErrRetiring
	}
	if s.cfg.Store.Health().Fault() != nil {
		return store.ErrSick
	}
	if !fresh {
		return nil
	}
	space, need := s.cfg.Store.Room(identity.Key{}), store.Footprint(size)
	if space.Free < need || float64(space.Used+need) > l.Writes*quota.WriteLine(int64(size)) {
		return block.ErrFull
	}
	return nil
}

// accepts says why this host takes no new block from a member, if so.
func (s *Server) accepts(ctx context.Context, view roster.View, w quota.Write) error {
	s.seeQuota()
	l := s.limits(view)
	err := s.room(l, int(min(max(w.Total, 0), block.MaxSize)), true)
	if err != nil {
		return err
	}
	d := s.decide(ctx, view, w.Member, func(u quota.Usage) quota.Decision { return l.Write(w, u) })
	if d.Ration != nil && s.table.spend(w, *d.Ration) {
		return nil
	}
	return d.Refusal
}

// acceptsCopy says why this host takes no copy of a member's block from another host, if so.
func (s *Server) acceptsCopy(ctx context.Context, view roster.View, member identity.Key, size int, fresh bool) error {
	l := s.limits(view)
	err := s.room(l, size, fresh)
	if err != nil {
		return err
	}
	rule := func(u quota.Usage) quota.Decision { return l.WithLapsed(s.lapsedQuota(view)).Copy(member, u) }
	if err = s.decide(ctx, view, member, rule).Refusal; err == nil {
		return nil
	}
	s.recallQuota(ctx, view) // the answers also say who is full
	l = l.WithFull(func(host identity.Key) bool { return s.disks.fill(host) >= 1 })
	return s.decide(ctx, view, member, rule).Refusal
}

// decide measures what a rule needs of a member's usage, until the rule has its answer.
func (s *Server) decide(
	ctx context.Context, view roster.View, member identity.Key, rule func(quota.Usage) quota.Decision,
) quota.Decision {
	u := s.stored(member)
	for {
		u.Reported = s.elsewhere(view, member)
		d := rule(u)
		switch need := d.Need.(type) {
		case quota.NeedCount:
			u.Count = s.count(ctx, member, need.Enough, countPatience)
		case quota.NeedSample:
			u.Sample = s.sample(ctx, view, member, u.Taken, need)
		case quota.NeedPoll:
			u.Poll = s.poll(ctx, view, member, need)
		default:
			return d
		}
	}
}

// stored is as much of a member's usage as the store knows.
func (s *Server) stored(member identity.Key) quota.Usage {
	room := s.cfg.Store.Room(member)
	return quota.Usage{Used: float64(room.Used), Taken: float64(room.Taken)}
}
