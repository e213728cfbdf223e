package console

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/object/rescue"
)

var errFoundMore error = &control.Error{
	Status:  http.StatusConflict,
	Message: "what is found has changed since the plan was shown. Your buckets wait until you run this again",
}

var errRestoreWaits = errors.New("the restore has not finished. Run it again when you have done that")

// Restore prints the plan of a restore, and carries it out.
func (d *Desk) Restore(ctx context.Context, request rescue.RestoreRequest) error {
	say(d.out, "Asking every laptop for your records.")
	return runJob(ctx, d, control.Restore, request, jobTalk[rescue.Plan, rescue.Outcome]{
		plan:   func(plan rescue.Plan) (bool, error) { return d.offerRestore(plan, request.Anyway) },
		begun:  "Restoring. If you interrupt this, run it again, and it goes on from there.",
		result: d.sayOutcome,
	})
}

func (d *Desk) offerRestore(plan rescue.Plan, anyway bool) (goOn bool, _ error) {
	if plan.Idle() && plan.DeadEnds {
		return false, errors.New("no successor serves yet. `keyroute rescue` says which step helps")
	}
	if plan.Idle() {
		say(d.out, "You have nothing to restore.")
		return false, nil
	}
	d.sayPlan(plan)
	if plan.RestsOnOneHome() {
		return false, errors.New("nothing was changed, as only one home has a copy of what is set apart. Switch on a " +
			"laptop in another home, or add --with-doubted if you trust that one")
	}
	if plan.Blocked() && !anyway {
		return false, errors.New("nothing was changed. See to that, or add --anyway to restore what there is")
	}
	return true, nil
}

