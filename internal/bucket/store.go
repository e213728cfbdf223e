package bucket

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
)

// Store is a blind write of a record that names no blocks.
func (b *Bucket) Store(ctx context.Context, name string, c format.Content) error {
	dated := func(s *Slot, _ *Record) (format.Content, uint64, error) { return s.Dated(c), s.Generation, nil }
	_, err := b.Commit(ctx, Write{Name: name, Blind: true, Edit: dated})
	return err
}

// Erase writes a tombstone even if the name seems absent. An earlier write that failed may lie on one seat, and
// must not appear after this has been acknowledged.
func (b *Bucket) Erase(ctx context.Context, name string) error {
	return b.Store(ctx, name, format.Content{Deleted: true})
}

// EraseAll erases names that a listing has just shown. If they are many, they share their rounds.
func (b *Bucket) EraseAll(ctx context.Context, names ...string) error {
	caller := b.set.Caller
	caller.Batches = len(names) > 1
	b = b.set.As(caller).use(b.state)
	group, ctx := b.set.newCalls(ctx)
	for some := range slices.Chunk(names, index.BatchWidth/ParallelCalls) {
		group.Go(func() error {
			var each errgroup.Group
			for _, name := range some {
				each.Go(func() error { return b.Erase(ctx, name) })
			}
			return each.Wait()
		})
	}
	return group.Wait()
}
