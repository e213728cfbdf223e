package rescue_test

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/rescue"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/seal"
)

// erase takes all that the laptops have of some buckets' partitions off their disks, and restarts them.
func (w *town) erase(hosts []*indextest.Host, buckets ...index.Bucket) {
	for _, h := range hosts {
		h.Kill()
		disk, err := store.Open(store.Config{Dir: h.Dir, Boot: 1})
		want(w.t, err, nil)
		for _, b := range buckets {
			for _, number := range disk.Stocked() {
				for number%record.Partitions == b.Partition() && disk.Status(number).Sum.Count > 0 {
					want(w.t, disk.Update(number, func(tx *store.Tx) error { tx.DropSome(); return nil }), nil)
				}
			}
		}
		want(w.t, disk.Close(), nil)
	}
	each(hosts, (*indextest.Host).Start)
	time.Sleep(time.Minute)
}

// loseWith loses three laptops of five, and with them every record of some buckets.
func (w *town) loseWith(buckets ...index.Bucket) (lost []*indextest.Host) {
	time.Sleep(time.Minute)
	each(w.Hosts, (*indextest.Host).Kill)
	w.erase(w.Hosts[:2], buckets...)
	w.Grow(3)
	time.Sleep(time.Minute)
	return w.Hosts[2:5]
}

// forgetName writes a bucket's policy again as release 0.4 did, without its name.
func (w *town) forgetName(name string) {
	ctx, client, bucket := w.t.Context(), w.owner.client, bucketOf("owner", name)
	reserved, err := client.Reserve(ctx, bucket, index.PolicyName)
	want(w.t, err, nil)
	policy := index.Record{Entry: index.Entry{Stamp: reserved.Stamp}, Detail: codec.Marshal(map[int]int{1: 1})}
	_, err = client.Put(ctx, bucket, policy, reserved.Generation)
	want(w.t, err, nil)
}

func TestAListOfWhichNothingIsLeftIsMadeFromThePolicies(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx := w.t.Context()
		w.owner.put("photos", contents{"a": "1"})
		for _, name := range []string{"papers", "copy"} {
			want(w.t, w.owner.CreateBucket(ctx, name), nil)
		}
		want(w.t, w.owner.DeleteBucket(ctx, "copy"), nil)
		w.loseWith(bucketOf("owner", ""))
		w.succeed()
		d := w.device("owner")
		d.restore()
		d.lists("papers", "photos")
		d.holds("photos", contents{"a": "1"})
	})
}

// The successor has only the list's partition. The buckets stay where they are, with their guests.
func TestOnlyTheListIsMadeAgain(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx, guest := w.t.Context(), w.device("friend")
		want(w.t, w.owner.DeleteBucket(ctx, "photos"), nil)
		want(w.t, w.owner.CreateBucket(ctx, "photos"), nil)
		shared := w.share("photos", guest)
		guest.put(shared, contents{"his": "1"})
		lists := []index.Bucket{bucketOf("owner", ""), bucketOf("friend", "")}
		w.erase(w.Hosts, lists[0])
		s := w.succeedAnyway(lists[0].Partition(), lists[1].Partition())
		w.Roster.Leave(guest.client.Key, s.ID)
		_, err := guest.Buckets(ctx)
		want(w.t, err, object.ErrUnavailable)

		for _, d := range []*device{w.owner, guest} {
			if out := d.restore(); !out.Plan.NewList || len(out.Buckets) > 0 {
				w.t.Fatalf("%+v", out)
			}
		}
		w.owner.lists("photos")
		guest = w.device("friend")
		guest.lists(shared)
		guest.holds(shared, contents{"his": "1"})
		want(w.t, guest.Delete(ctx, shared, "his"), nil)
		want(w.t, w.owner.DeleteBucket(ctx, "photos"), nil)
		w.owner.lists()
	})
}

// The list serves, and has never had the bucket's entry in its new life.
func TestABucketIsRestoredBesideAListThatServes(t *testing.T) {
	inTown(t, 5, func(w *town) {
		want(w.t, w.owner.CreateBucket(w.t.Context(), "papers"), nil)
		w.owner.put("photos", contents{"a": "1"})
		s := w.succeedAnyway(w.Bucket.Partition())
		w.Roster.Leave(w.owner.client.Key, s.ID)
		_, err := w.owner.Buckets(w.t.Context())
		want(w.t, err, object.ErrUnavailable)
		w.owner.holds("papers", contents{})
		if out := w.owner.restore(); out.Plan.NewList || len(out.Buckets) != 1 {
			w.t.Fatalf("%+v", out)
		}
		w.owner.lists("papers", "photos")
		w.owner.holds("photos", contents{"a": "1"})
	})
}

