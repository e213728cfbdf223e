package undo_test

import (
	"errors"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/object/undo"
)

func TestAnUndoTakesBackNoWriteThatItsPlanDidNotShow(t *testing.T) {
	inStreet(t, func(s street) {
		for _, key := range []string{"spoilt", "edited again", "untouched", "deleted later"} {
			s.put(s.owner, key, "good")
		}
		q := undo.Request{Scope: undo.Scope{Bucket: bucket}, To: s.moment()}
		for _, key := range []string{"spoilt", "edited again", "junk"} {
			s.put(s.owner, key, "bad")
		}
		u, _ := s.shown(q)
		other := s.device("owner", nil)
		for _, key := range []string{"edited again", "untouched", "added later"} {
			s.put(other, key, "new work")
		}
		s.put(other, "deleted later", "")
		done, err := u.Apply(s.t.Context(), q, func(int64) {})
		s.must(err)
		s.holds(objects{"spoilt": "good", "edited again": "new work", "untouched": "new work", "added later": "new work"})
		left := []string{"added later", "deleted later", "edited again", "untouched"}
		if done.Writes() != 2 || !slices.Equal(done.Unshown.First, left) {
			s.t.Fatalf("%+v", done)
		}
	})
}

func TestAnUndoRevivesNoBucketThatWasDeletedSinceItsPlan(t *testing.T) {
	inStreet(t, func(s street) {
		s.put(s.owner, "a", "1")
		q := undo.Request{Scope: undo.Scope{Bucket: bucket}, To: s.moment()}
		s.put(s.owner, "a", "")
		u, _ := s.shown(q)
		s.must(s.owner.DeleteBucket(s.t.Context(), bucket))
		if _, err := u.Apply(s.t.Context(), q, func(int64) {}); !errors.Is(err, consent.ErrChanged) {
			s.t.Fatal(err)
		}
		if buckets, err := s.owner.Buckets(s.t.Context()); err != nil || len(buckets) > 0 {
			s.t.Fatal(buckets, err)
		}
	})
}

func TestAnUndoNamesWhatIsWrittenBehindIt(t *testing.T) {
	inStreet(t, func(s street) {
		s.put(s.owner, "spoilt twice", "good")
		s.put(s.owner, "untouched", "good")
		q := undo.Request{Scope: undo.Scope{Bucket: bucket}, To: s.moment()}
		s.put(s.owner, "spoilt twice", "bad")
		u, _ := s.shown(q)
		other := s.device("owner", nil)
		done, err := u.Apply(s.t.Context(), q, func(int64) {
			s.put(other, "spoilt twice", "worse")
			s.put(other, "untouched", "")
		})
		s.must(err)
		if done.Unshown.Objects != 2 || done.RulesStay || done.BucketChanged {
			s.t.Fatalf("%+v", done)
		}
	})
}

func TestAnUndoSaysThatItsBucketWasDeletedBehindIt(t *testing.T) {
	inStreet(t, func(s street) {
		q := undo.Request{Scope: undo.Scope{Bucket: bucket}, To: s.moment()}
		s.put(s.owner, "junk", "bad")
		u, _ := s.shown(q)
		other := s.device("owner", nil)
		done, err := u.Apply(s.t.Context(), q, func(int64) { s.must(other.DeleteBucket(s.t.Context(), bucket)) })
		if err != nil || !done.BucketChanged {
			s.t.Fatalf("%+v, %v", done, err)
		}
	})
}
