package rescue_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/rescue"
	"keyroute.example/keyroute/internal/rpc"
)

// versions describes each of a bucket's, with its contents and lock.
func (d *device) versions(bucket string) (all []string) {
	d.t.Helper()
	ctx := d.t.Context()
	page, err := d.ListVersions(ctx, bucket, object.VersionQuery{Query: object.Query{Max: 100}})
	want(d.t, err, nil)
	for _, v := range page.Versions {
		var text strings.Builder
		o, err := d.StatVersion(ctx, bucket, v.Key, v.VersionID)
		if !v.Marker {
			want(d.t, err, nil)
			want(d.t, o.WriteRange(ctx, &text, 0, o.Size), nil)
		}
		all = append(all, fmt.Sprintln(v.Key, v.VersionID, v.Modified, v.Latest, v.Marker, text.String(), o.Lock))
	}
	return all
}

func (d *device) hasVersions(bucket string, wanted []string) {
	d.t.Helper()
	if got := d.versions(bucket); !slices.Equal(got, wanted) {
		d.t.Fatalf("%s has the versions\n%s and not\n%s", bucket, got, wanted)
	}
}

// storeVersions returns the id of a locked one of the key "a". One of the others is never filed.
func (w *town) storeVersions() (locked string) {
	ctx := w.t.Context()
	want(w.t, w.owner.SetVersioning(ctx, "photos", object.Enabled), nil)
	want(w.t, w.owner.SetLocking(ctx, "photos", object.DefaultRetention{Mode: object.Compliance, Days: 9}), nil)
	w.owner.put("photos", contents{"a": "a1", "hidden": "h1"})
	locked = w.owner.stat("photos", "a").VersionID
	want(w.t, w.owner.SetLocking(ctx, "photos", object.DefaultRetention{}), nil)
	w.owner.put("photos", contents{"a": "a2"})
	want(w.t, w.owner.Delete(ctx, "photos", "hidden"), nil)
	w.tap(func(call rpc.Call) bool {
		var q wire.Request[wire.ReserveRequest]
		return call.Method != wire.Reserve.Method || codec.Unmarshal(call.Body, &q) != nil || !q.Body.Name.IsLockable()
	})
	w.owner.put("photos", contents{"a": "a3"})
	time.Sleep(time.Minute)
	w.tap(func(rpc.Call) bool { return true })
	return locked
}

func TestVersionsAndLocksOutlastARestore(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx, locked := w.t.Context(), w.storeVersions()
		before, after := w.owner.versions("photos"), []string(nil)
		lost := w.loseAfter(func() {
			w.owner.put("photos", contents{"a": "a4"})
			w.owner.put("photos", contents{"a": "a5"})
			after = w.owner.versions("photos")
		})
		found := w.owner.read(rescue.ReadRequest{})
		w.owner.holds(found.Shown, contents{"a": "a3"})
		older := slices.Sorted(maps.Values(w.owner.all(found.Others)))
		if !slices.Equal(older, []string{"a1", "a2", "h1"}) || found.Objects != 1 {
			w.t.Fatalf("it finds %+v, with the older versions %q", found, older)
		}

		w.succeed()
		w.owner.restore()
		w.owner.hasVersions("photos", before)
		results, err := w.owner.DeleteVersions(ctx, "photos", "a", []string{locked}, true)
		want(w.t, err, nil)
		want(w.t, results[0].Err, object.ErrLocked)
		want(w.t, w.owner.SetVersioning(ctx, "photos", object.Suspended), object.ErrBucketState)

		w.comeBack(lost[:1]) // letting go is refused for as long as the owner is told that these are lacking
		if now := w.owner.situation(); len(now.Lacking) != 1 {
			w.t.Fatalf("the owner is told %+v", now)
		}
		_, err = w.owner.Lacking(ctx, rescue.LackRequest{Treatment: rescue.CopyBack})
		want(w.t, err, nil)
		w.owner.hasVersions("photos", after)
	})
}

func TestVersionsAndLocksAreCopiedToANewName(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.storeVersions()
		for range 2 {
			_, err := w.owner.RestoreAs(w.t.Context(), rescue.AsRequest{Bucket: "photos", As: "copy", Apply: true})
			want(w.t, err, nil)
			w.owner.hasVersions("copy", w.owner.versions("photos"))
		}
	})
}

