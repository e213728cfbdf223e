package files

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/object"
)

// parallelChanges fills a home's uplink with calls to the index, and leaves the gateway room for its other work.
// A copy may send its bytes too, so parallelCopies do.
const parallelChanges, parallelCopies = 64, 8

// Change deletes, moves or copies some files and folders, or renames one. With neither To nor Into, it deletes.
type Change struct {
	Bucket string   `json:"bucket"`
	Keys   []string `json:"keys"`
	To     string   `json:"to,omitempty"` // the new key
	// Into is a folder. The files are moved there if it is in their own bucket, and otherwise copied.
	Into *Path `json:"into,omitempty"`
}

// Changed is what a Change has done.
type Changed struct {
	Tally
	// Unshown counts the files that were left alone, as they or their copies had changed since the plan was shown.
	Unshown int64 `json:"unshown"`
}

// Planned is what a Change would do.
type Planned struct {
	Tally
	// Joins says that the new name is another folder's, which has no different file under any of the names.
	Joins bool `json:"joins,omitempty"`
}

func stepOf(o object.Summary) consent.Step {
	return consent.StepOf(o.Key, o.ETag, o.Size, o.Modified.UnixMilli())
}

// sources returns the keys that the change does something to, and where it puts them.
func (c Change) sources() ([]string, *route, error) {
	r, err := c.route()
	if r == nil || err != nil {
		return c.Keys, nil, err
	}
	return slices.Collect(maps.Keys(r.keys)), r, nil
}

// PlanChange counts the files that a change would affect, and shows a step for each.
func (s *Service) PlanChange(ctx context.Context, c Change, steps *consent.Steps) (t Planned, _ error) {
	keys, route, err := c.sources()
	if err != nil {
		return t, err
	}
	admit := func(object.Summary) error { return nil }
	if route != nil {
		arrivals, err := s.arrivalsOf(ctx, route)
		if err != nil {
			return t, err
		}
		admit, t.Joins = arrivals.admit, arrivals.joinsFolders()
	}
	found := false
	err = walkAll(ctx, s.list, c.Bucket, keys, func(o object.Summary) error {
		if err := admit(o); err != nil {
			return err
		}
		found = true
		t.add(o)
		steps.Show(stepOf(o))
		return nil
	})
	if err == nil && !found {
		err = object.ErrNoKey
	}
	return t, err
}

// MakeChange takes the steps that were shown. It calls progress one call at a time.
func (s *Service) MakeChange(
	ctx context.Context, c Change, shown *consent.Steps, progress func(files int64),
) (done Changed, _ error) {
	keys, route, err := c.sources()
	if err != nil {
		return done, err
	}
	if route == nil {
		defer s.sweepSoon(c.Bucket, 0) // a guest's altered program can see the tiles that are left
	}
	var mu sync.Mutex
	changes, ctx := errgroup.WithContext(ctx)
	changes.SetLimit(parallelChanges)
	if c.copies() {
		changes.SetLimit(parallelCopies)
	}
	walked := walkAll(ctx, s.list, c.Bucket, keys, func(o object.Summary) error {
		changes.Go(func() error {
			err := s.change(ctx, c, route, o.Key, shown)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err == nil:
				done.add(o)
			case errors.Is(err, object.ErrNoKey): // somebody else has deleted it
			case errors.Is(err, consent.ErrChanged):
				done.Unshown++
			default:
				return err
			}
			progress(done.Files)
			return nil
		})
		return ctx.Err()
	})
	if err := changes.Wait(); err != nil {
		return done, err
	}
	return done, walked
}

// change takes one step. It fails with consent.ErrChanged if the file is no longer as the plan showed it.
func (s *Service) change(ctx context.Context, c Change, to *route, key string, shown *consent.Steps) error {
	isAsShown := func(o object.Object) bool { return shown.Allows(stepOf(o.Summary)) }
	return s.do(ctx, func(ctx context.Context, r request) error {
		o, err := r.Stat(ctx, c.Bucket, key)
		switch {
		case err != nil:
			return err
		case !isAsShown(o):
			return consent.ErrChanged
		case c.copies():
			return r.copyTo(ctx, o, c.Bucket, to.target(key))
		case to != nil:
			return s.rename(ctx, r, o, to.target(key))
		}
		return deleteIf(ctx, r, Path{c.Bucket, key}, isAsShown)
	})
}

// deleteIf fails with consent.ErrChanged unless the file passes a test, and with object.ErrNoKey if there is none.
func deleteIf(ctx context.Context, store object.Store, p Path, passes func(object.Object) bool) error {
	var sent atomic.Bool // a delete may then find that it has taken effect itself
	return store.If(func(current *object.Object) error {
		switch {
		case current == nil && !sent.Load():
			return object.ErrNoKey
		case current != nil && !passes(*current):
			return consent.ErrChanged
		}
		sent.Store(true)
		return nil
	}).Delete(ctx, p.Bucket, p.Key)
}
