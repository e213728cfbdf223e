package host

// reconfig/marks.go says how a device comes to object.

import (
	"context"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// hail compares a device's marks with the records. If the seats lack one, it ends the epoch, so that the next lists the objection.
func (r *request) hail(ctx context.Context, marks []wire.Mark) (none struct{}, _ error) {
	view := r.Roster.Current()
	if device, _ := view.Device(r.from); device.IsHost() || len(marks) > wire.MaxMarks {
		return none, refusal(wire.Rejected)
	}
	var epoch seat.Config
	err := r.Store.View(r.partition, func(tx *store.Tx) error {
		epoch = tx.State().Config
		return r.enter(tx, tx.State().Writable(r.Self))
	})
	if err != nil {
		if len(marks) == 0 { // as in the answer to a summons
			r.NoteHail(epoch, r.from)
		}
		return none, err
	}
	if epoch.Objections.Lists(r.from) {
		if more, err := r.seats.voter.ProvesMore(ctx, epoch, r.from, marks); err != nil {
			return none, errUnready // so it shows them again
		} else if !more {
			return none, nil
		}
	}
	lost, err := r.hasLost(ctx, epoch, marks)
	if err != nil || !lost {
		return none, err
	}
	if !epoch.Objections.HasRoom(r.from, view.Owner) || !r.quotas.cutting.Spend(r.from, 1, cutsPerGeneration, r.Generation()) {
		return none, refusal(wire.Rejected)
	}
	r.NoteHail(epoch, r.from)
	return none, r.endEpoch(r.partition, epoch.Epoch)
}

// hasLost reports whether a majority lack one of the marks. This seat alone may only be behind.
func (r *request) hasLost(ctx context.Context, epoch seat.Config, marks []wire.Mark) (bool, error) {
	lacking, err := r.Lacking(r.partition, marks)
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, local.StepTimeout)
	defer cancel()
	for _, m := range lacking {
		newest, err := r.newestAmongSeats(ctx, epoch, m.Key)
		if err != nil || newest.Stamp.Compare(m.Stamp) < 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// objector returns a device that has seen a version of a bucket which the partition lacks. Marks are not signed, so they count
// only where the device may write, and any other guest needs proof. The owner can still shut a guest out, which ends its objection.
func (r *request) objector(objections seat.Objections, bucket record.Bucket, p policy) *identity.Key {
	view := r.Roster.Current()
	for _, objection := range objections {
		device, admitted := view.Device(objection.Device)
		reads, writes := record.Allows(p.grants, device.Member, false), record.Allows(p.grants, device.Member, true)
		// An earlier policy that leaves the guest out is the old disks' one.
		isProven := objection.Proven == bucket.ID() && (reads || p.stamp.Epoch() < objection.From)
		isOverruled := reads && r.onPolicy && r.owns(bucket)
		if admitted && (device.Member == bucket.Owner || (writes || isProven) && !isOverruled) {
			return &device.Key
		}
	}
	return nil
}
