package bucket

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/index"
)

// SharedWithAll lists the buckets that a code opens by itself, of those that this member has and can reach now. They
// have no gate yet, so only their owner can take them from a stolen device or a former member.
func (set *Set) SharedWithAll(ctx context.Context) []Info {
	buckets, _ := set.Buckets(ctx) // it is for advice, which can wait until they are in reach
	open := make([]bool, len(buckets))
	group, ctx := set.newCalls(ctx)
	for i, listed := range buckets {
		group.Go(func() error {
			_, p, err := set.openExisting(ctx, listed.Name)
			toAll := func(grant index.Grant) bool { return grant.Member == index.Everyone }
			open[i] = err == nil && p.gate == nil && slices.ContainsFunc(p.grants, toAll)
			return nil
		})
	}
	_ = group.Wait() // no call returns an error
	var found []Info
	for i, listed := range buckets {
		if open[i] {
			found = append(found, listed)
		}
	}
	return found
}
