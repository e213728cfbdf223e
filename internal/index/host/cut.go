package host

import (
	"context"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/wake"
)

// cutsPerGeneration bounds how often one device can hold up the writes to a whole partition.
const cutsPerGeneration = 64

// cut ends an epoch, for one of three reasons.
//
// A policy that changes a bucket's versioning counts only from the next epoch. Its writer may have stopped, so whoever
// may use the bucket can end the epoch in which its policy was written.
//
// A writer whom others have overtaken learns from the next epoch whether the history keeps its record.
//
// Kept items are stamped by epoch. So an owner who is about to let the past go draws a line under it in this way.
func (r *request) cut(ctx context.Context, q wire.CutRequest) (none struct{}, err error) {
	if !q.Fences && !r.owns(q.Bucket) {
		return none, refusal(wire.Denied)
	}
	var policy record.Stamp
	err = r.read(ctx, q.Bucket, func(tx *store.Tx, id record.BucketID) { policy = r.policyOf(tx, id).stamp })
	if err != nil || r.header.Epoch > q.Epoch {
		return none, err
	}
	if q.Fences && (policy.IsZero() || policy.Epoch() != q.Epoch) { // which takes a writer
		err = r.view(ctx, q.Bucket, true, func(*store.Tx, record.BucketID) error { return nil })
	}
	switch {
	case err != nil:
		return none, err
	case !r.Store.Status(r.partition).Writable(r.Self):
	case q.Fences:
		// A refusal would stop the bucket. So a device that asks too often waits as long as one that leaves a barrier.
		if !r.quotas.fencing.Spend(r.from, 1, cutsPerGeneration, r.Generation()) && !wake.After(ctx, barrierPatience) {
			return none, ctx.Err()
		}
	case !r.quotas.cutting.Spend(r.from, 1, cutsPerGeneration, r.Generation()):
		return none, refusal(wire.Rejected)
	}
	return none, r.endEpoch(r.partition, q.Epoch)
}
