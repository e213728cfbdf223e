package object

// A rescue can lose a policy that drew a key, and laptops then bring back records that are sealed under it. The owner
// derives any key, but guests have only those that the policy lists. The lost policy may have ended a grant, so the key is
// added only when the owner next shares the bucket, and can have seen who will get it.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/object/format"
	"keyroute.example/keyroute/internal/seal"
)

var errKeyLost = fmt.Errorf("%w: a write has come back after a rescue, under a key that guests lack. "+
	"The bucket's owner must check `keyroute bucket access`, and then run `keyroute bucket share` again", ErrUnavailable)

// mayHaveLostKey reports whether a rescue can be why a guest lacks a record's key. Another guest can fake that, so their
// records count only while laptops can bring writes back.
func mayHaveLostKey(lookup index.Lookup) bool {
	return lookup.MayBeOvertaken() || !lookup.Guest && lookup.Generation >= seat.RecoveryLeap
}

// shareLostKeys adds to the policy of a rescued bucket the keys that its records use.
func (b *bucket) shareLostKeys(ctx context.Context, p *policy) error {
	if p.stamp.Epoch() < seat.RecoveryLeap {
		return nil
	}
	used := map[seal.KeyID]bool{}
	_, _, err := b.g.Index.Changes(ctx, b.id, index.Cursor{}, func(entries []index.Entry) error {
		for _, entry := range entries {
			if id := seal.IDOf(entry.Summary); id != (seal.KeyID{}) && !used[id] {
				if _, err := format.OpenSummary(b.ownKeys, entry); err == nil {
					used[id] = true
				}
			}
		}
		return nil
	})
	lost := func(p *policy) []seal.KeyID {
		ids := maps.Clone(used)
		for _, id := range p.keyIDs {
			delete(ids, id)
		}
		return slices.Collect(maps.Keys(ids))
	}
	if err != nil || len(lost(p)) == 0 {
		return explain(err)
	}
	_, err = b.changePolicy(ctx, func(p *policy) error {
		p.addKeys(lost(p)...)
		return p.usable()
	})
	return err
}
