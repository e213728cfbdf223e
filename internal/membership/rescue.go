package membership

import (
	"context"
	"errors"
	"slices"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/mesh/identity"
)

var errNobodyToAsk = errors.New("nothing was changed. There is nobody to ask, so add --yes to go ahead")

func (d *Desk) get(ctx context.Context, path string, reply any) error {
	node, err := control.Dial(d.dir)
	if err != nil {
		return err
	}
	return node.Get(ctx, path, reply)
}

// confirmPlan is confirm for a plan that the command itself did not name.
func (d *Desk) confirmPlan() error {
	if d.Unattended {
		return errNobodyToAsk
	}
	return d.confirm()
}

func (d *Desk) deviceNames(keys []identity.Key) string { return status.DeviceNames(d.state, keys) }

// Rescue says what is stuck, and which steps help.
func (d *Desk) Rescue(ctx context.Context) error {
	var advice status.Advice
	if err := d.get(ctx, "/v1/rescue", &advice); err != nil {
		return err
	}
	if advice.Level != status.Trouble {
		say(d.out, "Nothing is stuck, and there is nothing to rescue.")
	}
	for _, line := range advice.Lines {
		say(d.out, "%s", line)
	}
	return nil
}

// BackSuccessor votes for an empty index beside the partitions that are stuck.
func (d *Desk) BackSuccessor(ctx context.Context) error {
	var plan control.SuccessorPlan
	if err := d.get(ctx, "/v1/rescue/successor", &plan); err != nil {
		return err
	}
	if plan.Partitions == 0 {
		say(d.out, "No successor is needed.")
		return d.Rescue(ctx)
	}
	say(d.out, "%d of the index's %d parts cannot answer.", plan.Partitions, index.Partitions)
	if len(plan.Missing) > 0 {
		say(d.out, "They wait for: %s. Laptops that sleep look the same as laptops that are gone, so ask their keepers.",
			d.deviceNames(plan.Missing))
	}
	if len(plan.Rebooted) > 0 {
		say(d.out, "First try `keyroute rescue resume` on %s, which loses nothing.", d.deviceNames(plan.Rebooted))
	}
	if plan.Outdated {
		say(d.out, "An earlier proposal no longer fits what is stuck, so those who voted for it must run this again.")
	}
	say(d.out, "A successor is an empty index beside those parts. It stops nothing and erases nothing.\n"+
		"Each member then restores their own buckets into it, from what the laptops still have.")
	if err := d.confirmPlan(); err != nil {
		return err
	}
	var votes control.Votes
	if err := d.post(ctx, "/v1/rescue/successor", plan.Successor, &votes); err != nil {
		return err
	}
	switch {
	case votes.InForce:
		say(d.out, "Carried. The successor starts within a minute. Each member should then run `keyroute rescue restore`.")
	case len(votes.Voters) >= votes.Needed:
		say(d.out, "It has %d votes, but one must be a senior member's: see `keyroute members`.", len(votes.Voters))
	default:
		say(d.out, "It has %d of %d votes. Ask other members to run `keyroute rescue successor`.", len(votes.Voters), votes.Needed)
	}
	return nil
}

// LetGo gives up what the member had before their restores. It takes the phrase, so that a thief cannot do it.
func (d *Desk) LetGo(ctx context.Context, ask AskPhrase) error {
	me, err := d.me()
	if err != nil {
		return err
	}
	var advice status.Advice
	if err := d.get(ctx, "/v1/rescue", &advice); err != nil {
		return err
	}
	now := advice.Situation
	switch {
	case now.Unfinished:
		return errors.New("first finish `keyroute rescue restore`")
	case now.Partial:
		return errors.New("your buckets could not all be looked at just now. Run `keyroute rescue lacking`, and then this again")
	case len(now.Lost) > 0:
		return errors.New("nothing has been found of some buckets, which `keyroute rescue` names. Delete them first, to give them up")
	case len(now.Lacking)+len(now.Unchecked) > 0:
		return errors.New("the old buckets may have objects that the new ones lack. First run `keyroute rescue lacking`")
	case !now.Holding:
		say(d.out, "You have nothing to let go of.")
		return nil
	}
	say(d.out, "This gives up, for ever, your buckets as they were before the restore: whatever only the lost laptops have,\n"+
		"what was set apart, and what guests have written there since. Check the restored buckets first, as with `restic check`.")
	if err := d.confirmPlan(); err != nil {
		return err
	}
	p, err := d.phraseOf(me, ask)
	if err != nil {
		return err
	}
	var statements []statement.Statement
	for _, s := range d.state.Successors() {
		if roster.HasRestored(d.state, me, s.ID) && !slices.Contains(d.state.LetGo(me), s.ID) {
			statements = append(statements, statement.NewLetGo(d.state.Cooperative(), p.Recovery(), me, s.ID))
		}
	}
	if err := d.publish(ctx, statements...); err != nil {
		return err
	}
	say(d.out, "You have let go. The laptops free that space over the next days.")
	return nil
}
