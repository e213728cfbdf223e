package versioning

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
)

// moment returns a time that lies clearly between the writes so far and the next.
func moment() time.Time {
	time.Sleep(time.Second)
	defer time.Sleep(time.Second)
	return time.Now()
}

// undo shows a plan, and then carries it out.
func (s street) undo(key string, to time.Time) {
	s.t.Helper()
	u, q := s.undoer(), undo.Request{Scope: undo.Scope{Bucket: bucket, Key: key}, To: to}
	u.Steps = new(consent.Steps)
	time.Sleep(time.Second) // for filings
	_, err := u.Plan(s.t.Context(), q)
	s.must(err)
	u.Steps.Close()
	done, err := u.Apply(s.t.Context(), q, func(int64) {})
	if err != nil || done.Unshown.Objects > 0 {
		s.t.Fatalf("the undo has done %+v, %v", done, err)
	}
}

func TestAnUndoBringsADeletedBucketsVersionsBackUnderTheirIDs(t *testing.T) {
	for how, destroy := range map[string]func(street, map[string][]string){
		"with an access key": func(s street, ids map[string][]string) {
			for key := range ids {
				for _, id := range ids[key] {
					s.must(s.erase(key, id))
				}
			}
			s.must(s.owner.DeleteBucket(s.t.Context(), bucket))
		},
		"with a stolen device": func(s street, _ map[string][]string) { s.thief().deleteBucket() },
	} {
		t.Run(how, func(t *testing.T) {
			inStreet(t, 3, plain, func(s street) {
				s.put("early", "1")
				s.must(s.owner.SetVersioning(s.t.Context(), bucket, object.Enabled))
				want := map[string][]string{
					"early": {"2", "1"}, "hidden": {"-", "2", "1"}, "back": {"2", "-", "1"}, "one": {"1"},
				}
				ids := map[string][]string{}
				for key, values := range want {
					for _, value := range slices.Backward(values) {
						if value == "-" {
							s.hide(key)
						} else if key+value != "early1" {
							s.put(key, value)
						}
					}
					ids[key] = s.holds(key, values...)
				}
				before := moment()
				destroy(s, ids)
				for range 2 {
					s.undo("", before)
					for key, values := range want {
						if got := s.holds(key, values...); !slices.Equal(got, ids[key]) {
							s.t.Fatalf("%s had the versions %q, and has %q", key, ids[key], got)
						}
					}
					s.reads("hidden", "")
					s.reads("back", "2")
					s.reads("early", "2")
				}
			})
		})
	}
}

func TestAnUndoDeletesNoVersion(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		s.put("other", "1")
		oldest := s.put("a", "1")
		s.put("a", "2")
		before := moment()
		s.putLocked("a", "junk", lockFor(object.Compliance, day))
		s.must(s.erase("a", oldest, s.put("a", "brief")))
		s.put("new", "junk")
		s.hide("other")

		s.undo("a", before)
		s.holds("a", "2", "junk", "2", "1")
		s.holds("other", "-", "1")
		s.undo("", before)
		s.holds("a", "2", "junk", "2", "1")
		s.holds("other", "1", "-", "1")
		s.holds("new", "-", "junk")
	})
}

func TestLockedJunkInAVersionsPlaceStopsNoListingAndNoUndo(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		id := s.put("a", "1")
		s.put("a", "2")
		time.Sleep(time.Second)
		s.put("a", "3") // after which only its own record has the first
		before := moment()
		s.must(s.thief().rewrite(versionName("a", id), func(r *index.Record) {
			r.Entry.Summary = []byte("junk")
			r.Lock = index.Lock{Mode: index.Compliance, Until: time.Now().Add(day).UnixMilli()}
		}))
		s.holds("a", "3", "2")
		s.undo("", before)
		s.holds("a", "3", "2", "1")
	})
}

func TestHistoryAndStatusTellDeletionsFromHousekeeping(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		ctx, ids := s.t.Context(), map[string]string{}
		for n := range 12 {
			key := fmt.Sprint("pack", n)
			ids[key] = s.putLocked(key, "1", lockFor(object.Governance, day))
		}
		alarmed := func() []undo.MassChange {
			changes, err := undo.Watch(ctx, s.owner.Gateway)
			s.must(err)
			return changes
		}
		for key := range ids { // as kopia does at each maintenance
			s.must(s.owner.SetRetention(ctx, bucket, key, "", object.Governance, time.Now().Add(2*day), false))
		}
		if changes := alarmed(); len(changes) > 0 {
			s.t.Fatalf("longer locks are reported as %+v", changes)
		}
		s.put("pack0", "2")
		s.hide("pack0")
		losses, err := undo.FindLosses(ctx, s.owner.Gateway, undo.Scope{Bucket: bucket})
		if err != nil || len(losses.Latest) != 1 || !losses.Latest[0].Deleted {
			s.t.Fatalf("the losses are %+v, %v", losses, err)
		}
		for key, id := range ids {
			s.must(s.owner.erase(ctx, bucket, key, true, id))
		}
		if changes := alarmed(); len(changes) != 1 || changes[0].Deleted < 11 {
			s.t.Fatalf("deletions by id are reported as %+v", changes)
		}
		for key, want := range map[string][]undo.Kind{
			"pack0": {undo.Erased, undo.Deleted, undo.Overwritten, undo.Relabelled, undo.Added},
			"pack1": {undo.Erased, undo.Deleted, undo.Relabelled, undo.Added},
		} {
			history, err := undo.Read(ctx, s.owner.Gateway, undo.Scope{Bucket: bucket, Key: key})
			s.must(err)
			isOfKind := func(w undo.Write, kind undo.Kind) bool { return w.Kind == kind }
			if !slices.EqualFunc(history.Writes, want, isOfKind) {
				s.t.Errorf("the history of %s is %+v", key, history.Writes)
			}
		}
	})
}

func TestOnlyDeletedVersionsCountAsKept(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		ids := []string{s.put("a", "1"), s.put("a", "22"), s.put("a", "4444"), s.put("a", "88888888")}
		s.must(s.erase("a", ids[1]))
		s.must(s.erase("a", ids[3]))
		history, err := undo.Read(s.t.Context(), s.owner.Gateway, undo.Scope{Bucket: bucket})
		s.must(err)
		plan, err := undo.PlanForgetting(s.t.Context(), s.owner.Gateway, bucket, 0)
		if err != nil || history.KeptBytes != 10 || plan.Bytes != 10 {
			s.t.Fatalf("%d bytes are said to be kept, and %d to be freed, %v", history.KeptBytes, plan.Bytes, err)
		}
	})
}
