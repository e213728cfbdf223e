package console

import (
	"context"
	"errors"
	"fmt"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/mesh/identity"
)

var errNobodyToAsk = errors.New("nothing was changed. There is nobody to ask, so add --yes to go ahead")

// confirmPlan is confirm for a plan that the command itself did not name.
func (d *Desk) confirmPlan() error {
	if d.Unattended {
		return errNobodyToAsk
	}
	return d.confirm()
}

func (d *Desk) deviceNames(keys []identity.Key) string {
	names, err := api.NameDevices.At(context.Background(), d.site, keys)
	if err != nil {
		return fmt.Sprintf("%s, whose names cannot be read (%v)", plural(len(keys), "device"), err)
	}
	return names
}

// askNode calls the running node of an admitted device.
func askNode[Request, Reply any](
	ctx context.Context, d *Desk, route control.Route[Request, Reply], request Request,
) (reply Reply, err error) {
	// Its error says what a device that is not admitted can do.
	if _, err := api.NameDevices.At(ctx, d.site, nil); err != nil {
		return reply, err
	}
	return route.At(ctx, d.site, request)
}

// Rescue says what is stuck, and which steps help.
func (d *Desk) Rescue(ctx context.Context) error {
	advice, err := askNode(ctx, d, control.AdviseRescue, api.None{})
	if err != nil {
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
	plan, err := askNode(ctx, d, control.PlanSuccessor, api.None{})
	if err != nil {
		return err
	}
	if plan.Partitions == 0 {
		say(d.out, "No successor is needed.")
		return d.Rescue(ctx)
	}
	say(d.out, "%s", status.StuckShare(plan.Partitions))
	if len(plan.Missing) > 0 {
		say(d.out, "They wait for: %s. Laptops that sleep look the same as laptops that are gone, "+
			"so ask their keepers.",
			d.deviceNames(plan.Missing))
	}
	if plan.Outdated {
		say(d.out, "An earlier proposal no longer fits what is stuck, so those who voted for it must run this again.")
	}
	say(d.out, "A successor is a new, empty list beside those parts. It stops nothing and erases nothing.\n"+
		"Each member then restores their own buckets into it, from what the laptops still have.")
	if err := d.confirmPlan(); err != nil {
		return err
	}
	votes, err := askNode(ctx, d, control.BackSuccessor, plan.Successor)
	if err != nil {
		return err
	}
	switch {
	case votes.InForce:
		say(d.out, "Carried. The successor starts within a minute. "+
			"Each member should then run `keyroute rescue restore`.")
	case len(votes.Voters) >= votes.Needed:
		say(d.out, "It has %d votes, but one must be a senior member's: see `keyroute members`.", len(votes.Voters))
	default:
		say(d.out, "It has %d of %d votes. Ask other members to run `keyroute rescue successor`.",
			len(votes.Voters), votes.Needed)
	}
	return nil
}

// Proceed has a recovered device go on by its member's word.
func (d *Desk) Proceed(ctx context.Context) error {
	return carryOut(ctx, d.terminal, api.Proceed, api.None{}, talk[api.ProceedPlan, api.None]{
		plan: func(plan api.ProceedPlan) {
			if !plan.Waits {
				say(d.out, "This device waits for no word: it uses your buckets already.")
				return
			}
			say(d.out, "After a loss of laptops, members run `keyroute rescue restore`. This device has heard of %s.\n"+
				"Go on unless there was another, of yours or of a group that you manage: ask its other managers.\n"+
				"It would then use the old buckets. Connect it to the laptops on which that was made,\n"+
				"with `keyroute connect` and a ticket from one of those.", plural(plan.Restores, "such restore"))
		},
		confirm: d.confirmPlan,
		result:  func(api.ProceedPlan, api.Done[api.None]) { say(d.out, "This device now uses your buckets.") },
	})
}

// LetGo gives up what the member had before their restores.
func (d *Desk) LetGo(ctx context.Context, ask AskPhrase) error {
	return carryOut(ctx, d.terminal, api.LetGo, api.None{}, talk[api.LetGoPlan, api.None]{
		plan: func(plan api.LetGoPlan) {
			if len(plan.Successors) == 0 {
				say(d.out, "You have nothing to let go of.")
				return
			}
			say(d.out, "This gives up, for ever, your buckets as they were before the restore: "+
				"whatever only the lost laptops have,\nwhat was set apart, and what guests have written there since. "+
				"Check the restored buckets first, as with `restic check`.")
			if len(plan.Visits) > 0 {
				say(d.out, "Some of your space stays taken until those who shared stuck buckets with you "+
					"have let go too.")
			}
		},
		confirm: d.confirmPlan,
		phrase:  ask,
		result: func(api.LetGoPlan, api.Done[api.None]) {
			say(d.out, "You have let go. The laptops free that space over the next days, once the lost ones are "+
				"revoked or back.")
		},
	})
}
