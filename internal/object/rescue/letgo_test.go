package rescue_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/rescue"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
)

func TestAGuestIsRefusedOnceTheOwnerHasLetGo(t *testing.T) {
	inTown(t, 5, func(w *town) {
		guest := w.device("friend")
		shared := w.share("photos", guest)
		s := w.succeedAnyway(w.Bucket.Partition())
		w.Roster.Leave(w.owner.client.Key, s.ID)
		w.owner.restore()
		guest.put(shared, contents{"before": "1"})
		time.Sleep(time.Minute) // each seat has swept in this generation

		w.Roster.LetGo(w.owner.client.Member.Key(), s.ID)
		want(w.t, guest.tryPut(shared, "after", "the seats would drop it"), object.ErrDenied)
		_, err := guest.get(shared, "before")
		want(w.t, err, object.ErrDenied)
		w.owner.put("photos", contents{"a": "1"})
		w.owner.lists("photos")
		want(w.t, guest.DeleteBucket(w.t.Context(), shared), nil)
		guest.lists()
	})
}

func TestAGuestWhoLetsGoNamesEvenTheSharesThatTheyHaveDropped(t *testing.T) {
	inTown(t, 5, func(w *town) {
		guest := w.device("friend")
		shared := w.share("photos", guest)
		guest.put(shared, contents{"his": "1"})
		w.lose(original, 3)
		w.succeed()
		guest.restore()
		want(w.t, guest.DeleteBucket(w.t.Context(), shared), nil)
		visit := roster.Visit{Owner: w.Bucket.Owner, Partition: w.Bucket.Partition()}
		if now := guest.situation(); !slices.Equal(now.Visits, []roster.Visit{visit}) {
			w.t.Fatalf("the guest is told %+v", now)
		}
	})
}

// A lost laptop is on just long enough to file its records, and the owner's device does not meet it.
func TestWhatALaptopHasFiledSinceTheRestoreIsLacking(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"a": "1"})
		lost := w.loseAfter(func() { w.owner.put("photos", contents{"late": "2"}) })
		w.succeed()
		time.Sleep(10 * time.Minute)
		w.owner.restore()
		if now := w.owner.situation(); len(now.Lacking)+len(now.Unchecked) > 0 {
			w.t.Fatalf("at first the owner is told %+v", now)
		}
		// Only the calls about successors get through, so no copy of the stuck partition changes.
		w.tap(func(call rpc.Call) bool { return call.Method.ID >= 174 && call.Method.ID <= 185 })
		w.comeBack(lost[:1])
		each(lost[:1], (*indextest.Host).Kill)
		w.tap(nil)
		w.owner.lacks("photos", rescue.CopyBack, "late")
		w.owner.holds("photos", contents{"a": "1", "late": "2"})
	})
}

func TestACopyThatWasNotReadToTheEndIsComparedAgain(t *testing.T) {
	inTown(t, 5, func(w *town) {
		lost := w.loseAfter(func() { w.owner.put("photos", contents{"late": "2"}) })
		w.succeed()
		w.owner.restore()
		w.comeBack(lost)
		w.tap(func(call rpc.Call) bool { return call.Method.Name != "found.list" })
		if now := w.owner.situation(); !slices.Equal(slices.Concat(now.Unchecked, now.Lacking), []string{"photos"}) {
			w.t.Fatalf("while no copy can be read, the owner is told %+v", now)
		}
		w.tap(nil)
		w.owner.lacks("photos", rescue.CopyBack, "late")
	})
}

func TestABucketWhoseNameIsLostIsLackingAfterTheRestore(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"a": "1"})
		w.forgetName("photos")
		w.Dismiss(w.loseWith(bucketOf("owner", ""))...)
		w.succeed()
		tag := strings.TrimPrefix(w.owner.read(rescue.ReadRequest{}).Shown, "unnamed-found-")
		w.owner.restore()
		if now := w.owner.situation(); !slices.Equal(now.Lacking, []string{"unnamed-" + tag}) {
			w.t.Fatalf("the owner is told %+v", now)
		}
		lacks, err := w.owner.Lacking(w.t.Context(), rescue.LackRequest{Bucket: "photos", Treatment: rescue.CopyBack})
		if err != nil || len(lacks) != 1 || lacks[0].Copied != 1 {
			w.t.Fatalf("%+v, %v", lacks, err)
		}
		w.owner.holds("photos", contents{"a": "1"})
		if now := w.owner.situation(); len(now.Lacking)+len(now.Unchecked) > 0 {
			w.t.Fatalf("afterwards the owner is told %+v", now)
		}
	})
}

