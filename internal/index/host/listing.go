package host

import (
	"context"

	"keyroute.example/keyroute/internal/index/listings"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// handleListings registers the calls that list buckets.
func (s *Server) handleListings() *listings.Server {
	lister := listings.New(s.Host, s.depot, func(tx *store.Tx, bucket record.Bucket, device identity.Key, write bool) bool {
		sender, _ := s.Roster.Current().Device(device)
		if write && sender.Member != bucket.Owner { // nobody could check what a guest has put in a snapshot
			return false
		}
		return (&request{Server: s, from: device}).admit(tx, bucket, bucket.ID(), write) == nil
	}, s.copier.StandsBy)
	serve(s, wire.Since, func(r *request, ctx context.Context, q wire.SinceRequest) (reply wire.SinceReply, err error) {
		err = r.read(ctx, q.Bucket, func(tx *store.Tx, id record.BucketID) {
			reply = lister.Since(tx, id, q, r.brief)
		})
		return reply, err
	})
	serve(s, wire.Turn, func(r *request, ctx context.Context, q wire.TurnRequest) (holder identity.Key, err error) {
		err = r.read(ctx, q.Bucket, func(tx *store.Tx, id record.BucketID) { holder = lister.Turn(tx, id, r.from, q) })
		return holder, err
	})
	serve(s, wire.Fingerprints, func(r *request, ctx context.Context, q wire.EntriesRequest) (prints []snapshot.Hash, err error) {
		err = r.read(ctx, q.Bucket, func(tx *store.Tx, id record.BucketID) { prints = lister.Fingerprints(tx, id, q.Names) })
		return prints, err
	})
	return lister
}

func (r *request) scan(ctx context.Context, q wire.ScanRequest) (reply wire.ScanReply, err error) {
	if q.Closing != nil {
		return r.contents(ctx, q)
	}
	err = r.read(ctx, q.Bucket, func(tx *store.Tx, id record.BucketID) { reply = listings.Scan(tx, id, 0, q, r.lead) })
	return reply, err
}
