package rescue

import (
	"context"
	"reflect"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/format"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// parallelKeys is how many keys are copied at once.
	parallelKeys = 64
	// maxExamples bounds the keys that a result names.
	maxExamples = 20
)

// Restored is what a restore has done with one bucket.
type Restored struct {
	Name    string `json:"name"`
	Open    bool   `json:"open"`
	Already bool   `json:"already"` // another of the member's devices had opened it, so nothing is counted
	Objects int64  `json:"objects"`
	// The contents of these keys' newest versions are on no laptop. Older counts those that have an earlier version
	// instead, and Missing those that are left out.
	Older    int64    `json:"older"`
	Missing  int64    `json:"missing"`
	Examples []string `json:"examples,omitempty"`
	// Asleep counts the keys whose contents may be on the Awaited laptops. The bucket opens once there are none.
	Asleep  int64          `json:"asleep"`
	Awaited []identity.Key `json:"awaited,omitempty"`
}

// copier copies one file into a bucket that is being restored. No contents move.
type copier struct {
	service *Service
	from    *judge
	into    *bucket.Restore
	holders *holders

	mu     sync.Mutex
	result *Restored
	seen   []opened // the newest versions that the bucket has taken in this batch
}

func (c *copier) run(ctx context.Context) error {
	_, err := c.from.histories(ctx, func(batch []history) error {
		keys, ctx := errgroup.WithContext(ctx)
		keys.SetLimit(parallelKeys)
		for _, h := range batch {
			_, isObject := h[0].objectKey()
			// Unfinished uploads end with the old bucket, as their clients' ids are of no use in the new.
			if isObject || strings.HasPrefix(h[0].Summary.Name, format.KindSetting) {
				keys.Go(func() error { return c.copyName(ctx, h) })
			}
		}
		if err := keys.Wait(); err != nil {
			return err
		}
		seen := c.seen
		c.seen = nil
		return c.from.markSeen(seen)
	})
	return err
}

// copyName makes the highest version whose contents exist current. A higher one may be of a write that failed, whose
// blocks have been collected since. To take it would make the object unreadable for good.
func (c *copier) copyName(ctx context.Context, h history) error {
	h = slices.DeleteFunc(h, func(o opened) bool { return !o.counts() })
	h = h[max(h.newest(), 0):]
	for i, o := range h {
		exists, sleepers := c.holders.have(ctx, c.blocksOf(o), everywhere)
		if exists {
			h[i].Content, sleepers = c.portable(ctx, o)
			exists = len(sleepers) == 0
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if exists {
			err := c.write(ctx, h[i:])
			c.note(h, i)
			return err
		}
		if len(sleepers) > 0 {
			c.await(sleepers)
			return nil
		}
	}
	c.note(h, len(h))
	return nil
}

func (c *copier) blocksOf(o opened) []object.Location {
	return c.service.Objects.Loose(c.from.bucket, "", o.Content).Locations()
}

// write stores a name's versions, the oldest first, so that the seats keep all but the last as its history.
func (c *copier) write(ctx context.Context, h history) error {
	chosen := h[0].Content
	current, err := c.into.Current(ctx, chosen.Summary.Name)
	if err != nil || isSame(current, chosen) {
		return err
	}
	if current.Summary.Name != "" && !c.into.Hidden() { // the owner may have written it
		return nil
	}
	if format.IsVersion(chosen.Summary.Name) { // an earlier record's lock would keep the later ones out
		return c.into.Write(ctx, chosen)
	}
	live := !current.Deleted
	for i, o := range slices.Backward(h) {
		if o.Deleted && !live {
			continue
		}
		if i > 0 && !c.keepsEarlier(ctx, o) {
			continue
		}
		if err := c.into.Write(ctx, o.Content); err != nil {
			return err
		}
		live = !o.Deleted
	}
	return nil
}

// keepsEarlier reports whether a version that is not the newest is written too. It is current for a moment, so no
// client must be able to read it. And the restore waits for no laptop on its account.
func (c *copier) keepsEarlier(ctx context.Context, o opened) bool {
	if !c.into.Hidden() {
		return false
	}
	exists, _ := c.holders.have(ctx, c.blocksOf(o), atHolders)
	return exists
}

// isSame reports whether one version is a restored copy of the other.
func isSame(a, b format.Content) bool {
	x, y := a.Summary, b.Summary
	return x.Name == y.Name && x.Modified == y.Modified && a.Deleted == b.Deleted &&
		reflect.DeepEqual(a.Detail.Segments, b.Detail.Segments) && reflect.DeepEqual(a.Detail.Attributes, b.Detail.Attributes)
}

// note counts a name whose version at that position was chosen. Past the end, none was.
func (c *copier) note(h history, chosen int) {
	if len(h) == 0 {
		return
	}
	key, isObject := h[0].objectKey()
	if !isObject {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	live := chosen < len(h) && !h[chosen].Deleted
	if live && h[chosen].isObject() {
		c.result.Objects++
	}
	switch {
	case chosen == 0:
		c.seen = append(c.seen, h[0])
		return
	case live:
		c.result.Older++
	default:
		c.result.Missing++
	}
	if len(c.result.Examples) < maxExamples {
		c.result.Examples = append(c.result.Examples, key)
	}
}

func (c *copier) await(sleepers []identity.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.result.Asleep++
	for _, laptop := range sleepers {
		if !slices.Contains(c.result.Awaited, laptop) {
			c.result.Awaited = append(c.result.Awaited, laptop)
		}
	}
}
