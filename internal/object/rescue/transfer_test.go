package rescue_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/rescue"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

func (d *device) restoreAs() rescue.AsResult {
	d.t.Helper()
	done, err := d.RestoreAs(d.t.Context(), rescue.AsRequest{Bucket: "photos", As: "copy", Apply: true})
	want(d.t, err, nil)
	return done
}

func (d *device) copyBack() {
	d.t.Helper()
	_, err := d.Lacking(d.t.Context(), rescue.LackRequest{Treatment: rescue.CopyBack})
	want(d.t, err, nil)
}

// loseAndRegain has the owner restore without some writes, whose laptops then return.
func (w *town) loseAndRegain(writes func()) {
	lost := w.loseAfter(writes)
	w.succeed()
	w.owner.restore()
	w.comeBack(lost)
}

func many(text string) contents {
	all := contents{}
	for i := range 24 {
		all[fmt.Sprint(i)] = text
	}
	return all
}

// A transfer looks at many keys, which then wait for their turns.
func TestATransferReplacesNoWriteThatIsMadeWhileItRuns(t *testing.T) {
	for into, transfer := range map[string]func(*device){
		"photos": (*device).copyBack, "copy": func(d *device) { d.restoreAs() },
	} {
		t.Run(into, func(t *testing.T) {
			inTown(t, 5, func(w *town) {
				if into == "photos" {
					w.loseAndRegain(func() { w.owner.put("photos", many("found")) })
				} else {
					w.owner.put("photos", many("found"))
				}
				client := w.device("owner")
				var running sync.WaitGroup
				running.Go(func() { transfer(w.owner) })
				for begun := false; !begun; time.Sleep(10 * time.Millisecond) {
					page, _ := client.List(w.t.Context(), into, object.Query{Max: 1}) // the bucket may not exist yet
					begun = len(page.Objects) > 0
				}
				for key := range many("") {
					running.Go(func() { client.put(into, contents{key: "new work"}) })
				}
				running.Wait()
				client.holds(into, many("new work"))
			})
		})
	}
}

func TestACopyThatWasClearedAwayIsMadeAgainInFull(t *testing.T) {
	for _, status := range []object.VersioningStatus{object.Unversioned, object.Enabled} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			inTown(t, 5, func(w *town) {
				ctx := w.t.Context()
				if status == object.Enabled {
					want(w.t, w.owner.SetVersioning(ctx, "photos", status), nil)
				}
				w.owner.put("photos", contents{"a": "1", "b": "1"})
				w.owner.put("photos", contents{"a": "2"})
				w.owner.restoreAs()
				page, err := w.owner.ListVersions(ctx, "copy", object.VersionQuery{Query: object.Query{Max: 10}})
				want(w.t, err, nil)
				for _, v := range page.Versions {
					w.owner.erase("copy", v.Key, v.VersionID)
				}
				want(w.t, w.owner.DeleteBucket(ctx, "copy"), nil)
				w.owner.restoreAs()
				w.owner.holds("copy", contents{"a": "2", "b": "1"})

				w.owner.put("photos", contents{"b": "found later"})
				w.owner.restoreAs()
				w.owner.hasVersions("copy", w.owner.versions("photos"))
			})
		})
	}
}

func (d *device) erase(bucket, key, id string) {
	d.t.Helper()
	if id == "" {
		id = object.NullVersion
	}
	results, err := d.DeleteVersions(d.t.Context(), bucket, key, []string{id}, true)
	want(d.t, err, nil)
	want(d.t, results[0].Err, nil)
}

func TestACopyNamesWhatTheMemberHasReplacedInIt(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"a": "1", "b": "1"})
		w.owner.restoreAs()
		w.owner.put("copy", contents{"b": "mine"})
		if done := w.owner.restoreAs(); done.Overruled != 1 || !slices.Equal(done.Left, []string{"b"}) {
			w.t.Fatalf("%+v", done)
		}
		w.owner.holds("copy", contents{"a": "1", "b": "mine"})
	})
}

func TestACopyKeepsNullVersionsAndTheBucketsVersioning(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx := w.t.Context()
		w.owner.put("photos", contents{"only null": "1", "covered": "1", "suspended": "1"})
		want(w.t, w.owner.SetVersioning(ctx, "photos", object.Enabled), nil)
		w.owner.put("photos", contents{"covered": "2", "suspended": "2"})
		want(w.t, w.owner.SetVersioning(ctx, "photos", object.Suspended), nil)
		w.owner.put("photos", contents{"suspended": "3"})
		w.owner.restoreAs()
		w.owner.hasVersions("copy", w.owner.versions("photos"))
		if v, err := w.owner.Versioning(ctx, "copy"); err != nil || v.Status != object.Suspended {
			w.t.Fatalf("%+v, %v", v, err)
		}
	})
}