func TestAPartitionThatMayHideABucketHoldsUpANewList(t *testing.T) {
	inTown(t, 5, func(w *town) {
		list := bucketOf("owner", "")
		w.loseAfter(func() { want(w.t, w.owner.CreateBucket(w.t.Context(), "papers"), nil) })
		w.succeed(list.Partition(), w.Bucket.Partition())
		out, err := w.owner.Restore(w.t.Context(), rescue.RestoreRequest{})
		if err != nil || !out.Blocked || out.Plan.Unheard == 0 || len(w.Roster.Current().Left(list.Owner)) > 0 {
			w.t.Fatalf("%+v, %v", out, err)
		}
	})
}

func TestABucketWhoseNameIsLostHoldsUpTheRestoreUntilTheOwnerSaysIt(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"a": "1"})
		w.forgetName("photos")
		w.Dismiss(w.loseWith(bucketOf("owner", ""))...)
		w.succeed()
		found := w.owner.read(rescue.ReadRequest{})
		w.owner.holds(found.Shown, contents{"a": "1"})
		out, err := w.owner.Restore(w.t.Context(), rescue.RestoreRequest{Names: []string{"a wrong guess"}})
		if err != nil || !out.Blocked || !slices.Equal(out.Plan.Unnamed, []string{found.Shown}) {
			w.t.Fatalf("%+v, %v", out, err)
		}
		out, err = w.owner.Restore(w.t.Context(), rescue.RestoreRequest{Names: []string{"photos", "papers"}})
		if err != nil || !out.Done {
			w.t.Fatalf("%+v, %v", out, err)
		}
		w.owner.lists("photos")
		w.owner.holds("photos", contents{"a": "1"})
	})
}

// Any look at the laptops leaves each bucket's policy in a file of the device's.
func TestABucketOfWhichOnlyThePolicyWasFoundNeverLooksEmpty(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"a": "1"})
		want(w.t, w.owner.CreateBucket(w.t.Context(), "papers"), nil)
		w.owner.read(rescue.ReadRequest{Bucket: "papers"})
		lost := w.loseWith(w.Bucket)
		w.succeed()
		offersNothing := func() {
			if found, err := w.owner.Read(w.t.Context(), rescue.ReadRequest{Bucket: "photos"}); err != nil || len(found.Buckets) > 0 {
				w.t.Errorf("a read offers %+v, %v", found.Buckets, err)
			}
		}
		offersNothing()
		if done, err := w.owner.RestoreAs(w.t.Context(), rescue.AsRequest{Bucket: "photos", As: "copy", Apply: true}); err == nil {
			w.t.Errorf("a copy is made: %+v", done)
		}
		w.owner.restore()
		_, err := w.owner.List(w.t.Context(), "photos", object.Query{Max: 1})
		want(w.t, err, object.ErrUnavailable)
		offersNothing()
		w.owner.holds("papers", contents{})
		w.comeBack(lost)
		w.owner.restore()
		w.owner.holds("photos", contents{"a": "1"})
	})
}

func TestAListedBucketOfWhichNothingIsFoundNeverLooksEmpty(t *testing.T) {
	for _, ending := range []string{"it is deleted", "its laptops return"} {
		t.Run(ending, func(t *testing.T) {
			inTown(t, 5, func(w *town) {
				ctx := w.t.Context()
				w.owner.put("photos", contents{"a": "1"})
				lost := w.loseWith(w.Bucket)
				w.succeed()
				if out := w.owner.restore(); !out.Plan.Buckets[0].Lost || out.Buckets[0].Open {
					w.t.Fatalf("%+v", out)
				}
				d := w.device("owner")
				d.lists("photos")
				_, err := d.List(ctx, "photos", object.Query{Max: 1})
				want(w.t, err, object.ErrUnavailable)
				_, err = d.Stat(ctx, "photos", "a")
				want(w.t, err, object.ErrUnavailable)
				want(w.t, d.tryPut("photos", "b", "2"), object.ErrUnavailable)
				if now := d.situation(); !slices.Equal(now.Lost, []string{"photos"}) {
					w.t.Fatalf("the owner is told %+v", now)
				}
				stored := contents{"a": "1"}
				if ending == "it is deleted" {
					want(w.t, d.DeleteBucket(ctx, "photos"), nil)
					d.lists()
					want(w.t, d.CreateBucket(ctx, "photos"), nil)
					stored = contents{}
				}
				w.comeBack(lost)
				w.owner.restore()
				d.holds("photos", stored)
			})
		})
	}
}

