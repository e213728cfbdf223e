package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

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
	// Unshown counts the files that were left alone, as they had changed since the plan was shown.
	Unshown int64 `json:"unshown"`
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

func (s *Service) walkAll(ctx context.Context, c Change, visit func(object.Summary) error) error {
	for _, key := range c.Keys {
		if err := s.walk(ctx, Path{c.Bucket, key}, visit); err != nil {
			return err
		}
	}
	return nil
}

// PlanChange counts the files that a change would affect, and shows a step for each.
func (s *Service) PlanChange(ctx context.Context, c Change, steps *consent.Steps) (t Tally, err error) {
	if c.To != "" {
		if err := c.checkRenaming(); err != nil {
			return t, err
		}
	}
	found := false
	err = s.walkAll(ctx, c, func(o object.Summary) error {
		if c.To != "" && len(c.target(o.Key).Key) > object.MaxKey {
			return checkNewKey(c.target(o.Key).Key)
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
	walked := s.walkAll(ctx, c, func(o object.Summary) error {
		changes.Go(func() error {
			changed, err := queued(ctx, s, 0, func(ctx context.Context, r request) (bool, error) {
				return r.change(ctx, c, o.Key, shown)
			})
			if errors.Is(err, object.ErrNoKey) { // somebody else has deleted it
				return nil
			}
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if changed {
				done.add(o)
			} else {
				done.Unshown++
			}
			progress(done.Files)
			return nil
		})
		return ctx.Err()
	})
	err := changes.Wait()
	return done, cmp.Or(err, walked)
}

// change deletes a renamed file only once it is stored under its new name. So an interruption loses nothing.
func (r request) change(ctx context.Context, c Change, key string, shown *consent.Steps) (changed bool, _ error) {
	o, err := r.Stat(ctx, c.Bucket, key)
	if err != nil || !shown.Allows(stepOf(o.Summary)) {
		return false, err
	}
	if c.To != "" {
		if err := r.copyTo(ctx, o, c.target(key)); err != nil {
			return false, err
		}
	}
	err = r.If(func(current *object.Object) error {
		if current != nil && !shown.Allows(stepOf(current.Summary)) {
			return consent.ErrChanged
		}
		return nil
	}).Delete(ctx, c.Bucket, key)
	if errors.Is(err, consent.ErrChanged) {
		return false, nil
	}
	return true, err
}

// copyTo replaces only a file with the same contents, such as an interrupted renaming leaves.
func (r request) copyTo(ctx context.Context, o object.Object, to Path) error {
	_, err := r.If(func(there *object.Object) error {
		if there != nil && there.ETag != o.ETag {
			return fmt.Errorf("%w: %s", ErrTaken, to.Key)
		}
		return nil
	}).Copy(ctx, o, to.Bucket, to.Key, o.Attributes)
	return err
}
