package object_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
)

// A guest's altered program fills the owner's bound with records that do not open. They count as deletions, so no listing
// shows them, but seats charge them to the owner.
func TestAGuestsRecordsDoNotLockTheOwnerOut(t *testing.T) {
	inVillage(t, func(v village, owner *object.Gateway, _ *meddler) {
		ctx := v.t.Context()
		v.Roster.SetQuota(1) // leaves the least bound, 16 MiB
		want(v.t, owner.CreateBucket(ctx, "other"), nil)
		guest, m, shared := v.guest(owner)
		v.put(guest, shared, strings.Repeat("x", object.MaxKey+1)) // S3 cannot name this key
		for size, n := 1<<20, 0; size > 0; n++ {
			m.onPut = func(r *index.Record) { r.Entry.Summary, r.Detail = nil, make([]byte, size) }
			if err := put(v.t, guest, shared, fmt.Sprint(n), nil); errors.Is(err, object.ErrNoSpace) {
				size /= 4
			} else if !object.LacksRoom(err) {
				want(v.t, err, nil)
			}
		}
		for n := range 100 {
			want(v.t, put(v.t, owner, "other", fmt.Sprint(n), nil), nil)
		}
		want(v.t, owner.Delete(ctx, bucket, "a"), nil)
		want(v.t, owner.DeleteBucket(ctx, bucket), nil)
	})
}