func TestANewerVersionIsLackingThoughAnOlderHasBeenCopiedBack(t *testing.T) {
	inTown(t, 6, func(w *town) {
		w.owner.put("photos", contents{"thesis": "1"})
		leaveOut(w.Hosts[:3]...)
		w.owner.put("photos", contents{"thesis": "2"})
		leaveOut(w.Hosts[3])
		w.owner.put("photos", contents{"thesis": "3"})
		each(w.Hosts[4:], (*indextest.Host).Kill)
		each(w.Hosts[:3], (*indextest.Host).Start)
		time.Sleep(time.Minute)
		w.succeed()
		w.owner.restore()
		for i, text := range []string{"2", "3"} {
			w.comeBack(w.Hosts[3+i : 4+i])
			w.owner.lacks("photos", rescue.CopyBack, "thesis")
			w.owner.holds("photos", contents{"thesis": text})
		}
	})
}

func TestAWriteIsLackingThoughItsDateIsBeforeTheDeletionThatItFollowed(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"film": "old"})
		ctx := w.t.Context()
		id, err := w.owner.CreateUpload(ctx, "photos", "film", object.Attributes{"label": "new"}) // which dates it
		want(w.t, err, nil)
		part, err := w.owner.PutPart(ctx, "photos", "film", id, 1, object.Body{Reader: strings.NewReader("new"), Size: 3})
		want(w.t, err, nil)
		time.Sleep(time.Minute)
		want(w.t, w.owner.Delete(ctx, "photos", "film"), nil)
		w.loseAndRegain(func() {
			_, err := w.owner.CompleteUpload(ctx, "photos", "film", id, []object.Part{part}, nil)
			want(w.t, err, nil)
		})
		w.owner.lacks("photos", rescue.CopyBack, "film")
		w.owner.holds("photos", contents{"film": "new"})
	})
}

func TestMetadataAndSettingsThatOnlyLostLaptopsHadAreLacking(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx := w.t.Context()
		w.owner.put("photos", contents{"diary": "1"})
		w.loseAndRegain(func() {
			_, err := w.owner.Copy(ctx, w.owner.stat("photos", "diary"), "photos", "diary", object.Attributes{"mode": "600"})
			want(w.t, errors.Join(err, w.owner.Configure(ctx, "photos", "cors", "rules")), nil)
		})
		w.owner.lacks("photos", rescue.CopyBack, "(the setting cors)", "diary")
		rules, err := w.owner.Setting(ctx, "photos", "cors")
		if mode := w.owner.stat("photos", "diary").Attributes["mode"]; err != nil || mode != "600" || rules != "rules" {
			w.t.Fatalf("the mode is %q, and the setting %q, %v", mode, rules, err)
		}
	})
}

func TestALockThatOnlyLostLaptopsHadIsLacking(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx := w.t.Context()
		want(w.t, w.owner.SetVersioning(ctx, "photos", object.Enabled), nil)
		want(w.t, w.owner.SetLocking(ctx, "photos", object.DefaultRetention{}), nil)
		w.owner.put("photos", contents{"deed": "1", "extended": "1"})
		lock := func(key string, days time.Duration) {
			until := time.Now().Add(days * 24 * time.Hour)
			want(w.t, w.owner.SetRetention(ctx, "photos", key, "", object.Compliance, until, false), nil)
		}
		lock("extended", 10)
		var locked []string
		w.loseAndRegain(func() {
			lock("deed", 300)
			lock("extended", 300)
			locked = w.owner.versions("photos")
		})
		w.owner.lacks("photos", rescue.CopyBack, "deed", "extended")
		w.owner.hasVersions("photos", locked)
	})
}

func TestARestoreFallsBackOnNoVersionThatWasDeleted(t *testing.T) {
	inTown(t, 5, func(w *town) {
		want(w.t, w.owner.SetVersioning(w.t.Context(), "photos", object.Enabled), nil)
		w.owner.put("photos", contents{"a": "1", "b": "1"})
		left := w.owner.versions("photos")
		w.owner.put("photos", contents{"a": "2", "b": "2", "c": "2"})
		covered := map[string]string{"a": w.owner.stat("photos", "a").VersionID, "c": w.owner.stat("photos", "c").VersionID}
		w.owner.erase("photos", "b", w.owner.stat("photos", "b").VersionID)
		w.owner.put("photos", contents{"a": "3", "b": "3", "c": "3"})
		for key, id := range covered {
			w.owner.erase("photos", key, id)
		}
		for _, key := range []string{"a", "b", "c"} {
			w.leaveOnly(w.owner.stat("photos", key))
		}
		w.lose(original, 3)
		w.succeed()
		if b := w.owner.restore().Buckets[0]; b.Older != 2 || b.Missing != 1 {
			w.t.Errorf("%+v", b)
		}
		w.owner.hasVersions("photos", left)
	})
}

