package rescue_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/rescue"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

var original = roster.Successor{}

func (d *device) putInParts(bucket, key string, parts ...string) {
	ctx := d.t.Context()
	id, err := d.CreateUpload(ctx, bucket, key, nil)
	want(d.t, err, nil)
	var stored []object.Part
	for i, text := range parts {
		part, err := d.PutPart(ctx, bucket, key, id, i+1, object.Body{Reader: strings.NewReader(text), Size: int64(len(text))})
		want(d.t, err, nil)
		stored = append(stored, part)
	}
	_, err = d.CompleteUpload(ctx, bucket, key, id, stored, nil)
	want(d.t, err, nil)
}

func TestARestoreKeepsNamesDatesAndBlocks(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx, owner, second, guest := w.t.Context(), w.owner, w.device("owner"), w.device("friend")
		shared := w.share("photos", guest)
		stored := contents{"a": "first", "empty": "", "his": "guest's", "parts": strings.Repeat("x", 5<<20) + "tail"}
		owner.put("photos", contents{"a": "first", "empty": "", "gone": "deleted"})
		guest.put(shared, contents{"his": "guest's"})
		owner.putInParts("photos", "parts", strings.Repeat("x", 5<<20), "tail")
		want(w.t, owner.Delete(ctx, "photos", "gone"), nil)
		want(w.t, owner.Configure(ctx, "photos", "cors", "rules"), nil)
		unfinished, err := owner.CreateUpload(ctx, "photos", "unfinished", nil)
		want(w.t, err, nil)
		want(w.t, owner.CreateBucket(ctx, "papers"), nil)
		before, made := map[string]object.Object{}, func() []object.Bucket { b, _ := owner.Buckets(ctx); return b }
		for key := range stored {
			before[key] = second.stat("photos", key)
		}
		buckets := made()

		w.lose(original, 3)
		if now := owner.situation(); !slices.Equal(now.Stuck, []string{"papers", "photos"}) || !now.ListStuck || now.Restorable {
			w.t.Fatalf("with no successor, the owner is told %+v", now)
		}
		w.succeed()
		plan, err := owner.PlanRestore(ctx, rescue.RestoreRequest{})
		if err != nil || plan.Blocked() || len(plan.Buckets) != 2 || plan.Buckets[1].Objects != 4 || !plan.Buckets[1].Shared ||
			len(plan.Devices) != 1 || len(w.Roster.Current().Left(owner.client.Member.Key())) > 0 {
			w.t.Fatalf("the plan is %+v, %v", plan, err)
		}
		if out, err := owner.Restore(ctx, rescue.RestoreRequest{}); err != nil || !out.Done {
			w.t.Fatalf("%+v, %v", out, err)
		}

		for _, d := range []*device{owner, second, w.device("owner")} {
			d.holds("photos", stored)
			d.holds("papers", contents{})
			want(w.t, d.StatBucket(ctx, "copy"), object.ErrNoBucket)
		}
		for key, was := range before {
			now := second.stat("photos", key)
			if now.Summary != was.Summary || !maps.Equal(now.Attributes, was.Attributes) ||
				!slices.Equal(now.PartSizes, was.PartSizes) || !slices.Equal(now.Locations(), was.Locations()) {
				w.t.Fatalf("%s was %+v, and is %+v", key, was, now)
			}
		}
		if !reflect.DeepEqual(made(), buckets) {
			w.t.Fatalf("the buckets were %v, and are %v", buckets, made())
		}
		if rules, err := second.Setting(ctx, "photos", "cors"); rules != "rules" {
			w.t.Fatalf("the setting is %q, %v", rules, err)
		}
		_, _, err = second.Parts(ctx, "photos", "unfinished", unfinished, 0, 10)
		want(w.t, err, object.ErrNoUpload)
		if now := second.situation(); !reflect.DeepEqual(now, rescue.Situation{Holding: true}) {
			w.t.Fatalf("afterwards the owner is told %+v", now)
		}
		want(w.t, second.DeleteBucket(ctx, "papers"), nil)
		want(w.t, second.CreateBucket(ctx, "copy"), nil)
		if out := owner.restore(); !out.Plan.Idle() {
			w.t.Fatalf("a second restore plans %+v", out.Plan)
		}
		owner.lists("copy", "photos")

		// The guest's name means the old bucket for good, and must not hide their others.
		guest.restore()
		guest.lists(shared)
		want(w.t, guest.StatBucket(ctx, shared), object.ErrUnavailable)
		again := w.share("photos", guest)
		guest.put(again, contents{"his": "later"})
		stored["his"] = "later"
		w.device("friend").holds(again, stored)
		want(w.t, guest.DeleteBucket(ctx, shared), nil)
		guest.lists(again)
	})
}

