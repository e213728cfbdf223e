package status

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/mesh/identity"
)

// Seeker finds out who is awake, and returns a function that looks for every block of some objects. No bytes move.
func (s *Service) Seeker(ctx context.Context) object.Seeker {
	state := s.cfg.Roster()
	asked := make(chan map[identity.Key]reply, 1)
	go func() { asked <- s.askRemoved(ctx, state) }()
	heard, _ := s.survey(ctx, state.Hosts())
	c := s.newCensus(state, listHomes(state, heard, nil), <-asked)
	c.unfetched = sumRepair(heard).OnRemoved
	return c.seek
}

func (c *census) seek(ctx context.Context, objects []object.Object) ([]object.Presence, error) {
	blocks := make([][]*copies, len(objects))
	for i, o := range objects {
		blocks[i] = c.choose(o.Locations())
	}
	c.find(ctx, slices.Concat(blocks...))
	found := make([]object.Presence, len(objects))
	for i := range objects {
		for _, b := range blocks[i] {
			found[i] = max(found[i], c.presence(b))
		}
	}
	return found, ctx.Err()
}

// presence calls a block missing only once every laptop has denied it. Any may be a stand-in or a former holder.
func (c *census) presence(b *copies) object.Presence {
	switch {
	case len(b.homes) > 0 || b.spare:
		return object.Whole
	case c.silent(b) > 1 || b.unseen || c.unfetched: // a write has two copies at least
		return object.Asleep
	case !c.lookedEverywhere(b):
		return object.Astray
	}
	return object.Missing
}
