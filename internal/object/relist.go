package object

import (
	"context"
	"errors"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/object/format"
)

// relist sees to it that an own bucket which takes a write or a new policy after a rescue is in the catalog. The rescue may have undone the
// bucket's deletion, and not the removal of its entry. One of the catalog may have lost the entry. If the catalog does not
// answer, a later write tries again.
func (b *bucket) relist(ctx context.Context, p *policy, generation uint64) {
	if b.name == catalogName {
		return
	}
	b.entry.after(ctx, generation/seat.RecoveryLeap+b.g.catalogRescue(), func(ctx context.Context) error {
		entry := catalogEntry(b.name, p.floor)
		listed, err := b.g.catalog.read(ctx, entry)
		// If the catalog was rescued too, a laptop may yet bring the removal back. A new version outranks that.
		if err == nil && (!listed.live || listed.lookup.MayBeOvertaken()) {
			err = b.g.catalog.store(ctx, entry, format.Content{})
		}
		return err
	})
}

// dropIfUnlisted has the gateway forget another member's bucket, if a rescue of the catalog has lost its entry.
func (b *bucket) dropIfUnlisted(ctx context.Context) {
	b.entry.after(ctx, b.g.catalogRescue(), func(ctx context.Context) error {
		err := b.loadShare(ctx)
		if errors.Is(err, ErrNoBucket) {
			b.g.buckets.Remove(b.sharedAs)
		}
		return err
	})
}

// catalogRescue rises with each rescue of the catalog's partition.
func (g *Gateway) catalogRescue() uint64 { return g.Index.LastRescue(g.catalog.id.Partition()) }

// removedEntries lists those of own buckets whose deletion a rescue may have undone. Only guests may have written there
// since, and they cannot list a bucket again.
func (g *Gateway) removedEntries(ctx context.Context) (removed []format.Summary, _ error) {
	c, rescued := g.catalog, g.Index.Rescued()
	if len(rescued) == 0 {
		return nil, nil
	}
	_, _, err := g.Index.Changes(ctx, c.id, index.Cursor{}, func(entries []index.Entry) error {
		for _, entry := range entries {
			s, err := format.OpenSummary(c.ownKeys, entry)
			if err != nil || !entry.Deleted || !strings.HasPrefix(s.Name, format.KindBucket) {
				continue
			}
			if name := bucketOf(s.Name); !isSharedName(name) && slices.Contains(rescued, g.ownBucket(name).id.Partition()) {
				removed = append(removed, s)
			}
		}
		return nil
	})
	return removed, explain(err)
}

// relistRemoved has ListBuckets check those entries before they expire, as the member may not ask for that long.
func (g *Gateway) relistRemoved(ctx context.Context) error {
	removed, err := g.removedEntries(ctx)
	if len(removed) > 0 {
		_, err = g.Buckets(ctx)
	}
	return err
}
