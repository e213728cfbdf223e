package object

import (
	"context"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/object/format"
)

// relist sees to it that an own bucket which takes a write or a new policy after a rescue is in the catalog. The rescue may have undone the
// bucket's deletion, and not the removal of its entry. If the catalog does not answer, a later write tries again.
func (b *bucket) relist(ctx context.Context, p *policy, generation uint64) {
	rescue, before := generation/seat.RecoveryLeap, b.listedAfter.Load()
	if b.name == catalogName || rescue == before || !b.listedAfter.CompareAndSwap(before, rescue) {
		return
	}
	linger(ctx, func(ctx context.Context) {
		entry := catalogEntry(b.name, p.floor)
		listed, err := b.g.catalog.read(ctx, entry)
		// If the catalog was rescued too, a laptop may yet bring the removal back. A new version outranks that.
		if err == nil && (!listed.live || listed.lookup.MayBeOvertaken()) {
			err = b.g.catalog.store(ctx, entry, format.Content{})
		}
		if err != nil {
			b.listedAfter.Store(before)
		}
	})
}
