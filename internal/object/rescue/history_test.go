package rescue_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/object/rescue"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/rpc"
)

// sizes lists the sizes of a key's versions in its history, the oldest first. A deletion has -1.
func (d *device) sizes(name, key string) (sizes []int64) {
	d.t.Helper()
	history, err := undo.Read(d.t.Context(), d.Objects, undo.Scope{Bucket: name, Key: key})
	want(d.t, err, nil)
	for _, write := range slices.Backward(history.Writes) {
		if write.Kind == undo.Undone || write.Author.AccessKey != bucket.ByRestore {
			d.t.Errorf("a restore's write to %s is shown as %+v", key, write)
		}
		if write.Deletes {
			write.Size = -1
		}
		sizes = append(sizes, write.Size)
	}
	return sizes
}

func TestEarlierVersionsAreTheRestoredBucketsHistory(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx := w.t.Context()
		w.owner.put("photos", contents{"a": "1", "deleted": "1", "remade": "1", "collected": "1"})
		w.leaveOnly(w.owner.stat("photos", "collected"))
		w.owner.put("photos", contents{"a": "22", "collected": "22"})
		for _, key := range []string{"deleted", "remade", "never written"} {
			want(w.t, w.owner.Delete(ctx, "photos", key), nil)
		}
		w.owner.put("photos", contents{"a": "333", "remade": "22"})
		w.lose(original, 3)
		w.succeed()
		d := w.device("owner")
		d.restore()
		d.holds("photos", contents{"a": "333", "remade": "22", "collected": "22"})
		for key, wanted := range map[string][]int64{
			"a": {1, 2, 3}, "deleted": {1, -1}, "remade": {1, -1, 2}, "collected": {2},
		} {
			if got := d.sizes("photos", key); !slices.Equal(got, wanted) {
				w.t.Errorf("%s has had the sizes %v; want %v", key, got, wanted)
			}
		}
	})
}

func TestWhatWasOverwrittenBeforeALossCanBeReadAndRaisesNoAlarm(t *testing.T) {
	inTown(t, 5, func(w *town) {
		first, second := contents{}, contents{}
		for i := range 30 {
			first[fmt.Sprint(i)], second[fmt.Sprint(i)] = fmt.Sprint("first ", i), "second"
		}
		w.owner.put("photos", first)
		w.owner.put("photos", second)
		w.lose(original, 3)
		d := w.device("owner")
		older := d.all(d.read(rescue.ReadRequest{}).Others)
		if !slices.Equal(slices.Sorted(maps.Values(older)), slices.Sorted(maps.Values(first))) {
			w.t.Fatalf("the older versions are %q", older)
		}
		w.succeed()
		d.restore()
		if changes, err := undo.Watch(w.t.Context(), d.Objects); len(changes) > 0 || err != nil {
			w.t.Fatalf("the restore counts as %+v, %v", changes, err)
		}
	})
}

// The owner is away until the laptops that were left have been replaced, so only what they filed is found.
func TestARestoreFromFiledRecordsAlone(t *testing.T) {
	inTown(t, 5, func(w *town) {
		stolen := w.device("owner")
		w.owner.put("photos", contents{"a": "old", "gone": "deleted"})
		w.owner.put("photos", contents{"a": "new"})
		want(w.t, w.owner.Delete(w.t.Context(), "photos", "gone"), nil)
		first := slices.Clone(w.Hosts)
		w.Dismiss(w.lose(original, 3)...)
		w.succeed()
		time.Sleep(10 * time.Minute)
		left := slices.DeleteFunc(first, func(h *indextest.Host) bool { return h.Server == nil })
		leaveOut(left...)
		w.Dismiss(left...)
		w.revoke(stolen)

		w.owner.restore()
		w.owner.lists("photos")
		w.owner.holds("photos", contents{"a": "new"})
	})
}

// Only a laptop that has not heard of the restore has the block, and it might free that at any moment.
func TestARestoreBelievesNoHolderThatHasNotHeardOfIt(t *testing.T) {
	inTown(t, 3, func(w *town) {
		w.owner.put("photos", contents{"a": "1"})
		behind := w.Hosts[0]
		w.leaveOnly(w.owner.stat("photos", "a"), behind)
		w.Roster.Leave(w.owner.client.Key, w.succeedAnyway(used()...).ID)
		w.tap(func(call rpc.Call) bool { return call.Method.Name != "successor.knows" || call.To != behind.Key })
		out, err := w.owner.Restore(w.t.Context(), rescue.RestoreRequest{})
		if err != nil || out.Done || !slices.Equal(out.Buckets[0].Awaited, indextest.Keys(w.Hosts[:1])) {
			w.t.Fatalf("%+v, %v", out, err)
		}
		w.tap(nil)
		w.owner.restore()
		w.owner.holds("photos", contents{"a": "1"})
	})
}

// A write reaches one seat, which then goes off. The others go on without it, and it returns.
func TestTheOwnerIsToldOfAWriteThatALaptopHasSetAside(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"a": "old"})
		time.Sleep(time.Minute)
		only := w.Hosts[0]
		toOneSeat := func(call rpc.Call) bool { return call.Method != wire.Put.Method || call.To == only.Key }
		// A routine comparison would otherwise bring the write to a second seat, and it would rightly take effect.
		w.tap(func(call rpc.Call) bool { return toOneSeat(call) && call.Method != wire.Survey.Method })
		ended := make(chan error)
		go func() { ended <- w.owner.tryPut("photos", "a", "failed") }()
		time.Sleep(500 * time.Millisecond)
		only.Kill()
		w.tap(toOneSeat)
		if err := <-ended; err == nil {
			w.t.Fatal("the write has not failed")
		}
		w.tap(nil)
		time.Sleep(time.Minute)
		w.comeBack(w.Hosts[:1])
		w.owner.holds("photos", contents{"a": "old"})
		w.owner.lacks("photos", rescue.CopyBack, "a")
		w.owner.holds("photos", contents{"a": "failed"})
	})
}