func (d *Desk) sayPlan(plan rescue.Plan) {
	for _, b := range plan.Buckets {
		if b.Lost {
			say(d.out, "\n%s: nothing is found. It will refuse requests until you delete it, "+
				"or restore it when laptops return.", b.Name)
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
		say(d.out, "\nThe buckets keep their names and your access keys. They will lack any write that only lost "+
			"laptops have,\nand such deletions are undone. Unfinished uploads end.")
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
		say(d.out, "No record has the names of %s, which would be left out. `keyroute rescue read` shows what they "+
			"hold.\nGive each one's name with --name.", strings.Join(plan.Unnamed, ", "))
	}
	if plan.Unheard > 0 {
		say(d.out, "%s of the index cannot answer and have no successor. "+
			"A bucket of yours there could be left off the list.",
			plural(plan.Unheard, "other part"))
	}
}

func (d *Desk) sayOutcome(out rescue.Outcome) error {
	if out.Blocked {
		d.sayPlan(out.Plan)
		return errors.New("fewer laptops answer than a moment ago. " +
			"Run this again, or add --anyway to restore what there is")
	}
	if out.Changed {
		return errFoundMore
	}
	if len(out.Awaited) > 0 {
		say(d.out, "These devices of yours have not heard of the restore: %s.\n"+
			"Switch them on. If one is lost, run `keyroute device revoke` with its name.", d.deviceNames(out.Awaited))
		return errRestoreWaits
	}
	for _, b := range out.Buckets {
		switch {
		case len(b.Awaited) > 0:
			say(d.out, "%s waits for the contents of %s. Switch these laptops on, "+
				"or add --anyway if they are gone: %s.",
				b.Name, plural(int(b.Asleep), "object"), d.deviceNames(b.Awaited))
		case b.Already:
			say(d.out, "%s has been restored by another of your devices.", b.Name)
		case b.Open:
			say(d.out, "%s is restored, with %s.", b.Name, plural(int(b.Objects), "object"))
		}
		if b.Older+b.Missing > 0 {
			say(d.out, "  No laptop has the latest contents of some. Left out: %d. In an earlier version: "+
				"%d. Among them:",
				b.Missing, b.Older)
			d.sayKeys(b.Examples)
		}
	}
	if !out.Done {
		return errRestoreWaits
	}
	say(d.out, "The restore has finished.")
	if len(out.Buckets) > 0 {
		say(d.out, "Check your backups, as with `restic check`, and look at a bucket before you sync "+
			"deletions from it.")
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
	return runJob(ctx, d, control.RestoreAs, request, jobTalk[rescue.AsResult, rescue.AsResult]{
		plan: func(found rescue.AsResult) (bool, error) {
			d.sayTally(request.Bucket, found.Tally, found.Sources)
			say(d.out, "This fetches them and stores them again in %s, which takes as much of your quota.", request.As)
			d.saySwitches(request.As, found.Switches)
			return true, nil
		},
		result: func(done rescue.AsResult) error { return d.sayRenamed(request.As, done) },
	})
}

func (d *Desk) saySwitches(bucket string, s rescue.Switches) {
	if s.Versioning {
		say(d.out, "  Copying switches versioning on in %s, for good.", bucket)
	}
	if s.Locking {
		say(d.out, "  Copying switches object lock on in %s, for good.", bucket)
	}
}

// sayRenamed fails unless the new bucket has all that the laptops do.
func (d *Desk) sayRenamed(into string, done rescue.AsResult) error {
	failure := errors.Join(d.sayTransfer(into, done.Transfer), unreadIn(done.Sources))
	if len(done.Left) > 0 {
		say(d.out, "Some are not there as they were found. Among them:")
		d.sayKeys(done.Left)
	}
	if done.Overruled > 0 {
		failure = errors.Join(failure, fmt.Errorf("this has left alone %s that you have replaced or deleted in %s",
			plural(int(done.Overruled), "object"), into))
	}
	if done.Outdated {
		failure = errors.Join(failure, fmt.Errorf("%s still has objects or versions whose deletion has been found since they "+
			"were copied. Delete those that you do not want", into))
	}
	return failure
}

func unreadIn(from rescue.Sources) error {
	if len(from.Failed) == 0 {
		return nil
	}
	return errors.New("some laptops' copies were not read to the end, so there may be more. Run this again")
}

func (d *Desk) sayTransfer(into string, t rescue.Transfer) error {
	say(d.out, "Copied %s to %s.", plural(int(t.Copied), "object"), into)
	if t.Unreadable > 0 {
		return fmt.Errorf("no laptop that answers has the contents of %s. Run this again when more are on",
			plural(int(t.Unreadable), "object"))
	}
	return unshownIn(t)
}

func unshownIn(t rescue.Transfer) error {
	if t.Unshown == 0 {
		return nil
	}
	return fmt.Errorf("this has left alone %s that changed after the plan was shown. Run it again to see what is left",
		plural(int(t.Unshown), "object"))
}

// Lacking lists the found objects that the member's buckets lack, and then treats them.
func (d *Desk) Lacking(ctx context.Context, request rescue.LackRequest) error {
	return runJob(ctx, d, control.TreatLacking, request, jobTalk[[]rescue.Lack, []rescue.Lack]{
		plan:   func(lacks []rescue.Lack) (bool, error) { return d.offerLacks(lacks, request.Treatment), nil },
		result: func(lacks []rescue.Lack) error { return d.sayTreated(lacks, request.Treatment) },
	})
}

func (d *Desk) offerLacks(lacks []rescue.Lack, treatment rescue.Treatment) (goOn bool) {
	if len(lacks) == 0 {
		say(d.out, "The laptops that answer have nothing that your buckets lack.")
		return false
	}
	for _, lack := range lacks {
		d.sayFailed(lack.Sources)
		say(d.out, "%s lacks %s, or has earlier versions. You can read them in the bucket %s. Among them:",
			lack.Name, plural(int(lack.Objects), "object"), lack.Shown)
		d.sayKeys(lack.Examples)
		d.saySwitches(lack.Name, lack.Switches)
		if lack.Locked > 0 {
			say(d.out, "  %d of them are under a compliance lock, and can only be copied. They are under %s/older/.",
				lack.Locked, lack.Others)
		}
		if lack.Sealed > 0 {
			say(d.out, "  %d of them do not open on this device, and are not copied. Upgrade it, if a later release "+
				"wrote them.", lack.Sealed)
		}
		if lack.Apart > 0 {
			say(d.out, "  A revoked device or a former guest may have forged %d of them, "+
				"or you may have deleted them long ago.\n  They are under "+
				"%s/doubted/. Add --with-doubted if they are true, or they are not copied.", lack.Apart, lack.Others)
		}
	}
	say(d.out, "They may be of writes that failed, or of objects that you deleted long ago.")
	if treatment == rescue.Show {
		say(d.out, "Copy those that you want with any S3 client, or all with --copy. "+
			"With --ignore, this device forgets them.")
	}
	return treatment != rescue.Show
}

func (d *Desk) sayTreated(lacks []rescue.Lack, treatment rescue.Treatment) (failures error) {
	if treatment == rescue.Ignore {
		say(d.out, "This device will not mention them again, unless they are locked.")
	}
	for _, lack := range lacks {
		if treatment == rescue.Ignore {
			failures = errors.Join(failures, unshownIn(lack.Transfer))
		} else {
			failures = errors.Join(failures, d.sayTransfer(lack.Name, lack.Transfer), unreadIn(lack.Sources))
		}
	}
	return failures
}
