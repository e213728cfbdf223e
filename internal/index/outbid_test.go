package index_test

import (
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
)

// A gateway of release 0.5 would not write the record again, and would only fail its client.
func TestSeatsCallALockOutbidOnlyToAWriterThatAsks(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		ctx, key := s.t.Context(), record.Key{Bucket: s.Bucket.ID(), Name: name("a").Lockable()}
		reserved, err := s.gw.Reserve(ctx, s.Bucket, key.Name)
		s.want(err, nil)
		_, err = s.Gateway("owner").Reserve(ctx, s.Bucket, key.Name)
		s.want(err, nil)
		locked := index.Record{Entry: index.Entry{Name: key.Name, Stamp: reserved.Stamp}}
		locked.Lock.Hold = true
		_, err = s.gw.Put(ctx, s.Bucket, locked, reserved.Generation)
		s.want(err, index.ErrOutranked)
		for _, h := range s.Seats() {
			q := wire.Request[wire.PutRequest]{Partition: s.Bucket.Partition(), Body: wire.PutRequest{Bucket: s.Bucket}}
			s.want(h.Server.Store.View(q.Partition, func(tx *store.Tx) error {
				q.Body.Body = slices.Clone(tx.Get(key).Body)
				return nil
			}), nil)
			reply, err := wire.Put.Call(ctx, s.gw.Endpoint, rpc.Call{To: h.Key}, q)
			if err != nil || reply.Header.Status != wire.OK || reply.Body.Outranked {
				s.t.Fatalf("the seat answers %+v, %v", reply, err)
			}
		}
	})
}
