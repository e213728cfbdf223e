package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/object/rescue"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/mesh/identity"
)

// ReadFound gathers what single laptops have of the member's buckets, and says under which names it can be read.
func (d *Desk) ReadFound(ctx context.Context, request rescue.ReadRequest) error {
	say(d.out, "Asking every laptop. A large bucket takes a while; if you interrupt this, "+
		"it goes on from there next time.")
	result, err := askNode(ctx, d, control.ReadFound, request)
	if err != nil {
		return err
	}
	for _, found := range result.Buckets {
		d.sayFound(found)
	}
	if len(result.Silent) > 0 {
		say(d.out, "\nThese laptops did not answer, and may have more: %s. Run this again when they are on.",
			d.deviceNames(result.Silent))
	}
	if len(result.Buckets) == 0 && request.Bucket != "" {
		return fmt.Errorf("no laptop that answers has any record of a bucket of yours called %q", request.Bucket)
	}
	if len(result.Buckets) == 0 {
		return errors.New("no laptop that answers has any record of your buckets")
	}
	say(d.out, "\nThese buckets are read-only, and only on this device. restic reads them with --no-lock. "+
		"They may lack\nthe latest writes, and may hold writes that failed. `keyroute rescue forget` removes them.\n"+
		"If your S3 keys are refused as your list of buckets is lost too, run `keyroute accept keys`.")
	return nil
}

func (d *Desk) sayFound(found rescue.Found) {
	name := cmp.Or(found.Name, "A bucket whose name is lost")
	if found.Replaced {
		name += ", as it was before your restore"
	}
	d.sayTally(name, found.Tally, found.Sources)
	say(d.out, "  Read it as the bucket %s", found.Shown)
	if found.Older > 0 {
		say(d.out, "  Replaced or deleted: %s, under %s/older/", plural(int(found.Older), "version"), found.Others)
	}
	if found.Apart > 0 {
		say(d.out, "  What is set apart is under %s/doubted/", found.Others)
	}
}

func (d *Desk) sayTally(name string, t rescue.Tally, from rescue.Sources) {
	say(d.out, "\n%s: %s, %s. Laptops that have shown a copy just now: %d.", status.Printable(name),
		plural(int(t.Objects), "object"), humanize.Bytes(uint64(t.Bytes)), len(from.Laptops))
	if !t.Latest.IsZero() {
		say(d.out, "  Its latest change is from %s.", t.Latest.Local().Format(time.DateTime))
	}
	if t.Apart > 0 {
		say(d.out, "  Set apart: %s that too few homes have. You may have deleted them long ago,\n"+
			"  or a revoked device or a former guest may have forged them.\n"+
			"  `keyroute rescue read` shows them. Add --with-doubted if they are true.",
			plural(int(t.Apart), "version"))
	}
	if t.Unconfirmed > 0 {
		say(d.out, "  Included on one home's word: %s that a revoked device or a former guest could have forged "+
			"with its help.",
			plural(int(t.Unconfirmed), "version"))
	}
	if t.Sealed > 0 {
		say(d.out, "  Left out: %s that this device's keys do not open.", plural(int(t.Sealed), "record"))
	}
	d.sayFailed(from)
}

func (d *Desk) sayFailed(from rescue.Sources) {
	for _, laptop := range slices.SortedFunc(maps.Keys(from.Failed), identity.Key.Compare) {
		say(d.out, "  The copy on %s was not read to the end: %q",
			d.deviceNames([]identity.Key{laptop}), from.Failed[laptop])
	}
}

// ForgetFound removes the found records from this device.
func (d *Desk) ForgetFound(ctx context.Context) error {
	if _, err := askNode(ctx, d, control.ForgetFound, api.None{}); err != nil {
		return err
	}
	say(d.out, "This device no longer shows found records. The laptops keep theirs.")
	return nil
}
