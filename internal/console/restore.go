package console

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/object/rescue"
)

var errRestoreWaits = errors.New("the restore has not finished. Run it again when you have done that")

// Restore prints the plan of a restore, and carries it out.
func (d *Desk) Restore(ctx context.Context, request rescue.RestoreRequest) error {
	say(d.out, "Asking every laptop for your records.")
	plan, err := askNode(ctx, d, control.PlanRestore, request)
	if err != nil {
		return err
	}
	if plan.Idle() && plan.DeadEnds {
		return errors.New("no successor serves yet. `keyroute rescue` says which step helps")
	}
	if plan.Idle() {
		say(d.out, "You have nothing to restore.")
		return nil
	}
	d.sayPlan(plan)
	if plan.Blocked() && !request.Anyway {
		return errors.New("nothing was changed. See to that, or add --anyway to restore what there is")
	}
	if err := d.confirmPlan(); err != nil {
		return err
	}
	say(d.out, "Restoring. If you interrupt this, run it again, and it goes on from there.")
	out, err := askNode(ctx, d, control.Restore, request)
	if err != nil {
		return fmt.Errorf("%w. Run this again, and the restore goes on from there", err)
	}
	return d.sayOutcome(out)
}

func (d *Desk) sayPlan(plan rescue.Plan) {
	for _, b := range plan.Buckets {
		if b.Lost {
			say(d.out, "\n%s: nothing is found. It will refuse requests until you delete it, or restore it when laptops return.", b.Name)
			continue
		}
		d.sayTally(b.Name, b.Tally, b.Sources)
		if b.Old {
			say(d.out, "  This is an old copy: none of the laptops that kept it last has answered.")
		}
		if b.Shared {
			say(d.out, "  You will have to share it again.")
		}
	}
	if len(plan.Buckets) == 0 {
		say(d.out, "None of your buckets has to be copied. This makes the names that are stuck usable again.")
	} else {
		say(d.out, "\nThe buckets keep their names and your access keys. They will lack any write that only lost laptops have,\n"+
			"and such deletions are undone. Unfinished uploads end.")
	}
	if plan.NewList {
		say(d.out, "Your list of buckets is made again.")
	}
	if len(plan.Devices) > 0 {
		say(d.out, "Your other devices must be on, to hear of this: %s.", d.deviceNames(plan.Devices))
	}
	if len(plan.Silent) > 0 {
		say(d.out, "These laptops do not answer, and may have later writes: %s.", d.deviceNames(plan.Silent))
	}
	if len(plan.Unnamed) > 0 {
		say(d.out, "No record has the names of %s, which would be left out. `keyroute rescue read` shows what they hold.\n"+
			"Give each one's name with --name.", strings.Join(plan.Unnamed, ", "))
	}
	if plan.Unheard > 0 {
		say(d.out, "%s of the index cannot answer and have no successor. A bucket of yours there could be left off the list.",
			plural(plan.Unheard, "other part"))
	}
}

func (d *Desk) sayOutcome(out rescue.Outcome) error {
	if out.Blocked {
		d.sayPlan(out.Plan)
		return errors.New("fewer laptops answer than a moment ago. Run this again, or add --anyway to restore what there is")
	}
	if len(out.Awaited) > 0 {
		say(d.out, "These devices of yours have not heard of the restore: %s.\n"+
			"Switch them on. If one is lost, run `keyroute device revoke` with its name.", d.deviceNames(out.Awaited))
		return errRestoreWaits
	}
	for _, b := range out.Buckets {
		switch {
		case len(b.Awaited) > 0:
			say(d.out, "%s waits for the contents of %s. Switch these laptops on, or add --anyway if they are gone: %s.",
				b.Name, plural(int(b.Asleep), "object"), d.deviceNames(b.Awaited))
		case b.Already:
			say(d.out, "%s has been restored by another of your devices.", b.Name)
		case b.Open:
			say(d.out, "%s is restored, with %s.", b.Name, plural(int(b.Objects), "object"))
		}
		if b.Older+b.Missing > 0 {
			say(d.out, "  No laptop has the latest contents of some. Left out: %d. In an earlier version: %d. Among them:",
				b.Missing, b.Older)
			d.sayKeys(b.Examples)
		}
	}
	if !out.Done {
		return errRestoreWaits
	}
	say(d.out, "The restore has finished.")
	if len(out.Buckets) > 0 {
		say(d.out, "Check your backups, as with `restic check`, and look at a bucket before you sync deletions from it.")
	}
	return nil
}

func (d *Desk) sayKeys(keys []string) {
	for _, key := range keys {
		say(d.out, "    %q", key)
	}
}

// RestoreAs stores a bucket's found objects under a new name.
func (d *Desk) RestoreAs(ctx context.Context, request rescue.AsRequest) error {
	result, err := askNode(ctx, d, control.RestoreAs, request)
	if err != nil {
		return err
	}
	d.sayTally(request.Bucket, result.Tally, result.Sources)
	say(d.out, "This fetches them and stores them again in %s, which takes as much of your quota.", request.As)
	if err := d.confirmPlan(); err != nil {
		return err
	}
	request.Apply = true
	result, err = askNode(ctx, d, control.RestoreAs, request)
	if err != nil {
		return fmt.Errorf("%w. Run this again, and it goes on from there", err)
	}
	return d.sayTransfer(request.As, result.Transfer)
}

func (d *Desk) sayTransfer(into string, t rescue.Transfer) error {
	say(d.out, "Copied %s to %s.", plural(int(t.Copied), "object"), into)
	if t.Unreadable > 0 {
		return fmt.Errorf("no laptop that answers has the contents of %s. Run this again when more are on",
			plural(int(t.Unreadable), "object"))
	}
	return nil
}

// Lacking lists the found objects that the member's buckets lack, and then treats them.
func (d *Desk) Lacking(ctx context.Context, request rescue.LackRequest) error {
	look := request
	look.Treatment = rescue.Show
	lacks, err := askNode(ctx, d, control.FindLacking, look)
	if err != nil {
		return err
	}
	if len(lacks) == 0 {
		say(d.out, "The laptops that answer have nothing that your buckets lack.")
		return nil
	}
	for _, lack := range lacks {
		d.sayFailed(lack.Sources)
		say(d.out, "%s lacks %s, or has earlier versions. You can read them in the bucket %s. Among them:",
			lack.Name, plural(int(lack.Objects), "object"), lack.Shown)
		d.sayKeys(lack.Examples)
		if lack.Apart > 0 {
			say(d.out, "  A revoked device or a former guest may have forged %d of them, which are under %s/doubted/.\n"+
				"  Add --with-doubted if they are true, or they are not copied.", lack.Apart, lack.Others)
		}
	}
	say(d.out, "They may be of writes that failed, or of objects that you deleted long ago.")
	if request.Treatment == rescue.Show {
		say(d.out, "Copy those that you want with any S3 client, or all with --copy. With --ignore, this device forgets them.")
		return nil
	}
	if err := d.confirmPlan(); err != nil {
		return err
	}
	lacks, err = askNode(ctx, d, control.FindLacking, request)
	if err != nil {
		return err
	}
	if request.Treatment == rescue.Ignore {
		say(d.out, "This device will not mention them again.")
		return nil
	}
	var failures error
	for _, lack := range lacks {
		failures = errors.Join(failures, d.sayTransfer(lack.Name, lack.Transfer))
	}
	return failures
}
