package versioning

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
)

func TestAnUndoUnderSuspensionDeletesNoNullVersion(t *testing.T) {
	inStreet(t, 3, plain, func(s street) {
		s.put("a", "original")
		s.must(s.owner.SetVersioning(s.t.Context(), bucket, object.Enabled))
		s.put("a", "edited")
		before := moment()
		s.put("a", "junk")
		s.must(s.owner.SetVersioning(s.t.Context(), bucket, object.Suspended))
		s.put("new", "added")
		s.undo("", before)
		s.holds("a", "edited", "junk", "edited", "original")
		s.holds("new", "-", "added")
	})
}

func TestAnUndoGivesLockedVersionsTheirTagsBack(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		ctx, lock := s.t.Context(), lockFor(object.Compliance, day)
		ids := []string{s.putLocked("a", "1", lock), s.putLocked("a", "2", lock)}
		before := moment()
		for _, id := range ids {
			_, err := s.owner.SetTags(ctx, bucket, "a", id, "expire=yes")
			s.must(err)
		}
		s.undo("", before)
		for _, id := range s.holds("a", "2", "1") {
			o, err := s.owner.StatVersion(ctx, bucket, "a", id)
			if err != nil || o.Attributes[object.TagsAttribute] != "" {
				s.t.Errorf("a version has %q, %v", o.Attributes, err)
			}
			s.want(s.erase("a", id), object.ErrLocked)
		}
	})
}

func TestAnUndoBringsBackAVersionThatIsACopyOfTheOneBelow(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		ctx := s.t.Context()
		source, err := s.owner.StatVersion(ctx, bucket, "a", s.put("a", "1"))
		s.must(err)
		_, err = s.owner.Copy(ctx, source, bucket, "a", source.Attributes)
		s.must(err)
		ids := s.holds("a", "1", "1")
		before := moment()
		s.must(s.erase("a", ids[0]))
		s.undo("", before)
		if got := s.holds("a", "1", "1"); !slices.Equal(got, ids) {
			s.t.Fatalf("the versions were %q, and are %q", ids, got)
		}
	})
}

func TestAnUndoDoesNotTakeItsOwnWritesForAnEarlierOnes(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		oldest := map[string]string{}
		for n := range 40 {
			key := fmt.Sprint(strings.Repeat("long", 250), n) // so that the history has several pages
			oldest[key] = s.put(key, "1")
			s.put(key, "2")
		}
		q := undo.Request{Scope: undo.Scope{Bucket: bucket}, To: moment()}
		for key, id := range oldest {
			s.must(s.erase(key, id))
		}
		done, err := s.undoer().Apply(s.t.Context(), q, func(int64) {})
		if err != nil || !done.EarlierRun.IsZero() {
			s.t.Fatalf("the first undo tells of one at %v, %v", done.EarlierRun, err)
		}
	})
}