// Four seats, and a device, are cut off from the rest and go on by themselves.
func TestARestoreWaitsForEveryDevice(t *testing.T) {
	for _, ending := range []string{"it hears", "it is revoked"} {
		t.Run(ending, func(t *testing.T) {
			inTown(t, 8, func(w *town) {
				ctx, abroad := w.t.Context(), w.device("owner")
				w.owner.put("photos", contents{"a": "1"})
				time.Sleep(time.Minute)
				away := w.Seats()[:4]
				here := slices.DeleteFunc(w.running(), func(h *indextest.Host) bool { return slices.Contains(away, h) })
				abroad.roster.deafen()
				w.Net.Partition(append(indextest.Keys(here), w.owner.client.Key), append(indextest.Keys(away), abroad.client.Key))
				time.Sleep(time.Minute)
				s := w.Roster.AddSuccessor(roster.PartitionsOf(used()...), indextest.Keys(here)...)
				w.Await(3*time.Minute, "it serves", func() bool { return w.Serves(s, w.Bucket.Partition()) })

				out, err := w.owner.Restore(ctx, rescue.RestoreRequest{Anyway: true})
				if err != nil || out.Done || len(out.Awaited) != 1 || out.Awaited[0] != abroad.client.Key {
					w.t.Fatalf("%+v, %v", out, err)
				}
				w.owner.refuses("photos", "a")
				abroad.put("photos", contents{"a": "2"}) // which is true, as nobody else can use the name
				if ending == "it hears" {
					abroad.roster.catchUp()
					abroad.refuses("photos", "a")
				} else {
					w.revoke(abroad)
				}
				w.owner.restore()
				w.owner.holds("photos", contents{"a": "1"})
				w.owner.put("photos", contents{"b": "3"})

				w.Net.Heal()
				time.Sleep(10 * time.Minute)
				readers := []*device{w.owner, w.device("owner")}
				if ending == "it hears" {
					readers = append(readers, abroad)
				}
				for _, d := range readers {
					d.holds("photos", contents{"a": "1", "b": "3"})
				}
				w.owner.lacks("photos", rescue.CopyBack, "a")
				w.owner.holds("photos", contents{"a": "2", "b": "3"})
			})
		})
	}
}

// recoverAmong has a device recovered from the phrase among laptops that have missed a restore.
func (w *town) recoverAmong(lost []*indextest.Host, before roster.View) *device {
	w.comeBack(lost)
	stranger, dir := w.Gateway("owner"), w.t.TempDir()
	d := &device{t: w.t, client: stranger, roster: &hearing{Source: w.Roster, self: stranger.Key}}
	d.roster.last.Store(new(roster.View(admitting{before, stranger.Key})))
	d.island.Store(new(indextest.Keys(lost)))
	want(w.t, os.WriteFile(filepath.Join(dir, "recovered"), nil, 0o600), nil)
	w.start(d, dir)
	return d
}

// admitting is an old roster with one more device.
type admitting struct {
	roster.View
	device identity.Key
}

func (a admitting) Device(key identity.Key) (roster.Device, bool) {
	device, admitted := a.View.Device(key)
	return device, admitted || key == a.device
}

// refusesToRestore fails unless the restore asks for the member's word, however often it is run.
func (d *device) refusesToRestore() {
	d.t.Helper()
	for range 2 {
		_, err := d.Restore(d.t.Context(), rescue.RestoreRequest{Anyway: true})
		want(d.t, err, rescue.ErrFewHomes)
	}
}

