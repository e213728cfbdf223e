package spare

import (
	"context"
	"errors"
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/parity"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// askAboutDeparted finds out why blocks have left their lists. It reports whether some question is worth
// asking again soon.
func (g *group) askAboutDeparted(ctx context.Context) (again bool) {
	g.departed = false
	for v, parts := range g.ledger.Departed() {
		sponsor := g.sponsorOf(v)
		if g.Presence.Asleep(sponsor) {
			g.departed = true
			continue
		}
		err := g.askAbout(ctx, v, sponsor, parts[:min(len(parts), maxAsked)])
		if err != nil {
			g.Log.Debug("cannot tell whether blocks are deleted or lost", "volume", v, "err", err)
		}
		if err != nil || len(parts) > maxAsked {
			g.departed, again = true, true
		}
	}
	return again
}

func (g *group) askAbout(ctx context.Context, v block.Volume, sponsor identity.Key, parts []parity.Part) error {
	request := lacksRequest{Volume: v}
	for _, part := range parts {
		request.IDs = append(request.IDs, part.Ref.ID)
	}
	lacks, err := lacksMethod.Call(ctx, g.Endpoint, rpc.Call{To: sponsor, Class: pace.Copy}, request)
	if err != nil {
		return err
	}
	lacking := map[uint16][]parity.Part{}
	for i, part := range parts {
		if i < len(lacks) && lacks[i] && g.Index != nil {
			lacking[part.Ref.ID.Partition] = append(lacking[part.Ref.ID.Partition], part)
		} else {
			g.ledger.Release(part)
		}
	}
	var failed error
	for partition, parts := range lacking {
		failed = errors.Join(failed, g.askIndex(ctx, partition, parts))
	}
	return failed
}

// askIndex tells the blocks that are lost from those that have been collected.
func (g *group) askIndex(ctx context.Context, partition uint16, parts []parity.Part) error {
	uploads := map[[16]byte]bool{}
	for _, part := range parts {
		uploads[part.Ref.ID.Upload] = true
	}
	ctx, cancel := context.WithTimeout(ctx, namePatience)
	defer cancel()
	named, err := g.Index.Named(ctx, partition, slices.Collect(maps.Keys(uploads)))
	if err != nil {
		return err
	}
	for _, part := range parts {
		if named[part.Ref.ID.Upload] {
			g.ledger.Lose(part)
		} else {
			g.ledger.Release(part)
		}
	}
	return nil
}

// serveLacks answers only once repair has brought this host all that it can find of the volume.
func (s *sponsor) serveLacks(_ context.Context, _ identity.Key, request lacksRequest) ([]bool, error) {
	v := request.Volume
	if v >= layout.Volumes || s.sponsorOf(v) != s.Endpoint.Self() || s.Repair.Lacks(v) {
		return nil, errNotNow
	}
	list, err := s.Shelf.Required.List(v)
	if err != nil {
		return nil, err
	}
	held := make(map[block.ID]bool, len(list))
	for _, info := range list {
		held[info.ID] = true
	}
	lacks := make([]bool, len(request.IDs))
	for i, id := range request.IDs {
		lacks[i] = !held[id]
	}
	return lacks, nil
}

// nextRevivals picks lost blocks to rebuild, and returns all that can be had of their stripes.
func (g *group) nextRevivals() (wants []*queue.Want) {
	want := func(ref block.Ref, size int, sources []identity.Key) {
		sources = slices.DeleteFunc(sources, g.Presence.Asleep)
		if len(sources) > 0 {
			wants = append(wants, &queue.Want{Ref: ref, Size: size, Rank: queue.Last, Sources: sources})
		}
	}
	for _, r := range g.ledger.Revivals(gatherBytes) {
		r.Group = g.id
		g.revivals = append(g.revivals, r)
		for _, part := range r.Stripe.Parts {
			want(part.Ref, int(part.Size), g.holders(part.Ref.Volume))
		}
		for row, bearer := range r.Bearers[:r.Stripe.Rows] {
			want(r.Row(row), r.Stripe.RowSize(), []identity.Key{bearer})
		}
	}
	return wants
}

// revive rebuilds the lost blocks whose stripes the last plan has fetched, and gives them to their holders.
func (g *group) revive(ctx context.Context) {
	for _, r := range g.revivals {
		b, err := r.Rebuild(r.Part.Ref, g.blocks)
		if err == nil {
			err = g.Repair.Revive(ctx, b)
		}
		if err == nil {
			g.revived.Inc()
		} else {
			g.Log.Debug("cannot yet rebuild a lost block from parity", "block", r.Part.Ref, "err", err)
		}
		g.ledger.Tried(r.Part)
	}
	if len(g.revivals) > 0 {
		g.revivals = nil
		clear(g.blocks)
	}
}
