package rescue

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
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
	timed   func(index.Lock) index.Lock

	mu       sync.Mutex
	result   *Restored
	untaken  map[string]bool // the keys in the file of the newest records that the bucket lacks, or has only in part
	beheaded []string        // the keys with versions whose current one is lost
}

func (c *copier) run(ctx context.Context) (err error) {
	if c.timed, err = c.into.Timer(ctx); err != nil {
		return err
	}
	_, err = c.from.histories(ctx, func(batch []history) error {
		return inParallel(ctx, lasting(batch), func(ctx context.Context, h history) error {
			if h = h.counted(); len(h) == 0 {
				return nil
			}
			taken, err := c.copyName(ctx, h)
			if !taken {
				c.mu.Lock()
				defer c.mu.Unlock()
				c.untaken[string(h[0].key())] = true
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	return c.uncoverAll(ctx)
}

// markTaken must wait until this run has opened the bucket. Till then a later run may put an older version in place of
// one that this run has written.
func (c *copier) markTaken(ctx context.Context) error {
	m := c.service.markOf(c.from.bucket)
	_, err := c.from.histories(ctx, func(batch []history) error {
		var taken, untaken []opened
		for _, h := range lasting(batch) {
			switch h = h.counted(); {
			case len(h) == 0:
			case !c.untaken[string(h[0].key())]:
				taken = append(taken, h[0])
			case c.from.wasSeen(h[0], m): // by an unfinished run of release 0.5
				untaken = append(untaken, h[0])
			}
		}
		return errors.Join(c.from.markSeen(taken, m), c.from.markSeen(untaken, unseen))
	})
	return err
}

func lasting(batch []history) []history {
	return slices.DeleteFunc(batch, func(h history) bool { return !h[0].lasts() })
}

func inParallel[T any](ctx context.Context, all []T, do func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelKeys)
	for _, one := range all {
		group.Go(func() error { return do(ctx, one) })
	}
	return group.Wait()
}

// copyName makes the highest version whose contents exist current. A higher one may be of a write that failed, whose
// blocks have been collected since. To take it would make the object unreadable for good.
// It reports whether the bucket now has the newest, whole.
func (c *copier) copyName(ctx context.Context, h history) (taken bool, _ error) {
	for i, o := range h {
		exists, sleepers := c.holders.have(ctx, c.blocksOf(o), everywhere)
		if exists {
			h[i].Content, sleepers = c.portable(ctx, o)
			exists = len(sleepers) == 0
		}
		if err := ctx.Err(); err != nil {
			return false, err
		}
		if exists {
			written, err := c.write(ctx, h[i:])
			c.note(h, i)
			if i == 0 && len(h[0].Versions()) != len(o.Versions()) {
				c.noteMaimed(o)
				return false, err
			}
			return written && i == 0, err
		}
		if len(sleepers) > 0 {
			c.await(sleepers)
			return false, nil
		}
		if key, _ := o.objectKey(); i == 0 && o.IsVersioned() && !format.IsVersion(o.Summary.Name) {
			c.mu.Lock()
			c.beheaded = append(c.beheaded, key)
			c.mu.Unlock()
			return false, nil
		}
	}
	c.note(h, len(h))
	return false, nil
}

func (c *copier) blocksOf(o opened) []object.Location {
	return c.service.Objects.Loose(c.from.bucket, "", o.Content).Locations()
}

// write stores a name's versions, the oldest first, so that the seats keep all but the last as its history.
// It reports whether the bucket now has the first.
func (c *copier) write(ctx context.Context, h history) (written bool, _ error) {
	chosen := h[0].Content
	current, err := c.into.Current(ctx, chosen.Summary.Name)
	if lock := &chosen.Detail.Lock; format.IsVersion(chosen.Summary.Name) && lock.Until >= current.Detail.Lock.Until {
		// An earlier run has timed it, and the uptime may have fallen behind since. Seats let no lock end sooner.
		then := index.Moment{Uptime: lock.Due, Generation: c.from.roster.Generation()}
		if then.MillisTo(current.Detail.Lock.Due) > 0 {
			lock.Due = current.Detail.Lock.Due
		}
	}
	if err != nil || isSame(current, chosen) {
		return err == nil, err
	}
	if current.Summary.Name != "" && !c.into.Hidden() { // the owner may have written it
		return false, nil
	}
	if format.IsVersion(chosen.Summary.Name) { // an earlier record's lock would keep the later ones out
		err := c.into.Write(ctx, chosen)
		return err == nil, err
	}
	live := !current.Deleted
	for i, o := range slices.Backward(h) {
		if o.Deleted && !live && len(o.Summary.Label.Pending) == 0 { // it deletes nothing
			continue
		}
		if i > 0 && !c.keepsEarlier(ctx, o) {
			continue
		}
		if err := c.into.Write(ctx, o.Content); err != nil {
			return false, err
		}
		live = !o.Deleted
	}
	return true, nil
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
	if x.Name != y.Name || x.Modified != y.Modified || !object.IsUnchanged(a, b) {
		return false
	}
	isSameChange := func(a, b format.Change) bool { return a.ID() == b.ID() && object.IsUnchanged(a.Content, b.Content) }
	return slices.EqualFunc(format.HeadOf(a).Changes, format.HeadOf(b).Changes, isSameChange)
}

// note counts a name whose version at that position was chosen. Past the end, none was.
func (c *copier) note(h history, chosen int) {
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
		return
	case live:
		c.result.Older++
	default:
		c.result.Missing++
	}
	c.result.Examples = withExample(c.result.Examples, key)
}

// noteMaimed takes a name's newest record, which is a head that has lost a version.
func (c *copier) noteMaimed(o opened) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.result.Missing++
	c.result.Examples = withExample(c.result.Examples, o.title())
}

func withExample(examples []string, key string) []string {
	if len(examples) == maxExamples || slices.Contains(examples, key) {
		return examples
	}
	return append(examples, key)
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
