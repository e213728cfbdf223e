package console

import (
	"context"
	"errors"
	"fmt"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/control"
)

// jobTalk is how one of the node's jobs is shown.
type jobTalk[Plan, Result any] struct {
	plan   func(Plan) (goOn bool, _ error)
	begun  string // is said once the plan is agreed to, unless it is empty
	result func(Result) error
}

// runJob is carryOut for a job. A user who gave --yes has agreed to no one plan, so one that changes is made again.
func runJob[Request, Plan, Result any](
	ctx context.Context, d *Desk, job control.Job[Request, Plan, Result], request Request, how jobTalk[Plan, Result],
) error {
	for try := 1; ; try++ {
		err := tryJob(ctx, d, job, request, how)
		if !errors.Is(err, consent.ErrChanged) || d.Confirm != nil || try == unaskedTries {
			return err
		}
		say(d.out, "That plan is out of date already. This is the new one.")
	}
}

func tryJob[Request, Plan, Result any](
	ctx context.Context, d *Desk, job control.Job[Request, Plan, Result], request Request, how jobTalk[Plan, Result],
) error {
	shown, err := askNode(ctx, d, job.Plan, request)
	if err != nil {
		return err
	}
	goOn, err := how.plan(shown.Plan)
	if !goOn {
		return err
	}
	if err := d.confirmPlan(); err != nil {
		return err
	}
	node, err := d.site.Dial()
	if err != nil {
		return err
	}
	if how.begun != "" {
		say(d.out, "%s", how.begun)
	}
	result, err := job.Confirm(ctx, node, request, shown.Digest, nil)
	if err != nil {
		return fmt.Errorf("%w. Run this again, and it goes on from there", err)
	}
	return how.result(result)
}
