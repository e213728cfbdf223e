package rescue

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/object"
)

// AsRequest asks for a bucket's found objects to be stored under another name. That reuses no name, so it waits for
// no other device. But blocks belong to the old name's partition, so the contents are fetched and stored again.
type AsRequest struct {
	Bucket      string `json:"bucket"` // its name, or the one under which it is shown
	As          string `json:"as"`
	WithDoubted bool   `json:"with_doubted"`
	Apply       bool   `json:"-"` // without it, only say what is found
	// Steps is as in a RestoreRequest.
	Steps *consent.Steps `json:"-"`
}

// AsResult is what was found, and what was done with it.
type AsResult struct {
	Sources
	Tally
	Transfer
}

// RestoreAs writes only keys that the new bucket has never had, so it can be run again.
func (s *Service) RestoreAs(ctx context.Context, q AsRequest) (result AsResult, _ error) {
	s.acting.Lock()
	defer s.endAction()
	j, sources, err := s.findOpen(ctx, q.Bucket, q.WithDoubted)
	if err != nil {
		return result, err
	}
	result.Sources = sources
	if err := s.checkUnused(ctx, j.file, q.As); err != nil {
		return result, err
	}
	if !q.Apply {
		result.Tally, err = j.tally(ctx, func(batch []history) error {
			for _, o := range standing(batch) {
				q.Steps.Show(o.step(j.bucket))
			}
			return nil
		})
		return result, err
	}
	t := s.newTransfer(j.file, q.As)
	if err := errors.Join(j.change(func(a *about) { a.As = q.As }), t.makeBucket(ctx)); err != nil {
		return result, err
	}
	result.Tally, err = j.tally(ctx, func(batch []history) error {
		keys, ctx := errgroup.WithContext(ctx)
		keys.SetLimit(parallelKeys)
		for _, o := range standing(batch) {
			keys.Go(func() error {
				_, stamp, err := s.Objects.Record(ctx, q.As, o.Summary.Name)
				if err == nil && (stamp.IsZero() || o.IsVersioned()) && t.may(q.Steps, o.step(j.bucket)) {
					_, err = t.copy(ctx, o)
				}
				return err
			})
		}
		return keys.Wait()
	})
	result.Transfer = t.Transfer
	return result, err
}

// standing lists the newest versions that count, but for deletions.
func standing(batch []history) (objects []opened) {
	for _, h := range batch {
		newest := h.newest()
		if newest >= 0 && !h[newest].Deleted {
			objects = append(objects, h[newest])
		}
	}
	return objects
}

// findOpen gathers the latest bucket of a name that clients could use.
func (s *Service) findOpen(ctx context.Context, name string, withDoubted bool) (*judge, Sources, error) {
	inv, err := s.takeInventory(ctx, name)
	if err != nil {
		return nil, Sources{}, err
	}
	for _, bucket := range slices.Backward(inv.buckets()) {
		known := inv.meanings[bucket].name
		if name == "" || name != known && name != viewName(known, newestView, tagOf(bucket)) {
			continue
		}
		_, sources, err := s.gather(ctx, bucket, inv.copies[bucket])
		if err != nil {
			return nil, sources, err
		}
		st, err := s.stateOf(inv, bucket, withDoubted)
		if err != nil || !st.restoring {
			return st.judge, sources, err
		}
	}
	return nil, Sources{}, errNothingFound(name)
}

// checkUnused keeps found objects from being mixed into a bucket that has others.
func (s *Service) checkUnused(ctx context.Context, from *file, name string) error {
	a, err := from.about()
	if err != nil {
		return err
	}
	if viewForm.MatchString(name) || bucket.IsShared(name) {
		return fmt.Errorf("%q has a form that is kept for other buckets: choose another name", name)
	}
	page, err := s.Objects.List(ctx, name, object.Query{Max: 1})
	switch {
	case errors.Is(err, object.ErrNoBucket):
		return nil
	case err != nil:
		return fmt.Errorf("%s cannot be made just now, so try another name, or see `keyroute rescue`: %w", name, err)
	case len(page.Objects) > 0 && a.As != name:
		return fmt.Errorf("you have a bucket %s with objects in it: choose a new name", name)
	}
	return nil
}
