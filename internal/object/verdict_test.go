package object_test

import (
	"context"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/object"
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

func (s slowLook) Contents(ctx context.Context, b index.Bucket, policy index.Record, check func(index.Lookup) error) (uint64, error) {
	s.pause()
	return s.Index.Contents(ctx, b, policy, check)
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
