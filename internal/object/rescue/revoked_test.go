package rescue_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/bucket"
)

func TestARevokedDevicesWordHidesNoBucket(t *testing.T) {
	inTown(t, 6, func(w *town) {
		w.owner.put("photos", contents{"a": "kept"})
		stolen := w.device("owner")
		w.revoke(stolen)
		s := w.succeedAnyway(used()...)
		w.Roster.Leave(stolen.client.Key, s.ID)
		w.Roster.Restored(stolen.client.Key, s.ID)
		time.Sleep(2 * time.Minute)

		_, err := w.owner.Buckets(w.t.Context())
		want(w.t, err, bucket.ErrUnrestored)
		_, err = w.owner.get("photos", "a")
		want(w.t, err, bucket.ErrUnrestored)
		w.owner.restore()
		w.owner.lists("photos")
		w.owner.holds("photos", contents{"a": "kept"})
	})
}

// The old index still has all that has been deleted since, and by then the tombstones have expired.
func TestASecondRestoreAfterARevocationUndoesNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays 35 generations")
	}
	inAgingTown(t, 6, 2*time.Minute, func(w *town) {
		want(w.t, w.owner.CreateBucket(w.t.Context(), "papers"), nil)
		w.owner.put("papers", contents{"p": "old"})
		w.owner.put("photos", contents{"a": "old", "b": "old"})
		first := w.device("owner")
		s := w.succeedAnyway(used()...)
		w.Roster.Leave(first.client.Key, s.ID)
		first.restore()
		w.owner.put("photos", contents{"a": "new"})
		for bucket, key := range map[string]string{"photos": "b", "papers": "p"} {
			want(w.t, w.owner.Delete(w.t.Context(), bucket, key), nil)
		}
		want(w.t, w.owner.DeleteBucket(w.t.Context(), "papers"), nil)
		time.Sleep(70 * time.Minute)

		w.revoke(first)
		w.owner.holds("photos", contents{"a": "new"})
		w.owner.restore()
		w.owner.lists("photos")
		w.owner.holds("photos", contents{"a": "new"})
	})
}