// Only the lost laptops had the entry of a bucket, or its deletion, while the others have its objects.
func TestEveryBucketThatARestoreMakesIsListed(t *testing.T) {
	inTown(t, 5, func(w *town) {
		ctx, guest := w.t.Context(), w.device("friend")
		guest.put(w.share("photos", guest), contents{"his": "1"})
		lost := w.loseAfter(func() {
			want(w.t, w.owner.Delete(ctx, "photos", "his"), nil)
			want(w.t, w.owner.DeleteBucket(ctx, "photos"), nil)
		})
		w.erase(w.Hosts[:3], bucketOf("owner", ""))
		w.succeed()
		w.owner.restore()
		w.comeBack(lost)
		d := w.device("owner")
		d.lists("photos")
		d.holds("photos", contents{"his": "1"})
	})
}

// The list outlasts the loss, and knows better than the old copy of the bucket.
func TestAnOldCopyBringsBackNoBucketThatTheListHasSeenDeleted(t *testing.T) {
	for _, then := range []string{"left deleted", "made again"} {
		t.Run(then, func(t *testing.T) {
			inTown(t, 5, func(w *town) {
				ctx := w.t.Context()
				w.owner.put("photos", contents{"a": "first life"})
				lost := w.loseAfter(func() {
					want(w.t, w.owner.Delete(ctx, "photos", "a"), nil)
					want(w.t, w.owner.DeleteBucket(ctx, "photos"), nil)
					if then == "made again" {
						want(w.t, w.owner.CreateBucket(ctx, "photos"), nil)
					}
				})
				each(w.Hosts, (*indextest.Host).Kill)
				w.erase(lost, w.Bucket)
				each(w.Hosts[:3], (*indextest.Host).Start)
				time.Sleep(time.Minute)
				w.Roster.Leave(w.owner.client.Key, w.succeedAnyway(w.Bucket.Partition()).ID)
				w.owner.restore()
				_, err := w.owner.Stat(ctx, "photos", "a")
				if then == "made again" {
					want(w.t, err, object.ErrUnavailable)
				} else {
					want(w.t, err, object.ErrNoBucket)
				}
			})
		})
	}
}

func TestAMemberWithNothingRestoresToGetAList(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.lose(original, 3)
		w.succeed()
		newcomer := w.device("friend")
		if now := newcomer.situation(); !now.Restorable {
			w.t.Fatalf("the newcomer is told %+v", now)
		}
		newcomer.restore()
		newcomer.lists()
	})
}

// A stolen device writes a policy which says that the bucket awaits a restore.
func TestAThiefCannotShutABucketForGood(t *testing.T) {
	shut := func(w *town, name string, in roster.Successor) {
		ctx, client := w.t.Context(), w.owner.client.For(in.ID)
		id := bucket.BucketIn(seal.NewMember(w.owner.client.Member), name, in.ID)
		reserved, err := client.Reserve(ctx, id, index.PolicyName)
		want(w.t, err, nil)
		policy := index.Record{Entry: index.Entry{Stamp: reserved.Stamp}, Detail: codec.Marshal(map[int]int{1: 1, 13: 1})}
		_, err = client.Put(ctx, id, policy, reserved.Generation)
		want(w.t, err, nil)
	}
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"a": "old"})
		shut(w, "photos", original)
		w.device("owner").holds("photos", contents{"a": "old"})

		w.lose(original, 3)
		s := w.succeed()
		w.owner.restore()
		want(w.t, w.owner.CreateBucket(w.t.Context(), "papers"), nil)
		for _, name := range []string{"photos", "papers"} {
			w.owner.put(name, contents{"a": "new"})
			shut(w, name, s)
			want(w.t, w.owner.StatBucket(w.t.Context(), name), object.ErrUnavailable)
			w.owner.restore()
			w.owner.holds(name, contents{"a": "new"})
		}
	})
}
