package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"keyroute.example/keyroute/internal/object/rescue"
	"keyroute.example/keyroute/mesh/identity"
)

// ReadFound gathers what single laptops have of the member's buckets, and says under which names it can be read.
func (d *Desk) ReadFound(ctx context.Context, request rescue.ReadRequest) error {
	say(d.out, "Asking every laptop. A large bucket takes a while; if you interrupt this, it goes on from there next time.")
	var result rescue.ReadResult
	if err := d.post(ctx, "/v1/rescue/read", request, &result); err != nil {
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
	say(d.out, "\nThese buckets are read-only, and only on this device. restic reads them with --no-lock. They may lack\n"+
		"the latest writes, and may hold writes that failed. `keyroute rescue forget` removes them.")
	return nil
}

func (d *Desk) sayFound(found rescue.Found) {
	say(d.out, "\n%s: %s, %s, from %s.", cmp.Or(found.Name, "A bucket whose name is lost"),
		plural(int(found.Objects), "object"), humanize.Bytes(uint64(found.Bytes)), plural(len(found.Laptops), "laptop"))
	if !found.Latest.IsZero() {
		say(d.out, "  Its latest change is from %s.", found.Latest.Local().Format(time.DateTime))
	}
	say(d.out, "  Read it as the bucket %s", found.Shown)
	if found.Older > 0 {
		say(d.out, "  Replaced or deleted: %s, under %s/older/", plural(int(found.Older), "version"), found.Others)
	}
	if found.Apart > 0 {
		say(d.out, "  Set apart: %s that only one home has, and that a revoked device or a former guest may have forged.\n"+
			"  Look under %s/doubted/, and add --with-doubted if they are true.",
			plural(int(found.Apart), "version"), found.Others)
	}
	if found.Unconfirmed > 0 {
		say(d.out, "  Included on one home's word: %s that a revoked device or a former guest could have forged with its help.",
			plural(int(found.Unconfirmed), "version"))
	}
	if found.Sealed > 0 {
		say(d.out, "  Left out: %s that this device's keys do not open.", plural(int(found.Sealed), "record"))
	}
	for _, laptop := range slices.SortedFunc(maps.Keys(found.Failed), identity.Key.Compare) {
		say(d.out, "  The copy on %s was not read to the end: %q", d.deviceNames([]identity.Key{laptop}), found.Failed[laptop])
	}
}

// ForgetFound removes the found records from this device.
func (d *Desk) ForgetFound(ctx context.Context) error {
	if err := d.post(ctx, "/v1/rescue/forget", struct{}{}, nil); err != nil {
		return err
	}
	say(d.out, "This device no longer shows found records. The laptops keep theirs.")
	return nil
}

// deviceNames names the first few, and counts the rest.
func (d *Desk) deviceNames(keys []identity.Key) string {
	const most = 8
	known := map[identity.Key]string{}
	for _, device := range d.state.Devices() {
		known[device.Key] = device.Name + " "
	}
	var names []string
	for _, key := range keys[:min(len(keys), most)] {
		names = append(names, known[key]+"("+key.Short()+")")
	}
	if len(keys) > most {
		names = append(names, fmt.Sprintf("and %d more", len(keys)-most))
	}
	return strings.Join(names, ", ")
}
