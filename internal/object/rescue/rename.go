package rescue

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/index"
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
	Switches
	Transfer
	// Overruled counts the found objects that the member has replaced or deleted in the new bucket.
	Overruled int64 `json:"overruled"`
	// Outdated says that the new bucket has copies of objects or versions whose deletion has been found since.
	Outdated bool `json:"outdated,omitempty"`
	// Left names some of the objects that are not as they were found in the end, for whatever reason.
	Left []string `json:"left,omitempty"`
}

// RestoreAs stores what the new bucket lacks, so it can be run again. It replaces nothing that a client has written.
func (s *Service) RestoreAs(ctx context.Context, q AsRequest) (result AsResult, _ error) {
	if err := s.Objects.HasNewestKey(); err != nil { // or what it cannot open would seem to be absent
		return result, err
	}
	s.acting.Lock()
	defer s.endAction()
	j, sources, err := s.findOpen(ctx, q.Bucket, q.WithDoubted)
	if err != nil {
		return result, err
	}
	result.Sources = sources
	empty, err := s.checkUnused(ctx, j.file, q.As)
	if err != nil {
		return result, err
	}
	t, err := s.newTransfer(ctx, j, q.As, renamed)
	if err != nil {
		return result, err
	}
	if result.Tally, err = j.tally(ctx, nil); err != nil {
		return result, err
	}
	if empty && q.Apply {
		if err := s.disownCopy(q.As); err != nil {
			return result, err
		}
	}
	r := &renaming{transfer: t, steps: q.Steps, result: &result}
	err = r.run(ctx, empty, q.Apply)
	return result, err
}

// disownCopy ends all earlier copies into a bucket that has been emptied, so that none goes on among other objects.
func (s *Service) disownCopy(name string) error {
	buckets, err := s.stored()
	for _, id := range buckets {
		f, err := s.fileOf(id)
		if err != nil {
			return err
		}
		err = f.change(func(a *about) {
			if a.As == name {
				a.As = ""
			}
		})
		if err != nil {
			return err
		}
	}
	return err
}

// renaming is one run of RestoreAs.
type renaming struct {
	*transfer
	steps *consent.Steps

	noting sync.Mutex
	result *AsResult
}

// run begins the copy afresh if the new bucket is empty.
func (r *renaming) run(ctx context.Context, afresh, apply bool) error {
	a, err := r.from.about()
	if err != nil {
		return err
	}
	r.since = a.AsSince
	found := r.from.versioning()
	if afresh {
		r.since = math.MaxUint64
		r.result.Versioning = found.Status != object.Unversioned && r.versioning.Status == object.Unversioned
		r.result.Locking = found.Locking && !r.versioning.Locking
	}
	begins := consent.StepOf(r.from.bucket, found)
	if !apply {
		r.steps.Show(begins)
		return r.each(ctx, r.show)
	}
	if !r.steps.Allows(begins) {
		return consent.ErrChanged
	}
	if afresh {
		if err := r.begin(ctx, found); err != nil {
			return err
		}
	}
	err = r.each(ctx, func(ctx context.Context, n need) (err error) {
		if n.lacks() && r.steps.Allows(r.step(n)) {
			_, err = r.copy(ctx, n)
		}
		return err
	})
	r.result.Copied, r.result.Unreadable = r.Copied, r.Unreadable
	if err != nil {
		return err
	}
	// Clients can write behind a pass, so only a second one can say how the bucket was left.
	err = r.each(ctx, r.check)
	r.result.Unshown = max(r.result.Unshown-r.Unreadable, 0)
	if err != nil || afresh {
		return err
	}
	_, err = r.from.histories(ctx, func(batch []history) error { return inParallel(ctx, batch, r.checkDeletions) })
	return err
}

// checkDeletions names a key if an earlier run has copied a version that is now known to be deleted. That stays, as
// clients may have come to rely on it.
func (r *renaming) checkDeletions(ctx context.Context, h history) error {
	key, isObject := h[0].objectKey()
	if !isObject {
		return nil
	}
	once := map[format.VersionID][]format.Content{}
	for _, o := range h.counted() {
		for _, version := range o.Versions() {
			once[version.ID()] = append(once[version.ID()], version)
		}
	}
	found, err := r.from.keyOf(key)
	if err != nil {
		return err
	}
	for id, versions := range once {
		states, err := found.statesOf(id)
		if err != nil {
			return err
		}
		if !states[0].Deleted {
			continue
		}
		copied, err := r.hasCopyOf(ctx, key, versions)
		if copied {
			r.noting.Lock()
			defer r.noting.Unlock()
			r.result.Outdated, r.result.Left = true, withExample(r.result.Left, key)
		}
		if copied || err != nil {
			return err
		}
	}
	return nil
}

