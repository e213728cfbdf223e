package copies

import (
	"context"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// FetchOne reads one item from a seat.
func (s *Copier) FetchOne(ctx context.Context, from identity.Key, source wire.Source, key record.Key) (record.Item, error) {
	if !s.host.Store.Status(source.Partition).Config.Has(from) {
		return record.Item{}, local.ErrNotSeat
	}
	items, err := local.Call(ctx, s.host, wire.Fetch, rpc.Call{To: from, Class: pace.Index}, wire.FetchRequest{Source: source, Keys: []record.Key{key}})
	if err != nil {
		return record.Item{}, err
	}
	if len(items) != 1 || items[0].Key != key {
		return record.Item{}, errBadReply
	}
	return items[0], nil
}

// Limit fails if a verified item from a seat would take more room than that seat's word is good for.
func (s *Copier) Limit(ctx context.Context, from identity.Key, source wire.Source, item record.Item) error {
	return s.puller(from, source, Merge, pace.Index).limit(ctx, []record.Item{item})
}

// Take checks an item that came from a seat, and merges it.
func (s *Copier) Take(ctx context.Context, from identity.Key, source wire.Source, item record.Item) error {
	return s.puller(from, source, Merge, pace.Index).apply(ctx, []record.Item{item}, latest)
}
