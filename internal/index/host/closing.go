package host

import (
	"context"
	"errors"

	"keyroute.example/keyroute/internal/index/listings"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
)

var errOldPolicy = errors.New("the seat lacks the policy that the request names")

// contents names a bucket's live records, for a device that wants to delete it. The seat must first have the
// policy that closes the bucket, so that it mentions that policy with every record that it stores afterwards.
func (r *request) contents(ctx context.Context, q wire.ScanRequest) (reply wire.ScanReply, err error) {
	if !r.owns(q.Bucket) {
		return reply, refusal(wire.Denied)
	}
	search := func(tx *store.Tx, id record.BucketID) error {
		p := r.policyOf(tx, id)
		if p.stamp.Compare(*q.Closing) < 0 {
			return errOldPolicy
		}
		reply = listings.Scan(tx, id, p.floor, q, r.lead)
		return nil
	}
	if err = r.view(ctx, q.Bucket, true, search); errors.Is(err, errOldPolicy) {
		if err = r.refreshPolicy(ctx, q.Bucket.ID()); err == nil {
			err = r.view(ctx, q.Bucket, true, search)
		}
	}
	if errors.Is(err, errOldPolicy) {
		err = errUnready
	}
	return reply, err
}

// vetReader decides whether a guest who may only read gets a promise for an outcome. Such a guest is not trusted to
// follow Paxos, so a seat promises only for the outcome that it holds, and to keep the bucket if it holds none. Once
// one outcome is chosen, no majority promises for the other.
func (r *request) vetReader(tx *store.Tx, q wire.ReserveRequest) error {
	id := q.Bucket.ID()
	if !q.Name.IsOutcome() || r.admit(tx, q.Bucket, id, true) == nil {
		return nil
	}
	held, _ := record.Decode(tx.Get(record.Key{Bucket: id, Name: q.Name}).Body) // there may be none
	if q.Name != r.policyOf(tx, id).closing.OutcomeName() || q.Deletes != held.Record.Deletes() {
		return refusal(wire.Denied)
	}
	return nil
}
