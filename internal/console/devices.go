package console

import (
	"context"
	"errors"
	"text/tabwriter"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/control"
)

// Devices prints the devices of this device's member.
func (d *Desk) Devices() error {
	devices, err := api.ListDevices.At(context.Background(), d.site, api.None{})
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(d.out, 0, 0, 2, ' ', 0)
	say(table, "DEVICE\tKEY\tROLE\tSTANDING")
	for _, device := range devices {
		role, standing := "own device", device.Standing
		if device.Laptop {
			role = "laptop of " + Size(device.Capacity).String()
		}
		if device.Keeper != nil {
			role += ", kept by " + device.Keeper.Label
		}
		if device.This {
			standing += " (this one)"
		}
		say(table, "%s\t%s\t%s\t%s", device.Name, device.Key.Short(), role, standing)
	}
	return table.Flush()
}

// AddLaptops takes the laptops whose offers or codes are in text into this member's home.
func (d *Desk) AddLaptops(ctx context.Context, text string, ask AskPhrase) error {
	return carryOut(ctx, d.terminal, api.AddLaptops, api.Pasted{Text: text}, talk[api.LaptopsPlan, []api.NewHandOver]{
		plan: func(plan api.LaptopsPlan) {
			for _, laptop := range plan.Already {
				say(d.out, "%s is in your home already.", laptop.Name)
			}
		},
		phrase: ask,
		result: d.sayAdded,
	})
}

func (d *Desk) sayAdded(plan api.LaptopsPlan, done api.Done[[]api.NewHandOver]) {
	for _, laptop := range plan.Laptops {
		say(d.out, "Added %s (%s), which gives %s, to your home.", laptop.Name, laptop.Key.Short(), Size(laptop.Capacity))
	}
	for _, handOver := range done.Result {
		say(d.out, "\nThe hand-over that you proposed does not name it. This one takes its place, "+
			"and any who had voted must vote again.")
		d.sayHandOver(handOver.HandOverPlan)
		d.sayVotes(handOver.Votes)
	}
}

// RetireLaptop retires a laptop from afar, or calls that off.
func (d *Desk) RetireLaptop(ctx context.Context, request api.OrderRequest, ask AskPhrase) error {
	return carryOut(ctx, d.terminal, api.RetireLaptop, request, talk[api.OrderPlan, api.None]{
		plan: func(plan api.OrderPlan) {
			if plan.Already {
				d.sayOrdered(plan)
			}
		},
		phrase: ask,
		result: func(plan api.OrderPlan, done api.Done[api.None]) {
			if done.Failure == "" {
				d.sayOrdered(plan)
			}
			d.warnIfUnheard(done.Unheard)
		},
	})
}

func (d *Desk) sayOrdered(plan api.OrderPlan) {
	standing := "is not retiring"
	if plan.Retire {
		standing = "is retiring. It must go on running until `keyroute notices` says that it is safe to unplug"
	}
	say(d.out, "%s (%s) %s.", plan.Laptop.Name, plan.Laptop.Key.Short(), standing)
}

// Revoke shuts one of this member's devices out for ever. It fails while some bucket may still serve that device.
func (d *Desk) Revoke(ctx context.Context, which string, ask AskPhrase) error {
	var exposed string
	result := func(plan api.RevokePlan, done api.Done[api.NewKeys]) {
		exposed = done.Result.Exposed
		if plan.Already {
			say(d.out, "%s (%s) is revoked already.", plan.Device.Name, plan.Device.Key.Short())
			return
		}
		say(d.out, "Revoked %s (%s).", plan.Device.Name, plan.Device.Key.Short())
		d.warnIfUnheard(done.Unheard)
		if done.Failure != "" {
			return
		}
		if plan.Device.Laptop {
			say(d.out, "If it still works, leave it running for a few days, "+
				"so that the other laptops can copy from it.")
			return
		}
		say(d.out, "Your keys have changed, so it cannot read what is written from now on. "+
			"With a donated laptop's help "+
			"it could still read what was there before.")
		d.sayVotesAfter(done.Result)
		d.confirmSharing(ctx)
		d.sayWhichCodesItHas(ctx)
		d.confirmGroupsSharing(ctx, done.Result.Groups...)
	}
	how := talk[api.RevokePlan, api.NewKeys]{phrase: ask, result: result}
	if err := carryOut(ctx, d.terminal, api.Revoke, api.Named{Name: which}, how); err != nil || exposed == "" {
		return err
	}
	return errors.New(exposed)
}

