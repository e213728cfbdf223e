package repair

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/repair/spare"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/mesh/identity"
)

// pullQueue is the longest queue on the uplink that a pull may join. Copies of a much-read upload are what
// will shorten it, so they may join wantedQueue.
const pullQueue, wantedQueue = time.Second, 5 * time.Second

func (s *Service) openSpares() {
	s.spares = spare.Open(spare.Config{
		Dir: s.cfg.Dir, Share: s.cfg.Spare, Routine: max(time.Duration(s.cfg.Timers.Reconcile), retry.Max), Shelf: s.cfg.Shelf, Repair: forSpares{s}, Index: s.cfg.Namer, Replans: s.replans,
		Endpoint: s.cfg.Endpoint, Roster: s.cfg.Roster, Presence: s.cfg.Presence, Log: s.cfg.Log, Metrics: s.cfg.Metrics,
	})
}

// Requires reports whether this host is one of a volume's required hosts.
func (s *Service) Requires(v block.Volume) bool { return s.outlook().holds(v, s.self) }

// tooBusyToPull keeps the queue of pulls short, and spare copies behind every order for a required one.
func (s *Service) tooBusyToPull(request transfer.Request) bool {
	limit := pullQueue
	if request.Wanted {
		limit = wantedQueue
	}
	return request.Spare && !s.gate.Idle() || s.cfg.Endpoint.Backlog(request.Class(), 0) > limit
}

// forSpares is the service as package spare sees it.
type forSpares struct{ *Service }

func (s forSpares) Moving() bool { return s.fetcher.moving.Load() > 0 }

func (s forSpares) Lacks(v block.Volume) bool {
	s.fetcher.mu.Lock()
	defer s.fetcher.mu.Unlock()
	return s.fetcher.jobs[v] != nil
}

func (s forSpares) Adopt(ctx context.Context, b block.Block) error {
	defer s.schedule.later(b.Volume, changeWait) // the other holders may lack it
	return s.cfg.Blocks.Adopt(ctx, identity.Key{}, b)
}
