package bucket

import (
	"context"
	"errors"
	"slices"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/roster"
)

// Check says what is wrong with a bucket, given the index in which it lies.
type Check func(ctx context.Context, successor roster.Hash, bucket index.Bucket) error

// Failing runs a check on every bucket that the member can use, and names those that fail it. An error means that the
// list of buckets has failed it too, or cannot be read, so that there may be more.
func (set *Set) Failing(ctx context.Context, check Check) ([]string, error) {
	catalog := set.Catalog()
	entries, err := catalog.Under(ctx, format.KindBucket)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		names = append(names, bucketOf(entry.Name))
	}
	slices.Sort(names)
	names = slices.Compact(names)
	group, checking := set.newCalls(ctx)
	for i, name := range names {
		group.Go(func() error {
			if set.passes(checking, name, check) {
				names[i] = ""
			}
			return nil
		})
	}
	_ = group.Wait() // no call returns an error
	names = slices.DeleteFunc(names, func(name string) bool { return name == "" })
	return names, check(ctx, catalog.successor, catalog.ID)
}

// passes is true too for a shared bucket that the member can no longer use.
func (set *Set) passes(ctx context.Context, name string, check Check) bool {
	if !IsShared(name) {
		b := set.ownBucket(name)
		return check(ctx, b.successor, b.ID) == nil
	}
	b, err := set.FindBucket(ctx, name)
	if err == nil {
		err = check(ctx, b.successor, b.ID)
	}
	return err == nil || errors.Is(err, ErrNoBucket) || errors.As(err, new(index.Ungranted))
}