func (d *Desk) sayWhichCodesItHas(ctx context.Context) {
	buckets, _ := api.ExposedCodes.At(ctx, d.site, api.None{}) // confirmSharing has reported a node that fails
	for _, name := range buckets {
		say(d.out, "\nThe revoked device has the code of %s, which is shared with everyone. "+
			"Ask its owner for a new code: "+
			"they run `keyroute bucket unshare` and then `share`, each with --all.", name)
	}
}

// Rekey changes this member's keys.
func (d *Desk) Rekey(ctx context.Context, ask AskPhrase) error {
	result := func(_ api.RekeyPlan, done api.Done[api.NewKeys]) {
		d.warnIfUnheard(done.Unheard)
		if done.Failure != "" {
			return
		}
		say(d.out, "Your keys have changed. All your devices that are not revoked get the new ones, "+
			"and the phrase stays the same.")
		d.sayVotesAfter(done.Result)
		d.confirmSharing(ctx)
		d.confirmGroupsSharing(ctx, done.Result.Groups...)
	}
	how := talk[api.RekeyPlan, api.NewKeys]{phrase: ask, result: result}
	return carryOut(ctx, d.terminal, api.Rekey, api.None{}, how)
}

func (d *Desk) sayVotesAfter(keys api.NewKeys) {
	if len(keys.Ended)+len(keys.EndedReleases) > 0 {
		say(d.out, "\nThese unsettled votes of yours no longer count. Cast again those that you meant:")
	}
	for _, vote := range keys.Ended {
		if vote.Objection {
			say(d.out, "  keyroute object %s    # against the motion to %s", vote.ShortID(), vote.Text)
			continue
		}
		lapsed := ""
		if vote.Lapsed {
			lapsed = ", which is NO LONGER IN FORCE"
		}
		say(d.out, "  %s    # to %s%s", command(vote.Motion), vote.Text, lapsed)
	}
	for _, id := range keys.EndedReleases {
		say(d.out, "  keyroute upgrade vote %s    # for %s", id.Hash, id.Version)
	}
	if len(keys.Unchecked) > 0 {
		say(d.out, "\nYour votes from before the upgrade for these decisions still count. "+
			"Take back any that a revoked device cast:")
	}
	for _, m := range keys.Unchecked {
		say(d.out, "  keyroute withdraw %s    # to %s", m.ShortID(), m.Text)
	}
}

// confirmSharing passes the new keys on to the guests of this member's buckets. It shows them first, since a thief
// may have added one. The keys have changed whatever happens here, so a failure is advice and no error.
func (d *Desk) confirmSharing(ctx context.Context) {
	if err := control.BlameVersion(ctx, d.site.Dir, d.tryConfirmSharing(ctx)); err != nil {
		say(d.out, "\nAny bucket that you share with others takes no writes until it has new keys, "+
			"and that was not finished: %v.\n"+
			"End any access that you did not give, with `keyroute bucket unshare`. "+
			"Then run `keyroute device rekey` while this node is online.", err)
	}
}

func (d *Desk) tryConfirmSharing(ctx context.Context) error {
	guests, err := api.FindGuests.At(ctx, d.site, api.None{})
	if err != nil {
		return err
	}
	if guests.Failure != "" {
		err = errors.New(guests.Failure)
	}
	return errors.Join(err, d.confirmEach(ctx, guests.Buckets))
}

func (d *Desk) confirmEach(ctx context.Context, shared []api.SharedBucket) error {
	if len(shared) == 0 {
		return nil
	}
	groupFlag := ""
	if d.site.Group.IsZero() {
		say(d.out, "\nThese members are about to get new keys to your buckets. Check that you gave each of them access:")
	} else {
		groupFlag = " --group " + d.site.Group.Short()
		say(d.out, "These members are about to get them too. Check that each of them should have access:")
	}
	for _, s := range shared {
		if s.Spoilt {
			say(d.out, "  A revoked device has spoilt the settings of %s. They will be replaced, "+
				"with only the access that is listed here.", s.Bucket)
		}
		for _, access := range s.Access {
			if access.All {
				say(d.out, "  Everyone may %s %s, but needs the new code from `keyroute bucket share %[2]s --all%s%s`.",
					rights(access), s.Bucket, map[bool]string{true: " --write"}[access.Write], groupFlag)
			} else {
				say(d.out, "  %s may %s %s.", access.Member, rights(access), s.Bucket)
			}
		}
	}
	if d.Unattended {
		return errors.New("there is no terminal to ask on (--yes says that the list is right)")
	}
	if err := d.confirm(); err != nil {
		return err
	}
	_, err := api.RenewGuests.At(ctx, d.site, shared)
	return err
}
