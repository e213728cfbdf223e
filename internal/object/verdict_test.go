package object_test

import (
	"context"
	"testing"
	"time"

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