// keyless is the eras of a device that has heard of a new one, and has not got its key.
type keyless struct{ seal.Eras }

func (keyless) Of(member identity.Key) (int, identity.Key) { return 1, member }

func (keyless) Secret(int) (identity.Secret, error) { return identity.Secret{}, errKeyless }

var errKeyless = errors.New("this device lacks the newest key")

func TestADeviceWithoutTheNewestKeyCallsNothingAbsent(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx, behind := w.t.Context(), w.device("owner")
		behind.eras = keyless{seal.OneEra(behind.client.Member)}
		w.restart(behind)
		w.lose(original, 3)
		w.succeed()
		_, err := behind.PlanRestore(ctx, rescue.RestoreRequest{Anyway: true})
		want(w.t, err, errKeyless)
		w.owner.restore()
		_, err = behind.Lacking(ctx, rescue.LackRequest{})
		want(w.t, err, errKeyless)
		_, err = behind.RestoreAs(ctx, rescue.AsRequest{Bucket: "photos", As: "copy"})
		want(w.t, err, errKeyless)
		if now := behind.situation(); !now.Partial { // which has letting go refused
			w.t.Fatalf("%+v", now)
		}
	})
}

func TestARecordThatDoesNotOpenIsLackingUntilItIsIgnored(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.loseAndRegain(func() {
			name := index.Name{1, 2, 3, 4, 5, 6, 7, 8, 9}
			reserved, err := w.owner.client.Reserve(w.t.Context(), w.Bucket, name)
			want(w.t, err, nil)
			sealed := index.Record{Entry: index.Entry{Name: name, Stamp: reserved.Stamp, Summary: []byte("unknown")}}
			_, err = w.owner.client.Client.Put(w.t.Context(), w.Bucket, sealed, reserved.Generation)
			want(w.t, err, nil)
		})
		w.owner.copyBack()
		w.owner.lacks("photos", rescue.Ignore)
	})
}

func TestWhatARestoreLeftOutIsLackingThoughTheOldBucketHadIt(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"a": "1", "b": "1"})
		time.Sleep(time.Minute)
		_, err := w.owner.Lacking(w.t.Context(), rescue.LackRequest{Bucket: "photos"})
		want(w.t, err, nil)
		w.leaveOnly(w.owner.stat("photos", "a"), w.Hosts[3:]...)
		w.loseAndRegain(func() {})
		w.owner.lacks("photos", rescue.CopyBack, "a")
	})
}

func TestWhatWasCopiedBackIsLackingAgainIfASecondLossTakesTheCopy(t *testing.T) {
	inTown(t, 5, func(w *town) {
		lost := w.loseAfter(func() { w.owner.put("photos", contents{"a": "1"}) })
		first := w.succeed()
		w.owner.restore()
		w.comeBack(lost)
		w.owner.copyBack()
		w.leaveOnly(w.owner.stat("photos", "a"))
		w.lose(first, 3)
		w.succeed()
		w.owner.restore()
		lacks, err := w.owner.Lacking(w.t.Context(), rescue.LackRequest{})
		if err != nil || len(lacks) != 2 { // the copy, and the first record, whose contents still exist
			w.t.Fatalf("%+v, %v", lacks, err)
		}
	})
}

func TestForgettingSaysThatARestoredBucketsOldOneStays(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.lose(original, 3)
		s := w.succeed()
		w.owner.restore()
		for _, stays := range []bool{true, false} {
			plan, err := undo.PlanForgetting(w.t.Context(), w.owner.Objects, "photos", 0)
			if err != nil || plan.OldBucket != stays {
				w.t.Fatalf("%+v, %v", plan, err)
			}
			w.Roster.LetGo(w.owner.client.Member.Key(), s.ID)
		}
	})
}

