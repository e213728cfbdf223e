package repair

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/repair/spare"
	"keyroute.example/keyroute/mesh/identity"
)

func (s *Service) openSpares() {
	s.spares = spare.Open(spare.Config{
		Dir: s.cfg.Dir, Share: s.cfg.Spare, Routine: max(time.Duration(s.cfg.Timers.Reconcile), retry.Max), Shelf: s.cfg.Shelf, Repair: forSpares{s}, Index: s.cfg.Namer, Replans: s.replans,
		Replicator: s.replicator,
		Endpoint:   s.cfg.Endpoint, Roster: s.cfg.Roster, Presence: s.cfg.Presence, Log: s.cfg.Log, Metrics: s.cfg.Metrics,
	})
}

// Requires reports whether this host is one of a volume's required hosts.
func (s *Service) Requires(v block.Volume) bool { return s.outlook().holds(v, s.self) }

// forSpares is the service as package spare sees it.
type forSpares struct{ *Service }

func (s forSpares) Lacks(v block.Volume) bool {
	s.fetcher.mu.Lock()
	defer s.fetcher.mu.Unlock()
	return s.fetcher.jobs[v] != nil
}

func (s forSpares) Adopt(ctx context.Context, b block.Block) error {
	defer s.schedule.later(b.Volume, changeWait) // the other holders may lack it
	return s.cfg.Blocks.Adopt(ctx, identity.Key{}, b)
}
