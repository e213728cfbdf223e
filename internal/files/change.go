package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/object"
)

// parallelChanges fills a home's uplink with calls to the index, and leaves the gateway room for its other work.
const parallelChanges = 64

// Change deletes some files and folders, or renames one.
type Change struct {
	Bucket string   `json:"bucket"`
	Keys   []string `json:"keys"`
	To     string   `json:"to,omitempty"` // the new key, or empty to delete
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

// target is where a renamed file goes.
func (c Change) target(key string) Path { return Path{c.Bucket, c.To + key[len(c.Keys[0]):]} }

func (c Change) checkRenaming() error {
	if len(c.Keys) != 1 {
		return fmt.Errorf("%w: only one thing can be renamed at a time", ErrBadRequest)
	}
	from, to := Path{Key: c.Keys[0]}, Path{Key: c.To}
	switch {
	case from == to:
		return ErrTaken
	case from.IsFolder() != to.IsFolder():
		return fmt.Errorf("%w: only a folder's name ends with a slash", ErrBadRequest)
	case from.IsFolder() && (strings.HasPrefix(to.Key, from.Key) || strings.HasPrefix(from.Key, to.Key)):
		return fmt.Errorf("%w: the one folder is inside the other", ErrBadRequest)
	}
	return checkNewKey(c.To)
}

// PlanChange counts the files that a change would affect, and shows a step for each.
func (s *Service) PlanChange(ctx context.Context, c Change, steps *consent.Steps) (t Planned, err error) {
	there := map[string]string{} // the ETags of what has the new name
	if c.To != "" {
		if err := c.checkRenaming(); err != nil {
			return t, err
		}
		err = s.walk(ctx, Path{c.Bucket, c.To}, func(o object.Summary) error {
			there[o.Key] = o.ETag
			return nil
		})
		if err != nil {
			return t, err
		}
		t.Joins = len(there) > 0 && Path{Key: c.To}.IsFolder()
	}
	found := false
	err = s.walkAll(ctx, c.Bucket, c.Keys, func(o object.Summary) error {
		if c.To != "" {
			to := c.target(o.Key).Key
			if len(to) > object.MaxKey {
				return checkNewKey(to)
			}
			if etag, taken := there[to]; taken && etag != o.ETag {
				return fmt.Errorf("%w: %s", ErrTaken, to)
			}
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
	var mu sync.Mutex
	changes, ctx := errgroup.WithContext(ctx)
	changes.SetLimit(parallelChanges)
	walked := s.walkAll(ctx, c.Bucket, c.Keys, func(o object.Summary) error {
		changes.Go(func() error {
			err := s.change(ctx, c, o.Key, shown)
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
	err := changes.Wait()
	return done, cmp.Or(err, walked)
}

// change takes one step. It fails with consent.ErrChanged if the file is no longer as the plan showed it.
func (s *Service) change(ctx context.Context, c Change, key string, shown *consent.Steps) error {
	isAsShown := func(o object.Object) bool { return shown.Allows(stepOf(o.Summary)) }
	return s.do(ctx, func(ctx context.Context, r request) error {
		o, err := r.Stat(ctx, c.Bucket, key)
		switch {
		case err != nil:
			return err
		case !isAsShown(o):
			return consent.ErrChanged
		case c.To != "":
			return s.rename(ctx, r, o, c.target(key))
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