func TestForgettingErasesWhatWasDeletedSinceARestore(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx := w.t.Context()
		w.owner.put("photos", contents{"secret": "1", "other": "2"})
		w.lose(original, 3)
		s := w.succeed()
		w.owner.restore()
		want(w.t, w.owner.Delete(ctx, "photos", "secret"), nil)
		plan, err := undo.PlanForgetting(ctx, w.owner.Objects, "photos", 0)
		want(w.t, err, nil)
		past, err := w.owner.Objects.Past(ctx, "photos")
		want(w.t, err, nil)
		recovery := rostertest.RecoveryOf(w.owner.client.Member.Key())
		leave := index.SignForget(recovery, plan.ID, plan.Through)
		want(w.t, past.Drop(ctx, leave), object.ErrOldBucket)
		w.Roster.LetGo(w.owner.client.Member.Key(), s.ID)
		want(w.t, past.Drop(ctx, leave), nil)
		time.Sleep(time.Minute)
		reader := w.device("owner")
		found, err := reader.Read(ctx, rescue.ReadRequest{})
		want(w.t, err, nil)
		for _, b := range found.Buckets {
			if _, err := reader.get(b.Shown, "secret"); err == nil {
				w.t.Errorf("the forgotten object is still served, in %s", b.Shown)
			}
		}
	})
}

// A version that is deleted while it is current leaves no tombstone.
func TestAVersionThatWasDeletedSinceTheRestoreIsLackingOnNoDevice(t *testing.T) {
	inTown(t, 5, func(w *town) {
		want(w.t, w.owner.SetVersioning(w.t.Context(), "photos", object.Enabled), nil)
		w.owner.put("photos", contents{"a": "1"})
		w.loseAndRegain(func() {})
		w.owner.erase("photos", "a", w.owner.stat("photos", "a").VersionID)
		w.device("owner").copyBack()
		w.owner.holds("photos", contents{})
	})
}

func TestAFurtherRunLeavesAClientsTagsAndHoldsAlone(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx := w.t.Context()
		want(w.t, w.owner.SetVersioning(ctx, "photos", object.Enabled), nil)
		want(w.t, w.owner.SetLocking(ctx, "photos", object.DefaultRetention{}), nil)
		w.owner.put("photos", contents{"tagged": "1", "held": "1"})
		label := func(bucket, tags string, hold bool) {
			_, err := w.owner.SetTags(ctx, bucket, "tagged", "", tags)
			want(w.t, errors.Join(err, w.owner.SetHold(ctx, bucket, "held", "", hold)), nil)
		}
		label("photos", "expire=yes", true)
		w.owner.restoreAs()
		label("copy", "", false)
		before := w.owner.see("copy")
		if done, after := w.owner.restoreAs(), w.owner.see("copy"); done.Overruled != 2 || !slices.Equal(after, before) {
			w.t.Fatalf("it has left %v, after %+v", after, done)
		}
	})
}

func TestAnEditThatWasTakenBackIsALaterWrite(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"edited": "good", "reverted": "good", "copied": "1"})
		w.owner.put("photos", contents{"reverted": "spoilt"})
		w.loseAndRegain(func() {
			w.owner.put("photos", contents{"edited": "spoilt", "copied": "2"})
			w.owner.put("photos", contents{"copied": "3"})
		})
		w.owner.put("photos", contents{"edited": "edited"})
		w.owner.put("photos", contents{"edited": "good", "reverted": "good", "copied": "2"})
		w.device("owner").lacks("photos", rescue.CopyBack, "copied")
		w.owner.holds("photos", contents{"edited": "good", "reverted": "good", "copied": "3"})
	})
}

// The restore has the deletions, each in another form, and only the lost laptops have their undo.
func TestVersionsThatAnUndoBroughtBackAreLacking(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx := w.t.Context()
		want(w.t, w.owner.SetVersioning(ctx, "photos", object.Enabled), nil)
		w.owner.put("photos", contents{"only": "1", "older": "1"})
		older := w.owner.stat("photos", "older").VersionID
		w.owner.put("photos", contents{"older": "2"})
		time.Sleep(time.Minute)
		before := time.Now()
		time.Sleep(time.Minute)
		w.owner.erase("photos", "only", w.owner.stat("photos", "only").VersionID)
		w.owner.erase("photos", "older", older)
		var undone []string
		w.loseAndRegain(func() {
			request := undo.Request{Scope: undo.Scope{Bucket: "photos"}, To: before}
			_, err := undo.Undoer{Objects: w.owner.Objects, Seek: w.blocks.Seek}.Apply(ctx, request, func(int64) {})
			want(w.t, err, nil)
			undone = w.owner.versions("photos")
		})
		w.owner.copyBack()
		w.owner.hasVersions("photos", undone)
		w.owner.holds("photos", contents{"only": "1", "older": "2"})
	})
}

