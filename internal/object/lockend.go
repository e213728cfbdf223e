package object

// A deletion is decided in the head under one majority's clocks, and filed under another's. If it relied on a retention that
// had just run out, the second majority could refuse it, after the head had already stopped showing the version.
//
// So such a deletion takes two steps. The first removes the retention that has run out, and the version stays as readable as
// it was. The second deletes a version that has no lock, which no seat refuses.

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
)

// outlivedLocks ends a deletion whose versions must first lose their retentions.
type outlivedLocks []format.VersionID

func (outlivedLocks) Error() string { return "a retention that has run out must be removed first" }

// lockEnding takes the first step for one deletion.
type lockEnding struct {
	in      *objects
	key     string
	refused []format.VersionID // whose retentions have not run out for the seats that were to remove them
	rounds  int
}

// advance takes the error of an attempt at the deletion, and reports whether to make another.
func (e *lockEnding) advance(ctx context.Context, err error) (again bool, _ error) {
	ids, needsUnlock := errors.AsType[outlivedLocks](err)
	if !needsUnlock {
		return false, err
	}
	if e.rounds++; e.rounds > maxSwaps+deleteBatch { // large versions take a round each
		return false, errBusyKey
	}
	// The version is not deleted yet, so the request can still be refused.
	b := e.in.aside()
	result, err := b.swapHead(ctx, e.key, nil, func(d *draft) error { return d.unlock(ctx, ids) })
	if errors.Is(err, errNothingToDo) {
		return true, nil
	}
	if err != nil {
		return false, err
	}
	head := format.HeadOf(result.Content)
	refused, err := b.fileChanges(ctx, head)
	b.mend(ctx, e.key, refused)
	for _, change := range head.Changes {
		if _, isRefused := refused[change.Token]; isRefused {
			e.refused = append(e.refused, change.ID())
		}
	}
	return err == nil, err
}

// unlock removes the retentions that have run out, from as many of the versions as fit in one head.
func (d *draft) unlock(ctx context.Context, ids []format.VersionID) error {
	versions := make([]format.Content, len(ids))
	var finding errgroup.Group
	for i, id := range ids {
		finding.Go(func() (err error) {
			versions[i], err = d.find(ctx, id)
			return err
		})
	}
	if err := finding.Wait(); err != nil {
		return err
	}
	some := false
	for _, version := range versions {
		if version.Deleted || version.Detail.Lock.IsZero() {
			continue
		}
		unlocked, err := d.relock(version, index.Lock{}, false)
		if err != nil { // it has a new lock, or these seats are behind: the deletion decides again
			continue
		}
		with := d.Head
		with.Changes = append(slices.Clone(with.Changes), format.Change{Content: unlocked})
		if some && !with.Fits() {
			break
		}
		d.note(unlocked)
		some = true
	}
	if !some {
		return errNothingToDo
	}
	return nil
}
