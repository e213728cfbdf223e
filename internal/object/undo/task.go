package undo

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/object"
)

// task is the difference between one key or setting as it was, and as it is.
type task interface {
	// of is the history of the key's own record.
	of() *choice
	// effects is how the plan shows it.
	effects() []change
	// sought lists what its writes need the blocks of.
	sought() []object.Object
	// giveUp takes what was found of those, and does without the ones that are missing.
	giveUp(ctx context.Context, found []object.Presence) error
	// needs says what its writes must switch on in the bucket.
	needs() (versioning, locking bool)
	// step names all that the writes were decided from. So a write that is made after the plan was shown is never
	// taken back unseen.
	step() consent.Step
	// write fails with object.ErrChanged if the key is no longer as it was read.
	write(ctx context.Context) (began time.Time, _ error)
}

// change is one line's worth of a plan.
type change struct {
	action  Action
	key     string
	size    int64
	version bool // it is of one S3 version, and not of what a GET gives
	setting bool
	earlier bool // see Plan.Earlier
}

// plainTask is for a name that stands alone: a setting, an object without versioning, or a record that never opened.
type plainTask struct {
	*choice
	run *run
}

func (t plainTask) of() *choice { return t.choice }

func (t plainTask) action() Action {
	switch loss := t.loss(t.run.dropped); {
	case loss != Nothing:
		return loss
	case len(t.wanted) == 0 && t.current == nil:
		return Nothing
	case len(t.wanted) == 0:
		return Remove
	case t.current == nil:
		return Undelete
	case !t.current.Unreadable && t.current.Repeats(t.wanted[0]):
		return Nothing
	}
	return Revert
}

func (t plainTask) effects() []change {
	c := change{action: t.action(), key: t.subject().Key, setting: t.subject().Setting}
	if len(t.wanted) > 0 {
		c.size, c.earlier = t.wanted[0].Size, t.skipped
	} else if c.action == Remove {
		c.size = t.current.Size
	}
	return []change{c}
}

func (t plainTask) sought() []object.Object {
	if action := t.action(); action != Undelete && action != Revert {
		return nil
	}
	return []object.Object{t.wanted[0].Object}
}

func (t plainTask) giveUp(context.Context, []object.Presence) error {
	t.skip()
	return nil
}

func (plainTask) needs() (versioning, locking bool) { return false, false }

func (t plainTask) step() consent.Step {
	return consent.StepOf(t.subject().Record.Entry.Name, t.stamps())
}

func (t plainTask) write(ctx context.Context) (time.Time, error) {
	if len(t.wanted) == 0 {
		return t.run.past.Remove(ctx, *t.subject(), *t.latest)
	}
	return t.run.past.Restore(ctx, t.wanted[0], *t.latest)
}
