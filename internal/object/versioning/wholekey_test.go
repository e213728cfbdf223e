package versioning

// An undo must judge a key with all its versions, and not record by record.

import (
	"context"
	"slices"
	"sync"
	"testing"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
)

func (s street) holdsUnder(ids []string, key string, want ...string) {
	s.t.Helper()
	if got := s.holds(key, want...); !slices.Equal(got, ids) {
		s.t.Fatalf("the versions were %q, and are %q", ids, got)
	}
}

func TestAnUndoTakesBackDeletionsThatWereCutOff(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		for _, value := range []string{"1", "2", "3", "4"} {
			s.put("a", value)
			moment()
		}
		ids, before := s.holds("a", "4", "3", "2", "1"), moment()
		stopped := s.stoppedDevice()
		s.want(stopped.erase(s.t.Context(), bucket, "a", false, ids[2:]...), object.ErrUnavailable)
		_, err := stopped.StatVersion(s.t.Context(), bucket, "a", ids[2])
		s.want(err, object.ErrNoVersion)
		s.undo("", before)
		s.holdsUnder(ids, "a", "4", "3", "2", "1")
	})
}

// remake gives the bucket a new life, without versioning.
func (s street) remake(key string, ids ...string) {
	s.must(s.owner.erase(s.t.Context(), bucket, key, true, ids...))
	s.must(s.owner.DeleteBucket(s.t.Context(), bucket))
	s.must(s.owner.CreateBucket(s.t.Context(), bucket))
}

func TestAnUndoBringsBackANullVersionWhoseIDIsInUse(t *testing.T) {
	inStreet(t, 3, plain, func(s street) {
		s.put("a", "first")
		s.must(s.owner.SetVersioning(s.t.Context(), bucket, object.Enabled))
		second := s.put("a", "second")
		before := moment()
		s.remake("a", second, object.NullVersion)
		s.put("a", "junk")
		for range 2 {
			s.undo("", before)
			s.holds("a", "second", "first", "junk")
		}
	})
}

func TestAnUndoBringsBackAMarkerThoughAnotherIsCurrent(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		for _, value := range []string{"old", "secret"} {
			s.put("a", value)
			s.hide("a")
		}
		ids, before := s.holds("a", "-", "secret", "-", "old"), moment()
		s.must(s.erase("a", ids[:2]...))
		s.undo("", before)
		s.holdsUnder(ids, "a", "-", "secret", "-", "old")
	})
}

func TestAnUndoBringsBackAVersionThoughALaterCopyIsCurrent(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		ctx, id := s.t.Context(), s.put("a", "1")
		source, err := s.owner.Stat(ctx, bucket, "a")
		s.must(err)
		_, err = s.owner.Copy(ctx, source, bucket, "spare", source.Attributes)
		s.must(err)
		before := moment()
		s.must(s.erase("a", id))
		source, err = s.owner.Stat(ctx, bucket, "spare")
		s.must(err)
		twin, err := s.owner.Copy(ctx, source, bucket, "a", source.Attributes)
		s.must(err)
		s.undo("", before)
		s.holdsUnder([]string{twin.VersionID, id}, "a", "1", "1")
	})
}

func TestAnUndoKeepsNoTagsThatAVersionGotBeforeItWasFiled(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		ctx, id, before := s.t.Context(), s.put("a", "1"), moment()
		_, err := s.owner.SetTags(ctx, bucket, "a", id, "expire=yes")
		s.must(err)
		s.put("a", "junk")
		for range 2 {
			s.undo("", before)
			if o, err := s.owner.StatVersion(ctx, bucket, "a", id); err != nil || len(o.Attributes) > 0 {
				s.t.Fatalf("the version has %q, %v", o.Attributes, err)
			}
		}
	})
}

func TestAPlanShowsWhatItSwitchesOnInTheBucket(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		id := s.putLocked("a", "1", lockFor(object.Governance, day))
		q := undo.Request{Scope: undo.Scope{Bucket: bucket, Key: "a"}, To: moment()}
		s.remake("a", id)
		plan, err := s.undoer().Plan(s.t.Context(), q)
		if err != nil || !plan.SwitchesVersioning || !plan.SwitchesLocking {
			s.t.Fatalf("the plan is %+v, %v", plan, err)
		}
		if now, err := s.owner.Versioning(s.t.Context(), bucket); err != nil || now != plain {
			s.t.Fatalf("the plan alone has given the bucket %+v, %v", now, err)
		}
	})
}

func TestAnUndoCoversNoVersionThatIsMadeWhileItRuns(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		s.put("a", "good")
		q := undo.Request{Scope: undo.Scope{Bucket: bucket}, To: moment()}
		s.put("a", "junk")
		save := sync.OnceFunc(func() { s.put("a", "new work") })
		u := s.undoer()
		u.Seek = func(ctx context.Context, sought []object.Object) ([]object.Presence, error) {
			save()
			return s.blocks.Seek(ctx, sought)
		}
		if done, err := u.Apply(s.t.Context(), q, func(int64) {}); err != nil || done.Unshown.Objects != 1 {
			s.t.Fatalf("the undo has done %+v, %v", done, err)
		}
		s.holds("a", "new work", "junk", "good")
	})
}

func TestTheTimeThatIsShownForADeletionByIDTakesItBack(t *testing.T) {
	for _, how := range []string{"finished", "cut off", "finished by another"} {
		t.Run(how, func(t *testing.T) {
			inStreet(t, 3, versioned, func(s street) {
				ctx, oldest := s.t.Context(), s.put("a", "1")
				for _, value := range []string{"2", "3"} {
					s.put("a", value)
					moment()
				}
				deleter := s.stoppedDevice()
				if how == "finished" {
					deleter = s.owner
				}
				deleter.Gateway = deleter.As(object.Caller{AccessKey: "KEY"})
				if err := deleter.erase(ctx, bucket, "a", false, oldest); (err == nil) != (how == "finished") {
					s.t.Fatal(err)
				}
				if how == "finished by another" {
					s.put("a", "4")
				}
				moment()
				history, err := undo.Read(ctx, s.owner.Gateway, undo.Scope{Bucket: bucket})
				s.must(err)
				losses, err := undo.FindLosses(ctx, s.owner.Gateway, undo.Scope{Bucket: bucket})
				s.must(err)
				burst := slices.IndexFunc(history.Bursts, func(b undo.Burst) bool { return b.Author.AccessKey == "KEY" })
				loss := slices.IndexFunc(losses.Latest, func(l undo.Loss) bool { return l.Author.AccessKey == "KEY" })
				if burst < 0 || loss < 0 || !losses.Latest[loss].Time.Equal(history.Bursts[burst].First) {
					s.t.Fatalf("the history is %+v, and the losses are %+v", history, losses)
				}
				s.undo("", history.Bursts[burst].First)
				_, err = s.owner.StatVersion(ctx, bucket, "a", oldest)
				s.must(err)
			})
		})
	}
}