func TestARestoreWaitsUntilARecoveredDeviceCannotMissIt(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"a": "1"})
		w.lose(original, 3)
		w.succeed()
		w.owner.island.Store(new(indextest.Keys(w.running()[:1])))
		w.owner.refusesToRestore()
		w.owner.island.Store(nil)
		if out, err := w.owner.Restore(w.t.Context(), rescue.RestoreRequest{Anyway: true}); err != nil || !out.Done {
			w.t.Fatalf("%+v, %v", out, err)
		}
	})
}

// A device that is recovered among the other two homes could do without this one.
func TestARestoreFromTheLastHomeOfThreeTakesTheMembersWord(t *testing.T) {
	inTown(t, 3, func(w *town) {
		w.owner.put("photos", contents{"a": "1"})
		w.lose(original, 2)
		w.SetSeniority(1, w.Hosts[3:]...)
		w.succeed()
		w.owner.refusesToRestore()
		w.owner.restore()
		w.owner.holds("photos", contents{"a": "1"})
	})
}

// The lost homes may have restored too, on a device of which this side has not heard.
func TestADeviceThatMayHaveMissedARestoreMakesNoneUnasked(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"a": "1"})
		w.lose(original, 3)
		w.succeed()
		dir := w.t.TempDir()
		want(w.t, os.WriteFile(filepath.Join(dir, "recovered"), nil, 0o600), nil)
		w.start(w.owner, dir)
		w.owner.refusesToRestore()
		w.owner.restore()
		w.owner.holds("photos", contents{"a": "1"})
	})
}

func TestADeviceThatNoRestoreHasHeardOfSeesNoOldBucket(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"a": "1"})
		before := w.Roster.Current()
		lost := w.lose(original, 3)
		w.succeed()
		w.owner.restore()
		w.owner.put("photos", contents{"a": "2"})
		d := w.recoverAmong(lost, before)
		_, err := d.get("photos", "a")
		want(w.t, err, rescue.ErrUncompared)
		w.restart(d)
		_, err = d.Buckets(w.t.Context())
		want(w.t, err, rescue.ErrUncompared)
		d.island.Store(nil)
		time.Sleep(2 * time.Minute)
		d.holds("photos", contents{"a": "2"})
	})
}

// The laptops return just as the device hears of the restore, and take the write that it had been trying.
func TestNoWriteIsAcknowledgedByADeviceThatHasLeft(t *testing.T) {
	inTown(t, 5, func(w *town) {
		s := w.succeedAnyway(used()...)
		w.owner.put("photos", contents{"a": "1"})
		w.tap(func(call rpc.Call) bool {
			if call.Method == wire.Put.Method {
				w.Roster.Leave(w.owner.client.Key, s.ID)
			}
			return true
		})
		want(w.t, w.owner.tryPut("photos", "a", "2"), object.ErrUnavailable)
	})
}

func TestAnInterruptedRestoreShowsNothingAndGoesOn(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx, stored := w.t.Context(), contents{}
		for i := range 40 {
			stored[fmt.Sprint(i)] = fmt.Sprint("object ", i)
		}
		w.owner.put("photos", stored)
		w.lose(original, 3)
		w.succeed()
		var puts atomic.Int64
		w.owner.beforePut.Store(new(func(r index.Record) error {
			if len(r.Uploads) > 0 && puts.Add(1) > 30 {
				time.Sleep(time.Second)
				return errors.New("the lid is closed")
			}
			return nil
		}))
		if out, err := w.owner.Restore(ctx, rescue.RestoreRequest{}); err == nil || out.Done {
			w.t.Fatalf("%+v, %v", out, err)
		}
		other := w.device("owner")
		for key := range stored {
			_, err := other.Stat(ctx, "photos", key)
			want(w.t, err, object.ErrUnavailable)
		}
		other.refuses("photos", "0")
		other.refuses("papers", "0")
		want(w.t, other.DeleteBucket(ctx, "photos"), object.ErrUnavailable)
		_, err := other.Buckets(ctx)
		want(w.t, err, object.ErrUnavailable)
		if now := other.situation(); !now.Unfinished {
			w.t.Fatalf("the owner is told %+v", now)
		}

		puts.Store(0)
		other.beforePut.Store(w.owner.beforePut.Load())
		other.restore()
		if puts.Load() != 10 {
			w.t.Fatalf("the second run has written %d objects", puts.Load())
		}
		w.owner.holds("photos", stored)
	})
}

