// Package console shows a member's actions at a terminal. Package api decides and does everything: this one puts
// its plans and results into words, and asks the questions.
package console

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/dustin/go-humanize/english"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/phrase"
)

// unaskedTries bounds how often a plan that nobody is asked about is made again.
const unaskedTries = 5

// AskPhrase gets the recovery phrase from the user. It is called only once all else is in order.
type AskPhrase func() (phrase.Phrase, error)

// terminal is where a command works and prints.
type terminal struct {
	site control.Site
	out  io.Writer
}

func newTerminal(dir string, out io.Writer) terminal {
	waiting := func() { say(out, "Waiting for this device's node, which is starting or stopping.") }
	return terminal{site: control.Site{Dir: dir, Waiting: waiting}, out: out}
}

// talk is how one action is shown. Only result must be set.
type talk[Plan, Result any] struct {
	plan       func(Plan)
	confirm    func() error    // asks whether to go on, and fails if not
	isRoutine  func(Plan) bool // and so needs no confirm
	phrase     AskPhrase
	showPhrase func(api.Words)
	result     func(Plan, api.Done[Result])
}

// carryOut plans an action, shows the plan, asks what must be asked, and shows what was done.
func carryOut[Request, Plan, Result any](
	ctx context.Context, t terminal, action api.Action[Request, Plan, Result], request Request, how talk[Plan, Result],
) error {
	for try := 1; ; try++ {
		planned, err := action.Plan.At(ctx, t.site, request)
		if err != nil {
			return err
		}
		if planned.Needs == api.Idle {
			how.showPlan(planned.Plan)
			return nil
		}
		confirmation := api.Confirmation[Request]{Request: request, Digest: planned.Digest}
		asks := how.confirms(planned.Plan) || planned.Needs != api.Consent
		if asks {
			confirmation.Phrase, err = how.ask(planned)
			if err != nil {
				return err
			}
		}
		done, err := action.Confirm.At(ctx, t.site, confirmation)
		if !asks {
			// The user has agreed to their command, and to no plan. News that arrives just now is no reason to fail.
			if errors.Is(err, api.ErrChanged) && try < unaskedTries {
				continue
			}
			how.showPlan(planned.Plan)
		}
		if err != nil {
			return err
		}
		return report(t, done, func() { how.result(planned.Plan, done) })
	}
}

func (how talk[Plan, Result]) showPlan(plan Plan) {
	if how.plan != nil {
		how.plan(plan)
	}
}

func (how talk[Plan, Result]) confirms(plan Plan) bool {
	return how.confirm != nil && (how.isRoutine == nil || !how.isRoutine(plan))
}

// ask shows a plan, and gets the user's word and the phrase that it needs.
func (how talk[Plan, Result]) ask(planned api.Planned[Plan]) (api.Words, error) {
	how.showPlan(planned.Plan)
	if how.confirms(planned.Plan) {
		if err := how.confirm(); err != nil {
			return "", err
		}
	}
	switch planned.Needs {
	case api.NewPhrase:
		how.showPhrase(planned.Phrase)
		return planned.Phrase, nil
	case api.OwnPhrase, api.AnyPhrase:
		p, err := how.phrase()
		return api.WordsOf(p), err
	}
	return "", nil
}

// report shows what was done, and returns the failure that kept the action from doing more.
func report[Result any](t terminal, done api.Done[Result], show func()) error {
	if done.Stopped {
		say(t.out, "This device's node is not running, so nobody else hears of this until you start `keyroute run`.")
	}
	show()
	if done.Failure != "" {
		return errors.New(done.Failure)
	}
	return nil
}

func (t terminal) warnIfUnheard(unheard bool) {
	if unheard {
		say(t.out, "No laptop has confirmed that it has heard of this, and it has no effect until one hears. "+
			"Keep this node running and online: `keyroute doctor` says whether it reaches the cooperative.")
	}
}

// Desk runs the commands of a device that has been set up.
type Desk struct {
	// Confirm asks whether to go on with what was just described, and fails if not. Nil goes on.
	Confirm func() error
	// Unattended says that nobody can be asked, and that --yes was not given. What the command itself named goes ahead.
	Unattended bool

	terminal
}

// NewDesk works on a node's directory.
func NewDesk(dir string, out io.Writer) *Desk { return &Desk{terminal: newTerminal(dir, out)} }

func (d *Desk) confirm() error {
	if d.Confirm == nil {
		return nil
	}
	return d.Confirm()
}

// say prints a line for the user. If they cannot be written to, nobody is left to tell.
func say(out io.Writer, format string, args ...any) { _, _ = fmt.Fprintf(out, format+"\n", args...) }

func plural(n int, noun string) string { return english.Plural(n, noun, "") }
