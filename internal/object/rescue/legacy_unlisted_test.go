package rescue_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/object"
)

// It begins with what a rescue by release 0.4 could leave: a bucket in use, whose entry was removed.
func TestABucketThatOnlyAGuestHasWrittenToIsListed(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx, guest := w.t.Context(), w.device("friend")
		shared := w.share("photos", guest)
		b, err := w.owner.Objects.OpenBucket(ctx, "photos")
		want(w.t, err, nil)
		want(w.t, w.owner.Objects.Catalog().Erase(ctx, b.Life(0).Entry()), nil)
		guest.put(shared, contents{"a": "1"})
		w.device("owner").lists()
		w.Roster.NoteRescue(b.ID.Partition(), 1)

		lost := w.lose(original, 3)
		_, err = w.device("owner").Buckets(ctx)
		want(w.t, err, object.ErrUnavailable)
		w.comeBack(lost)
		time.Sleep(time.Minute)
		w.device("owner").lists("photos")
		w.owner.holds("photos", contents{"a": "1"})
	})
}
