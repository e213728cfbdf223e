package reconfig

// An objection stops buckets, and only its device can take it back. So a voter takes no proposer's word for one. A liar could
// otherwise list a device that is off, or drop an objection and so have old versions served.

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

var (
	errNoObjection  = errors.New("the device does not confirm the proposed objection")
	errStillObjects = errors.New("the device does not confirm that it has taken its objection back")
)

// vetObjections asks each device whose objections the next epoch changes. In a narrow epoch one seat can do worse anyway.
func (s *Voter) vetObjections(ctx context.Context, st store.Status, next seat.Config) error {
	old := st.Config
	if slices.Equal(old.Objections, next.Objections) || old.Narrow() || s.host.Removed() {
		return nil
	}
	reports := s.canvass(ctx, wire.Freeze, old.Keys(), st) // with no ballot, so it only reports
	if mustFinish(reports, old, next) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, marksPatience)
	defer cancel()
	var calls errgroup.Group
	q := inquiry{s.host, old}
	for _, objection := range old.Objections {
		if !slices.Contains(next.Objections, objection) {
			calls.Go(func() error { return q.confirmWithdrawn(ctx, objection.Device) })
		}
	}
	// A change without proof may have waited for days since it heard a device, and must go by that though the device is off.
	// And if every quorum has the one seat that has heard the device, to refuse would stop all of the partition's buckets.
	isProven := !q.mayHaveForgotten(reports)
	_, isForced := acceptors(reports, old, next)
	mayRefuse := isProven && !(isForced && s.contests.frozenFor(old.Partition) >= relentAfter)
	for _, objection := range next.Objections {
		if mayRefuse && !slices.Contains(old.Objections, objection) {
			calls.Go(func() error { return q.confirm(ctx, objection) })
		}
	}
	return calls.Wait()
}

// confirm fails unless the objection's device shows this host what that says.
func (q inquiry) confirm(ctx context.Context, objection seat.Objection) error {
	lacking, _ := q.compareMarks(ctx, objection.Device, q.marksRequest(0)) // one that is off shows none
	if len(lacking) == 0 {
		return errNoObjection
	}
	if objection.Proven == (record.BucketID{}) {
		return nil
	}
	if proven, _ := q.provenLosses(ctx, objection.Device, 0, lacking); !slices.Contains(proven, objection.Proven) {
		return errNoObjection
	}
	return nil
}

// confirmWithdrawn fails unless a device that the epoch lists is revoked, or has no mark left that this host lacks.
func (q inquiry) confirmWithdrawn(ctx context.Context, device identity.Key) error {
	if _, admitted := q.host.Roster.Current().Device(device); !admitted {
		return nil
	}
	for _, objection := range q.epoch.Objections {
		if objection.Device != device || objection.Proven != (record.BucketID{}) { // that ends with the device's other one
			continue
		}
		if lacking, err := q.compareMarks(ctx, device, q.marksRequest(objection.From)); len(lacking) > 0 || err != nil {
			return errStillObjects
		}
	}
	return nil
}

// noteOverruled remembers if a vote has failed because a device did not confirm its objection.
func (pr *attempt) noteOverruled(vote shortfall) {
	if slices.ContainsFunc(vote.failed, func(failure string) bool { return strings.Contains(failure, errNoObjection.Error()) }) {
		pr.contests.lock(pr.Config.Partition).overruled = true
		pr.contests.unlock()
	}
}

// wasOverruled reports whether the change should add no objection. A device that objects only to proposers would otherwise stop
// the partition. An honest one shows its marks to the next epoch too.
func (pr *attempt) wasOverruled() bool {
	overruled := pr.contests.lock(pr.Config.Partition).overruled
	pr.contests.unlock()
	return overruled && !pr.mayHaveForgotten()
}