// One device's restore stalls before it writes. The other's ends, and the owner changes the bucket.
func TestASlowRestoreUndoesNothing(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx, slow, stored := w.t.Context(), w.device("owner"), contents{}
		for i := range 100 { // more than are copied at once, so some are reserved before the stall and some after
			stored[fmt.Sprint(i)] = "old"
		}
		w.owner.put("photos", stored)
		w.lose(original, 3)
		w.succeed()
		resume, ended := make(chan struct{}), make(chan error)
		slow.beforePut.Store(new(func(r index.Record) error {
			if len(r.Uploads) > 0 {
				<-resume
			}
			return nil
		}))
		go func() {
			_, err := slow.Restore(ctx, rescue.RestoreRequest{})
			ended <- err
		}()
		time.Sleep(time.Minute)
		w.owner.restore()
		for key := range stored {
			stored[key] = "new"
		}
		w.owner.put("photos", stored)
		close(resume)
		want(w.t, <-ended, object.ErrUnavailable)
		time.Sleep(time.Minute)
		slow.holds("photos", stored)
	})
}

// A failed write lies on one of the laptops that are left, and its blocks have been collected.
func TestARestorePassesOverAWriteWhoseBlocksAreGone(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"a": "old"})
		time.Sleep(time.Minute)
		kept := w.Hosts[0]
		w.tap(func(call rpc.Call) bool { return call.Method != wire.Put.Method || call.To == kept.Key })
		ended := make(chan error)
		for _, key := range []string{"a", "b"} {
			go func() { ended <- w.owner.tryPut("photos", key, "failed") }()
		}
		time.Sleep(time.Second)
		each(w.Hosts[2:], (*indextest.Host).Kill)
		want(w.t, <-ended, object.ErrUnavailable)
		want(w.t, <-ended, object.ErrUnavailable)
		w.tap(nil)
		found := w.owner.read(rescue.ReadRequest{})
		w.owner.holds(found.Shown, contents{"a": "failed", "b": "failed"})
		w.leaveOnly(w.owner.stat(found.Shown, "a"))
		w.leaveOnly(w.owner.stat(found.Shown, "b"))
		w.Dismiss(w.Hosts[2:]...)
		w.succeed()

		out, err := w.owner.Restore(w.t.Context(), rescue.RestoreRequest{})
		if err != nil || !out.Done || out.Buckets[0].Older != 1 || out.Buckets[0].Missing != 1 {
			w.t.Fatalf("%+v, %v", out, err)
		}
		w.owner.holds("photos", contents{"a": "old"})
	})
}

func TestARestoreWaitsForBlocksOnLaptopsThatMayOnlySleep(t *testing.T) {
	inTown(t, 3, func(w *town) {
		w.owner.put("photos", contents{"a": "old"})
		w.owner.put("photos", contents{"a": "new"})
		time.Sleep(time.Minute)
		sleeper := w.Hosts[0]
		w.leaveOnly(w.owner.stat("photos", "a"), sleeper)
		each(w.Hosts, (*indextest.Host).Kill)
		each(w.Hosts[1:], (*indextest.Host).Start)
		w.succeed()

		out, err := w.owner.Restore(w.t.Context(), rescue.RestoreRequest{})
		if err != nil || out.Done || !slices.Equal(out.Buckets[0].Awaited, indextest.Keys(w.Hosts[:1])) {
			w.t.Fatalf("%+v, %v", out, err)
		}
		w.owner.refuses("photos", "a")
		sleeper.Start()
		time.Sleep(time.Minute)
		w.owner.restore()
		w.owner.holds("photos", contents{"a": "new"})
	})
}

