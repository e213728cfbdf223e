package host

// seat/shut.go says why epochs list revoked devices.

import (
	"context"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// shutOut succeeds once the epoch lists a revoked device of the caller's member, or if the member can reach no bucket here.
// Until then it has the epoch ended.
func (r *request) shutOut(_ context.Context, device identity.Key) (none struct{}, _ error) {
	view := r.Roster.Current()
	caller, _ := view.Device(r.from)
	if member, known := view.Owner(device); known && member != caller.Member {
		return none, refusal(wire.Denied)
	}
	exposed := false
	err := r.Store.View(r.partition, func(tx *store.Tx) error {
		state := tx.State()
		if err := r.enter(tx, state.Readable(r.Self)); err != nil {
			return err
		}
		exposed = !state.Config.ShutsOut(device) && reaches(tx, caller.Member)
		hasRoom := state.Config.CanShutOut() && len(state.Config.WithinShares([]identity.Key{device}, view.Owner)) > 0
		if exposed && !(hasRoom && r.IsRevoked(device)) { // the roster's news may be on its way
			return errUnready
		}
		if exposed {
			r.ToShutOut(state.Config, device)
		}
		return nil
	})
	if err != nil || !exposed {
		return none, err
	}
	return none, r.endEpoch(r.partition, r.header.Epoch)
}

// reaches reports whether a member owns one of the partition's buckets, or is let into one.
func reaches(tx *store.Tx, member identity.Key) bool {
	for bucket := range tx.Buckets(record.BucketID{}) {
		for first := range tx.Items(bucket.Range) { // the policy, if there is one
			signed, err := record.Decode(first.Body) // a release note has no body
			if err == nil && (signed.Owner() == member || record.Allows(signed.Record.Grants, member, false)) {
				return true
			}
			break
		}
	}
	return false
}