func TestACopyRevivesNoVersionThatWasLockedInAnEarlierLife(t *testing.T) {
	inTown(t, 3, func(w *town) {
		ctx := w.t.Context()
		want(w.t, w.owner.SetVersioning(ctx, "photos", object.Enabled), nil)
		want(w.t, w.owner.SetLocking(ctx, "photos", object.DefaultRetention{}), nil)
		w.owner.put("photos", contents{"a": "deleted"})
		want(w.t, w.owner.SetHold(ctx, "photos", "a", "", true), nil)
		want(w.t, w.owner.SetHold(ctx, "photos", "a", "", false), nil)
		w.owner.erase("photos", "a", w.owner.stat("photos", "a").VersionID)
		want(w.t, w.owner.DeleteBucket(ctx, "photos"), nil)
		want(w.t, w.owner.CreateBucket(ctx, "photos"), nil)
		w.owner.put("photos", contents{"a": "present"})
		w.owner.restoreAs()
		w.owner.hasVersions("copy", w.owner.versions("photos"))
	})
}

func TestAFurtherRunRevivesNoDeletionWhateverTheClocksSay(t *testing.T) {
	inTown(t, 3, func(w *town) {
		for _, h := range w.Hosts {
			h.SetClock(-time.Hour)
		}
		w.owner.put("photos", contents{"a": "1", "b": "1"})
		w.owner.restoreAs()
		want(w.t, w.owner.Delete(w.t.Context(), "copy", "a"), nil)
		w.owner.restoreAs()
		w.owner.holds("copy", contents{"b": "1"})
	})
}

// A marker that comes and goes leaves a head, although the key's current version is still a plain write.
func TestACopyCoversNoLaterPlainWriteThatAHeadHolds(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx := w.t.Context()
		w.owner.put("photos", contents{"written": "1", "deleted": "1", "restored": "1"})
		w.loseAndRegain(func() {
			want(w.t, w.owner.SetVersioning(ctx, "photos", object.Enabled), nil)
			w.owner.put("photos", contents{"written": "2", "deleted": "2", "restored": "2"})
		})
		w.owner.put("photos", contents{"written": "3"})
		want(w.t, w.owner.Delete(ctx, "photos", "deleted"), nil)
		want(w.t, w.owner.SetVersioning(ctx, "photos", object.Enabled), nil)
		for _, key := range []string{"written", "deleted", "restored"} {
			marker, err := w.owner.Remove(ctx, "photos", key)
			want(w.t, err, nil)
			w.owner.erase("photos", key, marker.VersionID)
		}
		w.owner.copyBack()
		w.owner.holds("photos", contents{"written": "3", "restored": "2"})
	})
}

// That release stored what had no version as a new version.
func TestAFurtherRunAddsNothingThatRelease05HadCopied(t *testing.T) {
	inTown(t, 3, func(w *town) {
		ctx, stored := w.t.Context(), contents{"kept": "1", "deleted": "2"}
		w.owner.put("photos", stored)
		want(w.t, w.owner.CreateBucket(ctx, "copy"), nil)
		for _, bucket := range []string{"photos", "copy"} {
			want(w.t, w.owner.SetVersioning(ctx, bucket, object.Enabled), nil)
		}
		w.owner.put("copy", stored)
		want(w.t, w.owner.NoteEarlierCopy(w.Bucket, "copy"), nil)
		w.owner.erase("copy", "deleted", w.owner.stat("copy", "deleted").VersionID)
		before := w.owner.versions("copy")
		done := w.owner.restoreAs()
		w.owner.hasVersions("copy", before)
		if done.Overruled != 1 {
			w.t.Fatalf("%+v", done)
		}
	})
}

func TestACopyIsNotMixedIntoThatOfAnotherBucket(t *testing.T) {
	inTown(t, 3, func(w *town) {
		ctx := w.t.Context()
		want(w.t, w.owner.CreateBucket(ctx, "papers"), nil)
		w.owner.put("papers", contents{"b": "1"})
		w.owner.put("photos", contents{"a": "1"})
		w.owner.restoreAs()
		want(w.t, w.owner.Delete(ctx, "copy", "a"), nil)
		_, err := w.owner.RestoreAs(ctx, rescue.AsRequest{Bucket: "papers", As: "copy", Apply: true})
		want(w.t, err, nil)
		w.owner.put("photos", contents{"c": "1"})
		if _, err := w.owner.RestoreAs(ctx, rescue.AsRequest{Bucket: "photos", As: "copy", Apply: true}); err == nil {
			w.t.Error("the first copy goes on")
		}
		w.owner.holds("copy", contents{"b": "1"})
	})
}