// Blocks follow a change of the roster only while their holders are on.
func TestARestoreWaitsForASilentFormerHolder(t *testing.T) {
	inTown(t, 3, func(w *town) {
		w.owner.put("photos", contents{"a": "old"})
		w.owner.put("photos", contents{"a": "new"})
		time.Sleep(time.Minute)
		newest, former := w.owner.stat("photos", "a"), w.Hosts[0]
		w.leaveOnly(newest, former)
		each(w.Hosts, (*indextest.Host).Kill)
		each(w.Hosts[1:], (*indextest.Host).Start)
		w.succeed()
		for slices.ContainsFunc(placement.Holders(w.Roster.Current(), uint16(newest.Locations()[0].Volume), nil),
			func(holder roster.Device) bool { return holder.Key == former.Key }) {
			w.Grow(1)
			w.SetCapacity(w.Hosts[len(w.Hosts)-1], 1<<50)
		}
		time.Sleep(time.Minute)

		out, err := w.owner.Restore(w.t.Context(), rescue.RestoreRequest{})
		if err != nil || out.Done || !slices.Equal(out.Buckets[0].Awaited, indextest.Keys(w.Hosts[:1])) {
			w.t.Fatalf("%+v, %v", out, err)
		}
		former.Start()
		time.Sleep(time.Minute)
		w.owner.restore()
		w.owner.holds("photos", contents{"a": "new"})
	})
}

// restoreInPart has a first run write "a", and wait for the laptop that alone has the contents of "b".
func (w *town) restoreInPart() (newestA object.Object, hasB *indextest.Host) {
	w.owner.put("photos", contents{"a": "old"})
	w.owner.put("photos", contents{"a": "new", "b": "1"})
	time.Sleep(time.Minute)
	newestA, hasB = w.owner.stat("photos", "a"), w.Hosts[0]
	w.leaveOnly(w.owner.stat("photos", "b"), hasB)
	each(w.Hosts, (*indextest.Host).Kill)
	each(w.Hosts[1:], (*indextest.Host).Start)
	w.succeed()
	out, err := w.owner.Restore(w.t.Context(), rescue.RestoreRequest{})
	if err != nil || out.Done || out.Buckets[0].Objects != 1 {
		w.t.Fatalf("%+v, %v", out, err)
	}
	return newestA, hasB
}

func TestAVersionThatOnlyAnUnfinishedRestoreWroteIsLacking(t *testing.T) {
	inTown(t, 3, func(w *town) {
		newest, hasB := w.restoreInPart()
		hasB.Start()
		time.Sleep(time.Minute)
		w.leaveOnly(newest)
		w.owner.restore()
		w.owner.holds("photos", contents{"a": "old", "b": "1"})
		w.leaveOnly(newest, w.Hosts[1])
		w.owner.copyBack()
		w.owner.holds("photos", contents{"a": "new", "b": "1"})
	})
}

func TestNoUndoGoesBackIntoARestore(t *testing.T) {
	inTown(t, 3, func(w *town) {
		_, hasB := w.restoreInPart()
		undoTo := func(moment time.Time) error {
			request := undo.Request{Scope: undo.Scope{Bucket: "photos"}, To: moment}
			_, err := undo.Undoer{Objects: w.owner.Objects, Seek: w.blocks.Seek}.Apply(w.t.Context(), request, func(int64) {})
			return err
		}
		hasB.Start()
		time.Sleep(time.Minute)
		during := time.Now()
		time.Sleep(time.Minute)
		w.owner.restore()
		time.Sleep(time.Minute)
		after := time.Now()
		time.Sleep(time.Minute)
		w.owner.put("photos", contents{"b": "junk"})
		want(w.t, undoTo(during), object.ErrBeforeRestore)
		want(w.t, undoTo(after), nil)
		w.owner.holds("photos", contents{"a": "new", "b": "1"})
	})
}

