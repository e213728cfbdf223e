package listings

// A large snapshot takes many minutes to copy. If seats changed faster than that, as at dusk, the new ones would have no
// packs, and the owner would have to make them again. So a standby keeps the packs too. It takes no root, which fits
// only the records of a seat.

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/pace"
)

// stockedFrom is the records from which a bucket's packs are worth keeping without a seat. Fewer take seconds to copy.
const stockedFrom = 2 * snapshot.MaxChanges

// stock fetches the packs of a partition's large buckets, as one of its seats lists them. The next sweep tries again.
func (k *Server) stock(ctx context.Context, p uint16) bool {
	seats := k.host.AwakeSeats(p)
	if len(seats) == 0 || k.host.Crowded.Load() {
		return true
	}
	how := rpc.Call{To: seats[0], Class: pace.Copy}
	offers, _ := local.Call(ctx, k.host, wire.Snapshots, how, p)
	for _, offer := range offers {
		if offer.Bucket.Partition() == p && k.isLarge(offer.Bucket) {
			marked, _ := local.Call(ctx, k.host, wire.Snapshot, how, offer.Bucket.ID())
			k.stockBucket(ctx, offer.Bucket, marked.Signed)
		}
	}
	return true
}

func (k *Server) isLarge(bucket record.Bucket) (large bool) {
	_ = k.host.Store.View(bucket.Partition(), func(tx *store.Tx) error { // a store that cannot be read needs no packs
		large = tx.RangeSum(record.Range{Bucket: bucket.ID()}).Count >= stockedFrom
		return nil
	})
	return large
}

func (k *Server) stockBucket(ctx context.Context, bucket record.Bucket, signed []byte) {
	s, err := snapshot.Verify(bucket.ID(), signed)
	if err != nil {
		return
	}
	var own snapshot.Snapshot
	var room int64
	err = k.host.Store.View(bucket.Partition(), func(tx *store.Tx) error {
		if !k.byWriter(tx, bucket, s) {
			return errDenied
		}
		own, room = tx.Snapshot(bucket.ID()), k.room(tx, bucket)
		return nil
	})
	if err == nil {
		k.packs.sweep(bucket, slices.Concat(own.Packs, s.Packs))
		k.fetchPacks(ctx, bucket, s.Packs, room)
	}
}
