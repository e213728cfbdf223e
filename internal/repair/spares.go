package repair

import (
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/repair/rows"
	"keyroute.example/keyroute/internal/repair/spare"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

func (s *Service) openSpares() {
	routine := max(time.Duration(s.cfg.Timers.Reconcile), retry.Max)
	s.spares = spare.Open(spare.Config{
		Dir: s.cfg.Dir, Share: s.cfg.Spare, Lavish: s.cfg.Lavish, Routine: routine, Shelf: s.cfg.Shelf, Repair: forSpares{s},
		Index: s.cfg.Namer, Replans: s.replans, Replicator: s.replicator, Pending: func() int { return s.rows.Pending() },
		Endpoint: s.cfg.Endpoint, Roster: s.cfg.Roster, Presence: s.cfg.Presence, Log: s.cfg.Log, Metrics: s.cfg.Metrics,
	})
	s.rows = rows.Open(rows.Config{
		Routine: routine, Required: s.cfg.Store, Spares: s.cfg.Shelf.Spares, Room: s.spares, Repair: forSpares{s},
		Index: s.cfg.Namer, Replicator: s.replicator,
		Endpoint: s.cfg.Endpoint, Roster: s.cfg.Roster, Presence: s.cfg.Presence, Log: s.cfg.Log, Metrics: s.cfg.Metrics,
	})
}

// Requires reports whether this host is one of a volume's required hosts.
func (s *Service) Requires(v block.Volume) bool { return s.outlook().holds(v, s.self) }

// readToSend returns a block that another host pulls.
func (s *Service) readToSend(ref block.Ref) (block.Block, error) {
	if ref.ID.IsRow() {
		return s.cfg.Shelf.Spares.Get(ref)
	}
	return s.read(ref)
}

// forSpares is the service as packages spare and rows see it.
type forSpares struct{ *Service }

func (s forSpares) LongGone() placement.Gone { return s.Overdue() }

func (s forSpares) Lacks(v block.Volume) bool {
	s.fetcher.mu.Lock()
	defer s.fetcher.mu.Unlock()
	return s.fetcher.jobs[v] != nil
}

func (s forSpares) Adopt(ctx context.Context, b block.Block) error {
	defer s.schedule.later(b.Volume, changeWait) // the other holders may lack it
	return s.cfg.Blocks.Adopt(ctx, identity.Key{}, b)
}

func (s forSpares) Revive(ctx context.Context, b block.Block) error {
	ctx, cancel := context.WithTimeout(ctx, queue.OrderPatience)
	defer cancel()
	taken, failed := false, block.ErrAsleep
	for _, holder := range slices.DeleteFunc(s.outlook().ranking(b.Volume, placement.Copies), s.cfg.Presence.Asleep) {
		_, failed = s.cfg.Blocks.Push(ctx, holder, b, pace.Repair)
		taken = taken || failed == nil
	}
	if taken {
		return nil
	}
	return failed
}

func (s forSpares) Lenders(v block.Volume, except identity.Key) int {
	return s.cfg.Blocks.Lenders(v, except)
}