func TestWhatLostLaptopsBringBackChangesNothingUntilTheOwnerSaysSo(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx := w.t.Context()
		w.owner.put("photos", contents{"replaced": "old", "deleted": "old", "relabelled": "old", "rewritten": "old"})
		lost := w.loseAfter(func() {
			w.owner.put("photos", contents{"replaced": "new", "added": "new", "relabelled": "new", "rewritten": "new"})
			want(w.t, w.owner.Delete(ctx, "photos", "deleted"), nil)
		})
		w.succeed()
		w.owner.restore()
		w.owner.put("photos", contents{"rewritten": "latest"})
		source := w.owner.stat("photos", "relabelled")
		_, err := w.owner.Copy(ctx, source, "photos", "relabelled", object.Attributes{"x-amz-meta-label": "later"})
		want(w.t, err, nil)

		w.comeBack(lost)
		stored := contents{"replaced": "old", "deleted": "old", "relabelled": "old", "rewritten": "latest"}
		other := w.device("owner")
		other.holds("photos", stored)
		if label := other.stat("photos", "relabelled").Attributes["x-amz-meta-label"]; label != "later" {
			w.t.Fatalf("the label is %q", label)
		}
		other.lacks("photos", rescue.Ignore, "added", "relabelled", "replaced") // by the filed version that was restored
		other.holds("photos", stored)
		w.owner.lacks("photos", rescue.CopyBack, "added", "relabelled", "replaced")
		stored["added"], stored["replaced"], stored["relabelled"] = "new", "new", "new"
		other.holds("photos", stored)
	})
}

func TestObjectsReturnToABucketThatWasDeletedBecauseItSeemedEmpty(t *testing.T) {
	inTown(t, 5, func(w *town) {
		lost := w.loseAfter(func() { w.owner.put("photos", contents{"a": "only there"}) })
		w.succeed()
		w.owner.restore()
		want(w.t, w.owner.DeleteBucket(w.t.Context(), "photos"), nil)
		w.comeBack(lost)
		w.owner.lists()
		w.owner.lacks("photos", rescue.CopyBack, "a")
		w.owner.holds("photos", contents{"a": "only there"})
	})
}

// Only the lost laptops have the end of a grant, and a guest's write under the key that this drew.
func TestAGuestReadsAWriteWhoseKeyWasLost(t *testing.T) {
	inTown(t, 5, func(w *town) {
		guest, reader := w.device("friend"), w.device("reader")
		shared := w.share("photos", guest)
		_, err := w.owner.Objects.Share(w.t.Context(), "photos", reader.client.Member.Key(), false)
		want(w.t, err, nil)
		lost := w.loseAfter(func() {
			want(w.t, w.owner.Objects.Unshare(w.t.Context(), "photos", reader.client.Member.Key()), nil)
			guest.put(shared, contents{"his": "write"})
		})
		w.succeed()
		w.owner.restore()
		guest.restore()
		if grants, err := w.owner.Objects.Grants(w.t.Context(), "photos"); len(grants) > 0 || err != nil {
			w.t.Fatalf("the grants are %v, %v", grants, err)
		}
		again := w.share("photos", guest)
		w.comeBack(lost)
		guest.holds(shared, contents{"his": "write"})
		guest.holds(again, contents{})
		w.owner.lacks("photos", rescue.CopyBack, "his")
		guest.holds(again, contents{"his": "write"})
	})
}

// No laptop that knew the first restore is left, and then they all return.
func TestASecondLossRestoresTheLatestBucket(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx := w.t.Context()
		want(w.t, w.owner.CreateBucket(ctx, "papers"), nil)
		w.owner.put("photos", contents{"a": "first", "b": "first", "c": "first"})
		lost := w.lose(original, 3)
		first := w.succeed()
		w.owner.restore()
		w.owner.put("photos", contents{"a": "second"})
		want(w.t, w.owner.Delete(ctx, "photos", "b"), nil)
		want(w.t, w.owner.DeleteBucket(ctx, "papers"), nil)

		w.Dismiss(lost...)
		lostAgain := w.lose(first, 3)
		w.succeed()
		d := w.device("owner")
		d.restore()
		d.holds("photos", contents{"a": "second", "c": "first"})
		d.put("photos", contents{"a": "third"})
		w.comeBack(slices.Concat(lost, lostAgain))
		for _, d := range []*device{d, w.owner, w.device("owner")} {
			d.holds("photos", contents{"a": "third", "c": "first"})
			d.lists("photos")
		}
	})
}