// The device has burnt with the laptops, and is revoked. One home alone shows its last write.
func TestARestoreThatWouldSetVersionsApartWaitsForTheOwner(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx, burnt := w.t.Context(), w.device("owner")
		burnt.put("photos", contents{"a": "1"})
		leaveOut(w.Hosts[:2]...)
		burnt.put("photos", contents{"b": "2"})
		time.Sleep(time.Minute)
		each(w.Hosts, (*indextest.Host).Kill)
		w.revoke(burnt)
		w.Hosts[4].Start()
		w.owner.read(rescue.ReadRequest{})
		w.Hosts[4].Kill()
		w.Dismiss(w.Hosts[2:]...)
		each(w.Hosts[:2], (*indextest.Host).Start)
		time.Sleep(time.Minute)
		w.succeed()
		out, err := w.owner.Restore(ctx, rescue.RestoreRequest{})
		if err != nil || !out.Blocked || out.Plan.Buckets[0].Apart != 1 {
			w.t.Fatalf("%+v, %v", out, err)
		}
		if out, err := w.owner.Restore(ctx, rescue.RestoreRequest{WithDoubted: true}); err != nil || !out.Done {
			w.t.Fatalf("%+v, %v", out, err)
		}
		w.owner.holds("photos", contents{"a": "1", "b": "2"})
	})
}

// The device that wrote it has been revoked, and only one of the lost laptops returns.
func TestWhatIsSetApartIsLackingButIsCopiedOnlyOnRequest(t *testing.T) {
	inTown(t, 5, func(w *town) {
		burnt := w.device("owner")
		burnt.put("photos", contents{"a": "1"})
		lost := w.loseAfter(func() { burnt.put("photos", contents{"late": "2"}) })
		w.revoke(burnt)
		w.Dismiss(lost...)
		w.succeed()
		w.owner.restore()
		w.tap(func(call rpc.Call) bool { // no other laptop copies from it
			return call.To != lost[0].Key || strings.HasPrefix(call.Method.Name, "found.")
		})
		w.comeBack(lost[:1])
		for _, withDoubted := range []bool{false, true} {
			if now := w.owner.situation(); !slices.Equal(now.Lacking, []string{"photos"}) {
				w.t.Fatalf("the owner is told %+v", now)
			}
			w.owner.holds("photos", contents{"a": "1"})
			_, err := w.owner.Lacking(w.t.Context(), rescue.LackRequest{Treatment: rescue.CopyBack, WithDoubted: withDoubted})
			want(w.t, err, nil)
		}
		w.owner.holds("photos", contents{"a": "1", "late": "2"})
		if now := w.owner.situation(); len(now.Lacking) > 0 {
			w.t.Fatalf("afterwards the owner is told %+v", now)
		}
	})
}

// The old record is on a laptop that was off, or the device still has it from an earlier `rescue read`.
func TestARestoreBringsBackNothingThatWasDeletedLongAgo(t *testing.T) {
	const generation = time.Minute
	for title, c := range map[string]struct {
		onLaptop    bool
		lost, apart int
	}{
		"on the device":                  {false, 3, 0},
		"on a laptop, one other is left": {true, 3, 1},
	} {
		t.Run(title, func(t *testing.T) {
			inAgingTown(t, 5, generation, func(w *town) {
				w.owner.put("photos", contents{"deleted": "", "kept": ""})
				if c.onLaptop {
					leaveOut(w.Hosts[0])
				} else {
					w.owner.read(rescue.ReadRequest{})
				}
				w.owner.put("photos", contents{"later": ""})
				want(w.t, w.owner.Delete(w.t.Context(), "photos", "deleted"), nil)
				time.Sleep(40 * generation)
				w.lose(original, c.lost)
				if c.onLaptop {
					w.comeBack(w.Hosts[:1])
				}
				w.succeed()
				if others := w.owner.all(w.owner.read(rescue.ReadRequest{}).Others); len(others) != 1 {
					w.t.Errorf("the old record is not shown: %v", others)
				}
				if found := w.owner.restore().Plan.Buckets[0]; found.Apart != int64(c.apart) {
					w.t.Errorf("found %+v", found.Tally)
				}
				w.owner.holds("photos", contents{"kept": "", "later": ""})
			})
		})
	}
}
