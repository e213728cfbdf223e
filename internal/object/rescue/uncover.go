package rescue

// If the contents of a key's current version are lost, the newest version that is left takes its place. An earlier head
// would not do for that, as it knows nothing of the deletions and tags that came after it.

import (
	"context"
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/bucket/format"
)

// uncoverAll writes the heads of such keys. Only a walk through all records finds a key's versions.
func (c *copier) uncoverAll(ctx context.Context) error {
	if len(c.beheaded) == 0 {
		return nil
	}
	ids := map[string]map[format.VersionID]bool{}
	for _, key := range c.beheaded {
		ids[key] = map[format.VersionID]bool{}
	}
	_, err := c.from.histories(ctx, func(batch []history) error {
		for _, o := range slices.Concat(batch...) {
			if key, isObject := o.objectKey(); isObject && ids[key] != nil {
				for _, version := range o.Versions() {
					ids[key][version.ID()] = true
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return inParallel(ctx, c.beheaded, func(ctx context.Context, key string) error {
		return c.uncover(ctx, key, slices.SortedFunc(maps.Keys(ids[key]), format.VersionID.Compare))
	})
}

func (c *copier) uncover(ctx context.Context, key string, ids []format.VersionID) error {
	found, err := c.from.keyOf(key)
	if err != nil {
		return err
	}
	head := found.head()
	head.Current, head.Filed = format.Content{Deleted: true}, false
	for _, id := range slices.Backward(ids) {
		states, err := found.statesOf(id)
		if err != nil {
			return err
		}
		if states[0].Deleted {
			continue
		}
		exists, sleepers := c.holders.have(ctx, c.blocksOf(opened{Content: states[0]}), everywhere)
		if exists {
			head.Current, head.Filed = states[0], true
			break
		}
		if len(sleepers) > 0 {
			c.await(sleepers)
			return nil
		}
	}
	mended := found.heads[0]
	mended.Content = head.Content()
	content, sleepers := c.portable(ctx, mended)
	if len(sleepers) > 0 || ctx.Err() != nil {
		c.await(sleepers)
		return ctx.Err()
	}
	mended.Content = content
	c.note(history{found.heads[0], mended}, 1)
	_, err = c.write(ctx, slices.Concat(history{mended}, found.heads[1:]))
	return err
}
