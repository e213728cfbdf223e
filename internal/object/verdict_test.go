package object_test

import (
	"context"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/rpc"
)

// The deleting device dies between its verdict and the policy that writes it down. Nobody uses the bucket
// for as long as tombstones are kept, and a verdict is one.
func TestAVerdictLastsAsLongAsItsClosing(t *testing.T) {
	inAgingAlbum(t, 3, time.Minute, func(a *album) {
		deleter, d := a.gateway("owner")
		ctx, die := context.WithCancel(a.t.Context())
		defer die()
		d.onDecide = func(done bool) {
			if done {
				die()
			}
		}
		want(a.t, deleter.DeleteBucket(ctx, bucket), context.Canceled)
		want(a.t, a.owner.StatBucket(a.t.Context(), bucket), object.ErrNoBucket)
		time.Sleep((seat.TombstoneGenerations + 10) * time.Minute)

		late, _ := a.gateway("owner")
		want(a.t, put(a.t, late, bucket, "k", nil), object.ErrNoBucket)
	})
}

// slowLook is a device that pauses before it first looks at a bucket's contents.
type slowLook struct {
	index.Index
	pause func()
}

func (s slowLook) Contents(ctx context.Context, b index.Bucket, policy index.Record, seen *index.Cursor, place *admit.Request, check func(index.Lookup) error) (uint64, error) {
	s.pause()
	return s.Index.Contents(ctx, b, policy, seen, place, check)
}

// A write reaches the seats just too late for one device's deletion, and a second deleting device sees its record.
func TestAWriteThatWasRefusedDoesNotMakeABucketFull(t *testing.T) {
	inStreet(t, func(s street, _ *object.Gateway) {
		looked := make(chan struct{})
		writer, w := s.gateway("owner")
		w.onPut = func(*index.Record) { <-looked }
		second, m := s.gateway("owner")
		m.Index = slowLook{m.Index, func() { <-looked; time.Sleep(4 * oneWay) }}
		written, refused := make(chan error, 1), make(chan error, 1)
		go func() { written <- put(s.t, writer, bucket, "k", nil) }()
		go func() { refused <- second.DeleteBucket(s.t.Context(), bucket) }()
		time.Sleep(time.Second)

		first, d := s.gateway("owner")
		d.onDecide = func(done bool) {
			if !done {
				close(looked)
				time.Sleep(time.Second)
			}
		}
		want(s.t, first.DeleteBucket(s.t.Context(), bucket), nil)
		want(s.t, <-written, object.ErrNoBucket)
		want(s.t, <-refused, object.ErrNoBucket)
	})
}

// One seat has a write before the closing. Another is still syncing it, and the third never gets it. The deleting device
// hears of the write from the first, and its read of the record is answered by the other two.
func TestADeletionDoesNotMissAWriteThatASeatIsStillSyncing(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		quick, deaf, slow := s.Hosts[0], s.Hosts[1], s.Hosts[2]
		seats := s.Gateway("owner")
		reserved, closing, written := make(chan struct{}), make(chan struct{}), make(chan error, 1)
		writer := object.New(object.Config{Member: seats.Member, Index: &meddler{Index: seats, onPut: func(*index.Record) {
			close(reserved)
			<-closing
		}}})
		go func() { written <- put(s.t, writer, bucket, "k", nil) }()
		<-reserved
		deleter, d := s.gateway("owner")
		d.onPut = func(*index.Record) {
			d.onPut = nil
			slow.SetCommit(1500 * time.Millisecond)
			s.Net.Cut(seats.Key, deaf.Key)
			s.lost.Store(new(func(call rpc.Call) bool {
				return call.Method == wire.Survey.Method || call.Method == wire.Get.Method && call.To == quick.Key
			}))
			close(closing)
			time.Sleep(2 * oneWay)
		}
		deleted := deleter.DeleteBucket(s.t.Context(), bucket)
		s.lost.Store(nil)
		want(s.t, <-written, nil)
		want(s.t, deleted, object.ErrNotEmpty)
		s.has(owner, bucket, "k", nil)
	})
}

// It has no blocks that could have expired, and the tombstone of a later deletion has been dropped by the time it lands.
func TestAnEmptyObjectThatSleptForAMonthDoesNotComeBack(t *testing.T) {
	inAgingAlbum(t, 3, time.Minute, func(a *album) {
		sleeper, m := a.gateway("owner")
		m.onPut = func(*index.Record) {
			m.onPut = nil
			want(a.t, a.owner.Delete(a.t.Context(), bucket, "k"), nil)
			time.Sleep((seat.TombstoneGenerations + 10) * time.Minute)
		}
		late := put(a.t, sleeper, bucket, "k", nil)
		_, err := a.owner.Stat(a.t.Context(), bucket, "k")
		want(a.t, err, object.ErrNoKey)
		want(a.t, late, object.ErrUnavailable)
	})
}

// withBlocks is gateway for a test whose uploads are not empty.
func (v village) withBlocks(member string, hosts *objecttest.Hosts) (*object.Gateway, *meddler) {
	g, m := v.gateway(member)
	g.Blocks = hosts.Gateway(v.Member(member)).Blocks
	return g, m
}

func TestTheBlocksOfADeletedBucketsPartsAreFreed(t *testing.T) { partsAreFreed(t, nil) }

func TestTheBlocksOfADeletedBucketsPartsAreFreedThoughItsDeviceStopped(t *testing.T) {
	partsAreFreed(t, index.ErrNoQuorum)
}

// partsAreFreed deletes a bucket through a device whose tombstones end with that error. Another repeats the request.
func partsAreFreed(t *testing.T, tombstones error) {
	inAgingAlbum(t, 3, time.Minute, func(a *album) {
		ctx := a.t.Context()
		g, m := a.withBlocks("owner", objecttest.NewHosts())
		var parts []index.Upload
		m.onPut = func(r *index.Record) {
			for _, id := range r.Uploads {
				parts = append(parts, index.Upload{ID: id, Generation: a.Latest().Generation})
			}
		}
		startUpload(a.t, g, "one")
		m.onPut, m.failFleeting = nil, tombstones != nil
		want(a.t, g.DeleteBucket(ctx, bucket), nil)
		want(a.t, a.owner.DeleteBucket(ctx, bucket), object.ErrNoBucket)
		time.Sleep(10 * time.Second)
		named, err := a.Collector().Named(ctx, a.Bucket.Partition(), [][16]byte{parts[0].ID})
		if want(a.t, err, nil); len(named) > 0 {
			a.t.Error("the part still takes quota")
		}
		time.Sleep(10 * time.Minute)
		garbage, err := a.Collector().Poll(ctx, a.Bucket.Partition(), parts)
		if want(a.t, err, nil); len(garbage.Unopposed) != 1 {
			a.t.Fatal("the part's blocks are kept")
		}
	})
}
