package object_test

import (
	"testing"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/object"
)

// A delete marker carries no mark on. So to store one again would obey its own, and two that name each other would
// keep a delete going round for ever.
func TestAForgedRenamingOfADeleteMarkerIsIgnored(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		ctx := s.t.Context()
		want(s.t, owner.SetVersioning(ctx, bucket, object.Enabled), nil)
		s.put(owner, bucket, "hidden")
		want(s.t, owner.Delete(ctx, bucket, "hidden"), nil)
		b, err := owner.OpenBucket(ctx, bucket)
		want(s.t, err, nil)
		marker := func() format.Original {
			head, err := b.Read(ctx, format.KindObject+"hidden")
			want(s.t, err, nil)
			return format.Original{Name: head.Lookup.Record.Entry.Name, Stamp: head.Stamp()}
		}
		before := marker()
		s.put(owner.As(object.Caller{Renames: before}), bucket, "forged")
		want(s.t, owner.Delete(ctx, bucket, "forged"), nil)
		if marker() != before {
			s.t.Error("the delete marker was stored again")
		}
	})
}