// The first successor is lost while its bucket is half filled.
func TestALossDuringARestoreStartsFromTheOldBucket(t *testing.T) {
	inTown(t, 5, func(w *town) {
		stored := contents{"a": "1", "b": "2", "c": "3"}
		w.owner.put("photos", stored)
		w.Dismiss(w.lose(original, 3)...)
		first := w.succeed()
		var puts atomic.Int64
		w.owner.beforePut.Store(new(func(r index.Record) error {
			if len(r.Uploads) > 0 && puts.Add(1) > 1 {
				time.Sleep(time.Second)
				return errors.New("the lid is closed")
			}
			return nil
		}))
		if _, err := w.owner.Restore(w.t.Context(), rescue.RestoreRequest{}); err == nil {
			w.t.Fatal("the restore has ended")
		}
		w.owner.beforePut.Store(nil)
		w.lose(first, 3)
		w.succeed()
		w.owner.restore()
		w.owner.holds("photos", stored)
		w.owner.lists("photos")
	})
}

func TestRestoringUnderANewNameWaitsForNoDevice(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx, stored := w.t.Context(), contents{"a": "1", "b": "2"}
		w.device("owner").roster.deafen()
		w.owner.put("photos", stored)
		want(w.t, w.owner.CreateBucket(ctx, "papers"), nil)
		w.owner.put("papers", contents{"other": ""})
		if _, err := w.owner.RestoreAs(ctx, rescue.AsRequest{Bucket: "photos", As: "papers", Apply: true}); err == nil {
			w.t.Fatal("it has copied into a bucket that is in use")
		}
		request := rescue.AsRequest{Bucket: "photos", As: "copy"}
		if plan, err := w.owner.RestoreAs(ctx, request); err != nil || plan.Objects != 2 {
			w.t.Fatalf("%+v, %v", plan, err)
		}
		w.owner.lists("papers", "photos")
		request.Apply = true
		if done, err := w.owner.RestoreAs(ctx, request); err != nil || done.Copied != 2 {
			w.t.Fatalf("%+v, %v", done, err)
		}
		w.owner.holds("copy", stored)
		want(w.t, w.owner.Delete(ctx, "copy", "b"), nil)
		if again, err := w.owner.RestoreAs(ctx, request); err != nil || again.Copied != 0 {
			w.t.Fatalf("%+v, %v", again, err)
		}
	})
}

// It has counted no objects, and must not seem to say that the bucket is empty.
func TestARestoreSaysThatAnotherDeviceHasOpenedABucket(t *testing.T) {
	inTown(t, 5, func(w *town) {
		slow := w.device("owner")
		w.owner.put("photos", contents{"a": "1"})
		w.lose(original, 3)
		w.succeed()
		resume, ended := make(chan struct{}), make(chan rescue.Outcome)
		slow.beforePut.Store(new(func(index.Record) error {
			<-resume
			return nil
		}))
		go func() {
			out, _ := slow.Restore(w.t.Context(), rescue.RestoreRequest{})
			ended <- out
		}()
		time.Sleep(time.Minute)
		w.owner.restore()
		close(resume)
		if out := <-ended; len(out.Buckets) != 1 || !out.Buckets[0].Already {
			w.t.Fatalf("%+v", out)
		}
	})
}

// One laptop is left, and nothing tells its records from any that the thief has signed since.
func TestARestoreTakesNoRecordOfARevokedDeviceOnOneHomesWord(t *testing.T) {
	inTown(t, 3, func(w *town) {
		stolen := w.device("owner")
		stolen.put("photos", contents{"a": "true", "b": "true"})
		w.Hosts[0].Start() // the epoch ends, and with it the certificates that would show the records to be true
		time.Sleep(2 * time.Minute)
		w.revoke(stolen)
		w.lose(original, 2)
		w.succeed()
		out, err := w.owner.Restore(w.t.Context(), rescue.RestoreRequest{Anyway: true})
		if err != nil || !out.Blocked || out.Plan.Buckets[0].Apart != 2 {
			w.t.Fatalf("the restore has come to %+v, %v", out, err)
		}
		w.owner.holds(w.owner.read(rescue.ReadRequest{}).Shown, contents{"a": "true", "b": "true"})
		out, err = w.owner.Restore(w.t.Context(), rescue.RestoreRequest{Anyway: true, WithDoubted: true})
		if err != nil || !out.Done {
			w.t.Fatalf("with the owner's word, the restore has come to %+v, %v", out, err)
		}
		w.owner.holds("photos", contents{"a": "true", "b": "true"})
	})
}
