package versioning

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
)

// hasHead reports whether the seats have a record or a tombstone for the key.
func (s street) hasHead(key string) bool {
	held, err := s.device("owner", nil).Holding(s.t.Context(), bucket, format.KindObject+key)
	s.must(err)
	return !held.Record.Stamp().IsZero()
}

func TestADeletionThatWasNeverFiledOutlastsAnIdleMonth(t *testing.T) {
	long(t)
	inStreet(t, 3, versioned, func(s street) {
		ctx := s.t.Context()
		s.must(s.owner.SetVersioning(ctx, bucket, object.Suspended))
		s.put("acknowledged", "old null")
		s.must(s.owner.SetVersioning(ctx, bucket, object.Enabled))
		s.must(s.erase("acknowledged", s.hide("acknowledged"))) // the version below has its own record now
		ids := []string{s.put("failed", "1"), s.hide("failed")}
		s.must(s.erase("filed", s.put("filed", "1"), s.hide("filed")))
		time.Sleep(time.Second)

		s.stopFiling()
		s.want(s.erase("failed", ids...), object.ErrUnavailable)
		s.must(s.owner.SetVersioning(ctx, bucket, object.Suspended))
		s.must(s.erase("acknowledged", s.put("acknowledged", "new null")))
		s.holds("failed")
		s.holds("acknowledged")
		s.age(index.Retention + 3)
		if s.hasHead("filed") {
			s.t.Fatal("a head whose deletions are filed does not expire")
		}

		s.intercept.Store(nil)
		s.holds("failed")
		s.holds("acknowledged")
		s.age(2)
		if s.hasHead("failed") || s.hasHead("acknowledged") {
			s.t.Fatal("a head stays though a reader has filed its deletions")
		}
	})
}