// hasCopyOf takes some states of one version.
func (r *renaming) hasCopyOf(ctx context.Context, key string, states []format.Content) (bool, error) {
	held, err := r.objects.Holding(ctx, r.into, format.KindObject+key)
	if err != nil {
		return false, err
	}
	_, exists, err := held.Locate(ctx, states[0].ID(), nil, func(c format.Content) bool {
		return slices.ContainsFunc(states, func(state format.Content) bool {
			return isCopyOf(c, state) && c.Summary.Modified == state.Summary.Modified
		})
	})
	return exists, err
}

// each compares the newest record of each name with the new bucket.
func (r *renaming) each(ctx context.Context, do func(context.Context, need) error) error {
	_, err := r.from.histories(ctx, func(batch []history) error {
		return inParallel(ctx, lasting(batch), func(ctx context.Context, h history) error {
			if h = h.counted(); len(h) == 0 || h[0].Deleted {
				return nil
			}
			n, err := r.need(ctx, h)
			if err != nil {
				return err
			}
			return do(ctx, n)
		})
	})
	return err
}

func (r *renaming) show(_ context.Context, n need) error {
	if n.lacks() {
		r.steps.Show(r.step(n))
	}
	r.noting.Lock()
	defer r.noting.Unlock()
	r.result.Switches.add(r.switches(n))
	return nil
}

func (r *renaming) check(_ context.Context, n need) error {
	r.noting.Lock()
	defer r.noting.Unlock()
	switch {
	case n.lacks():
		r.result.Unshown++
	case n.overruled:
		r.result.Overruled++
	default:
		return nil
	}
	r.result.Left = withExample(r.result.Left, n.title())
	return nil
}

// begin makes the new bucket, with the versioning of the found one.
func (r *renaming) begin(ctx context.Context, found object.Versioning) error {
	past, err := r.objects.Past(ctx, r.into)
	var ended index.Since
	if err == nil { // the stamps of earlier deletions then lie below those of all later ones, whatever the clocks say
		ended, err = past.Cut(ctx)
	}
	if err != nil && !errors.Is(err, object.ErrNoBucket) {
		return err
	}
	r.since = ended.Epoch + 1
	err = r.from.change(func(a *about) { a.As, a.AsSince = r.into, r.since })
	if err != nil {
		return err
	}
	if err := r.makeBucket(ctx, found); err != nil || found.Status == object.Unversioned {
		return err
	}
	b, err := r.objects.OpenBucket(ctx, r.into)
	if err != nil {
		return err
	}
	return b.ChangeVersioning(ctx, func(v *object.Versioning) { // the bucket may have been there already
		if !v.Locking {
			*v = found
		}
	})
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
		was, err := s.examine(ctx, inv, bucket, withDoubted)
		if err != nil || was.read && !was.restoring {
			return was.judge, was.Sources, err
		}
	}
	return nil, Sources{}, errNothingFound(name)
}

// checkUnused keeps found objects from being mixed into a bucket that has others.
func (s *Service) checkUnused(ctx context.Context, from *file, name string) (empty bool, _ error) {
	a, err := from.about()
	if err != nil {
		return false, err
	}
	if viewForm.MatchString(name) || bucket.IsShared(name) {
		return false, fmt.Errorf("%q has a form that is kept for other buckets: choose another name", name)
	}
	// A delete marker counts too, as it would hide the versions that are copied.
	page, err := s.Objects.ListVersions(ctx, name, object.VersionQuery{Query: object.Query{Max: 1}})
	switch {
	case errors.Is(err, object.ErrNoBucket):
		return true, nil
	case err != nil:
		return false, fmt.Errorf("%s cannot be made just now, so try another name, or see `keyroute rescue`: %w",
			name, err)
	case len(page.Versions) > 0 && a.As != name:
		return false, fmt.Errorf("you have a bucket %s with objects or versions in it: choose a new name", name)
	}
	return len(page.Versions) == 0, nil
}
