package object_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
)

// plodding takes a second for each record that it searches, so that a few parts stand for thousands.
type plodding struct{ index.Index }

func (p plodding) Contents(
	ctx context.Context, b index.Bucket, policy index.Record, seen *index.Cursor, place *admit.Request,
	check func(index.Lookup) error,
) (uint64, error) {
	return p.Index.Contents(ctx, b, policy, seen, place, func(found index.Lookup) error {
		time.Sleep(time.Second)
		return check(found)
	})
}

func TestABucketOfManyPartsIsDeletedWhileAnotherDeviceLooksAtIt(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		startUpload(s.t, owner, make([]string, 10)...)
		ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Minute)
		defer cancel()
		var looking sync.WaitGroup
		looking.Go(func() {
			for ctx.Err() == nil && !errors.Is(owner.StatBucket(ctx, bucket), object.ErrNoBucket) {
				time.Sleep(time.Second)
			}
		})
		defer looking.Wait()
		slow, m := s.gateway("owner")
		m.Index = plodding{m.Index}
		want(s.t, slow.DeleteBucket(ctx, bucket), nil)
	})
}

func TestAnObjectThatComesAfterTheSearchOfThePartsKeepsItsBucket(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		u := startUpload(s.t, owner, "", "")
		deleter, m := s.gateway("owner")
		complete := sync.OnceFunc(func() { want(s.t, u.complete(owner, 0), nil) })
		m.onPut = func(*index.Record) { complete() }
		want(s.t, deleter.DeleteBucket(s.t.Context(), bucket), object.ErrNotEmpty)
		s.lists(owner, bucket, "k")
	})
}