func TestAFurtherRunNamesCopiesWhoseDeletionItHasFoundSince(t *testing.T) {
	for _, versioned := range []bool{false, true} {
		t.Run(fmt.Sprint("versioned: ", versioned), func(t *testing.T) {
			inTown(t, 3, func(w *town) {
				if versioned {
					want(w.t, w.owner.SetVersioning(w.t.Context(), "photos", object.Enabled), nil)
				}
				w.owner.put("photos", contents{"current": "1", "older": "1", "stays": "1"})
				deleted := map[string]string{}
				for _, key := range []string{"current", "older"} {
					deleted[key] = w.owner.stat("photos", key).VersionID
				}
				w.owner.put("photos", contents{"older": "2", "stays": "2"})
				w.owner.restoreAs()
				for _, bucket := range []string{"photos", "copy"} {
					for key, id := range deleted {
						w.owner.erase(bucket, key, id)
					}
					named := []string{"current", "older"}
					if bucket == "copy" {
						named = nil
					}
					if done := w.owner.restoreAs(); !slices.Equal(slices.Sorted(slices.Values(done.Left)), named) {
						w.t.Fatalf("after the deletions in %s it says %+v", bucket, done)
					}
				}
			})
		})
	}
}

// The restore has put an earlier version in the place of one whose contents were away.
func TestANullVersionIsCopiedBackAsNull(t *testing.T) {
	for _, c := range []struct {
		name              string
		during, after     object.VersioningStatus
		rewritten, orphan bool
	}{
		{name: "written without versioning", after: object.Enabled},
		{name: "written under suspension", during: object.Suspended, after: object.Enabled},
		{name: "with no earlier contents", after: object.Enabled, orphan: true},
		{name: "suspended, with no earlier contents", during: object.Suspended, after: object.Enabled, orphan: true},
		{name: "but not over the member's own", during: object.Suspended, after: object.Suspended, rewritten: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			inTown(t, 5, func(w *town) {
				ctx := w.t.Context()
				if c.during != object.Unversioned {
					want(w.t, w.owner.SetVersioning(ctx, "photos", c.during), nil)
				}
				if !c.orphan {
					w.owner.put("photos", contents{"a": "old"})
				}
				w.owner.put("photos", contents{"a": "newest"})
				want(w.t, w.owner.SetVersioning(ctx, "photos", c.after), nil)
				time.Sleep(time.Minute)
				null, err := w.owner.StatVersion(ctx, "photos", "a", object.NullVersion)
				want(w.t, err, nil)
				w.leaveOnly(null)
				w.lose(original, 3)
				w.succeed()
				w.owner.restore()
				size := null.Size
				if c.rewritten {
					w.owner.put("photos", contents{"a": "old"})
					size = int64(len("old"))
				}
				w.leaveOnly(null, w.running()...)
				w.owner.copyBack()
				if now, err := w.owner.StatVersion(ctx, "photos", "a", object.NullVersion); err != nil || now.Size != size {
					w.t.Fatalf("the null version is not the newest: %v, %s", err, w.owner.versions("photos"))
				}
			})
		})
	}
}

func TestALockedVersionCannotBeIgnoredAndLetGo(t *testing.T) {
	inTown(t, 5, func(w *town) {
		lost := w.loseAfter(func() { w.storeVersions() })
		w.succeed()
		w.owner.restore()
		w.comeBack(lost[:1])
		for _, treatment := range []rescue.Treatment{rescue.Ignore, rescue.CopyBack} {
			lacks, err := w.owner.Lacking(w.t.Context(), rescue.LackRequest{Treatment: treatment})
			if err != nil || len(lacks) != 1 || lacks[0].Locked != 2 {
				w.t.Fatalf("%+v, %v", lacks, err)
			}
			if now := w.owner.situation(); (len(now.Lacking) > 0) != (treatment == rescue.Ignore) {
				w.t.Fatalf("after %s the owner is told %+v", treatment, now)
			}
		}
	})
}

// The first run is cut off, and the successor is then out of service for an hour.
func TestARestoredLockLastsThoughEveryClockIsFast(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx, locked := w.t.Context(), w.storeVersions()
		before := w.owner.versions("photos")
		w.lose(original, 3)
		w.succeed()
		w.owner.beforePut.Store(new(func(r index.Record) error {
			if len(r.Uploads) > 0 && !r.Entry.Name.IsLockable() {
				time.Sleep(5 * time.Second)
				return index.ErrNoQuorum
			}
			return nil
		}))
		_, err := w.owner.Restore(ctx, rescue.RestoreRequest{Anyway: true})
		want(w.t, err, index.ErrNoQuorum)
		w.owner.beforePut.Store(nil)
		each(w.running(), (*indextest.Host).Sleep)
		time.Sleep(time.Hour)
		each(w.running(), (*indextest.Host).Wake)
		time.Sleep(time.Minute)
		w.owner.restore()
		w.owner.hasVersions("photos", before)
		each(w.running(), func(h *indextest.Host) { h.SetClock(10 * 24 * time.Hour) })
		results, err := w.owner.DeleteVersions(ctx, "photos", "a", []string{locked}, true)
		want(w.t, err, nil)
		want(w.t, results[0].Err, object.ErrLocked)
	})
}
