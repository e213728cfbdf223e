package object_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/rescue"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/seal"
)

// Two laptops alone hear that the bucket is deleted, and a rescue gives them up. It takes an object, and they return.
func TestABucketThatARescueBroughtBackKeepsItsNewObjects(t *testing.T) {
	inAlbum(t, 5, func(a *album) {
		ctx := a.t.Context()
		gone := a.loseAfter(func() {
			want(a.t, a.owner.DeleteBucket(ctx, bucket), nil)
		})

		g, _ := a.gateway("owner")
		want(a.t, put(a.t, g, bucket, "key", nil), nil)
		for _, step := range []func(*indextest.Host){func(*indextest.Host) {}, (*indextest.Host).Wake, (*indextest.Host).Start} {
			for _, h := range gone {
				step(h)
			}
			time.Sleep(5 * time.Minute)
			g, _ := a.gateway("owner")
			want(a.t, g.StatBucket(ctx, bucket), nil)
			if keys := a.all(g, bucket); !slices.Equal(keys, []string{"key"}) {
				a.t.Fatalf("the bucket lists %q", keys)
			}
			if buckets, err := g.Buckets(ctx); !slices.ContainsFunc(buckets, func(b object.Bucket) bool { return b.Name == bucket }) {
				a.t.Fatalf("the buckets are %v, %v", buckets, err)
			}
		}
	})
}

// The guest's gateway lists from its own copy of the records, which has the deletion that the rescue undoes.
func TestAListingFromTheRecordsFollowsARescue(t *testing.T) {
	inAlbum(t, 5, func(a *album) {
		guest, _, name := a.share("friend", true)
		a.fill(guest, name, 300)
		a.right(guest, name)
		a.loseAfter(func() {
			want(a.t, guest.Delete(a.t.Context(), name, a.sorted()[0]), nil)
			if len(a.all(guest, name)) != 299 {
				a.t.Fatal("the deletion is not listed")
			}
		})
		time.Sleep(2 * time.Minute)
		a.right(guest, name)
	})
}

// loseAfter has two laptops of five alone hear of some writes, and a rescue give them up.
func (a *album) loseAfter(writes func()) (gone []*indextest.Host) {
	for _, h := range a.Hosts[:3] {
		time.Sleep(time.Minute)
		h.Kill()
	}
	writes()
	gone = a.Hosts[3:]
	for _, h := range gone {
		h.Sleep()
	}
	for _, h := range a.Hosts[:3] {
		h.Start()
	}
	time.Sleep(time.Minute)
	a.rescue()
	return gone
}

// rescue restarts every partition that is in use.
func (a *album) rescue() { a.rescueOf(a.Founds) }

func (a *album) rescueOf(wanted func(partition uint16) bool) {
	device := a.Gateway("owner")
	cases, err := rescue.Survey(a.t.Context(), device.Endpoint, a.Roster)
	want(a.t, err, nil)
	plan := rescue.NewPlan(slices.DeleteFunc(cases, func(c rescue.Case) bool { return !wanted(c.Next.Partition) }))
	for home := range 3 {
		plan.Sign(a.Roster.Current(), a.Member(fmt.Sprint("home ", home)))
	}
	want(a.t, plan.Apply(a.t.Context(), device.Endpoint, a.Roster), nil)
}

// Two laptops alone hear that a grant has ended, and have the writes under the key that this drew.
func TestGuestsGetTheKeyOfWritesThatReturnAfterARescue(t *testing.T) {
	inAlbum(t, 5, func(a *album) {
		ctx := a.t.Context()
		guest, _, shared := a.share("friend", true)
		a.share("reader", false)
		gone := a.loseAfter(func() {
			want(a.t, a.owner.Unshare(ctx, bucket, a.Member("reader").Key()), nil)
			a.put(a.owner, bucket, "hers")
			a.put(guest, shared, "his")
		})
		owner, _ := a.gateway("owner")
		_, err := owner.Grants(ctx, bucket)
		want(a.t, err, nil)
		for _, h := range gone {
			h.Wake()
		}
		time.Sleep(10 * time.Minute)
		a.lists(owner, bucket, "hers", "his")

		guest, _ = a.gateway("friend")
		for _, key := range []string{"hers", "his"} {
			_, err = guest.Stat(ctx, shared, key)
			want(a.t, err, object.ErrUnavailable)
		}
		_, err = owner.Share(ctx, bucket, a.Member("friend").Key(), true)
		want(a.t, err, nil)
		a.lists(guest, shared, "hers", "his")
	})
}

func TestAGuestsWriteUnderALostKeyIsNotTakenForADeletion(t *testing.T) {
	if knownbug.Open(t, "lost-key-404", `a month later: .*`+object.ErrNoKey.Error()) {
		return
	}
	inAgingAlbum(t, 5, time.Minute, func(a *album) {
		ctx := a.t.Context()
		guest, _, shared := a.share("friend", true)
		a.share("reader", false)
		gone := a.loseAfter(func() {
			want(a.t, a.owner.Unshare(ctx, bucket, a.Member("reader").Key()), nil)
			a.put(guest, shared, "his")
		})
		owner, _ := a.gateway("owner")
		_, err := owner.Grants(ctx, bucket)
		want(a.t, err, nil)
		a.wake(gone)
		guest, _ = a.gateway("friend")
		_, err = guest.Stat(ctx, shared, "his")
		want(a.t, err, object.ErrUnavailable)

		time.Sleep((seat.SalvageGenerations + 10) * time.Minute)
		a.lists(owner, bucket, "his")
		if _, err = guest.Stat(ctx, shared, "his"); errors.Is(err, object.ErrNoKey) {
			a.t.Fatalf("a month later: %v", err)
		}
	})
}

func TestAChangeOfMetadataAfterARescueYieldsOnlyToContentsThatReturn(t *testing.T) {
	for lost, wanted := range map[string]string{"PUT": "new", "DELETE": "later", "copy": "later"} {
		t.Run(lost, func(t *testing.T) {
			inAlbum(t, 5, func(a *album) {
				ctx := a.t.Context()
				putLabelled(a.t, a.owner, "old")
				gone := a.loseAfter(func() {
					switch lost {
					case "PUT":
						putLabelled(a.t, a.owner, "new")
					case "DELETE":
						want(a.t, a.owner.Delete(ctx, bucket, "k"), nil)
					default:
						want(a.t, label(a.owner, "earlier", false, func() {})(ctx), nil)
					}
				})
				g, _ := a.gateway("owner")
				want(a.t, label(g, "later", false, func() {})(ctx), nil)
				for _, h := range gone {
					h.Wake()
				}
				time.Sleep(10 * time.Minute)
				labelled(a.t, g, wanted)
			})
		})
	}
}

// The bucket is emptied, deleted and made again on the laptops that are given up, so the rescue brings its old life back.
func TestAChangeOfMetadataAfterARescueOutlastsALostDeletionOfItsBucket(t *testing.T) {
	for _, kind := range []string{"private", "shared"} {
		t.Run(kind, func(t *testing.T) {
			inAlbum(t, 5, func(a *album) {
				ctx := a.t.Context()
				putLabelled(a.t, a.owner, "old")
				if kind == "shared" {
					a.share("friend", false)
				}
				gone := a.loseAfter(func() {
					want(a.t, a.owner.Delete(ctx, bucket, "k"), nil)
					want(a.t, a.owner.DeleteBucket(ctx, bucket), nil)
					want(a.t, a.owner.CreateBucket(ctx, bucket), nil)
					want(a.t, put(a.t, a.owner, bucket, "lost", nil), nil)
				})
				g, _ := a.gateway("owner")
				want(a.t, label(g, "later", false, func() {})(ctx), nil)
				for _, h := range gone {
					h.Wake()
				}
				time.Sleep(10 * time.Minute)
				if keys := a.all(g, bucket); !slices.Equal(keys, []string{"k", "lost"}) {
					a.t.Fatalf("the object is gone, or the lost one is not back: %q", keys)
				}
				labelled(a.t, g, "later")
				if buckets, err := g.Buckets(ctx); len(buckets) != 1 {
					a.t.Fatalf("the buckets are %v, %v", buckets, err)
				}
				if grants, err := g.Grants(ctx, bucket); len(grants) > 0 || err != nil {
					a.t.Fatalf("the old life's grants are %v, %v", grants, err)
				}
				want(a.t, g.Delete(ctx, bucket, "lost"), nil)
				want(a.t, g.DeleteBucket(ctx, bucket), object.ErrNotEmpty)
			})
		})
	}
}

// The gateway that lists the bucket has a copy of its records from before the floor came back, and makes a snapshot from that.
func TestAChangeOfMetadataAfterARescueStaysInTheListingOfALargeBucket(t *testing.T) {
	skipIfShort(t)
	inAlbum(t, 5, func(a *album) {
		ctx := a.t.Context()
		putLabelled(a.t, a.owner, "old")
		want(a.t, a.owner.Configure(ctx, bucket, "cors", "x"), nil)
		gone := a.loseAfter(func() {
			want(a.t, a.owner.Delete(ctx, bucket, "k"), nil)
			want(a.t, a.owner.DeleteBucket(ctx, bucket), nil)
			want(a.t, a.owner.CreateBucket(ctx, bucket), nil)
		})
		a.owner, _ = a.gateway("owner")
		want(a.t, label(a.owner, "later", false, func() {})(ctx), nil)
		a.keys["k"] = true
		a.tap(func(call rpc.Call) bool { return call.Method != wire.Publish.Method })
		a.fill(a.owner, bucket, snapshot.MaxChanges+100)
		a.settle()
		a.wake(gone)
		a.settle()
		a.tap(nil)
		time.Sleep(10 * time.Minute)
		a.settle()
		a.cheap()
	})
}

// loseSeatsAfter has three seats of seven homes alone hear of some writes, in the present epoch, and a rescue give them up.
func (a *album) loseSeatsAfter(writes func()) (gone []*indextest.Host) {
	time.Sleep(time.Second)
	gone = a.Seats()[:3]
	a.tap(reaching(gone))
	writes()
	for _, h := range gone {
		h.Sleep()
	}
	a.tap(nil)
	a.rescue()
	return gone
}

// reaching lets new records reach only these hosts.
func reaching(hosts []*indextest.Host) func(rpc.Call) bool {
	return func(call rpc.Call) bool {
		listed := slices.ContainsFunc(hosts, func(h *indextest.Host) bool { return h.Key == call.To })
		return call.Method != wire.Survey.Method && (listed || call.Method != wire.Put.Method)
	}
}

func (a *album) wake(hosts []*indextest.Host) {
	for _, h := range hosts {
		h.Wake()
	}
	time.Sleep(10 * time.Minute)
}

// The lost write has the very next counter.
func TestAChangeOfMetadataAfterARescueYieldsToContentsOfTheSameEpoch(t *testing.T) {
	inAlbum(t, 7, func(a *album) {
		putLabelled(a.t, a.owner, "old")
		gone := a.loseSeatsAfter(func() { putLabelled(a.t, a.owner, "new") })
		g, _ := a.gateway("owner")
		want(a.t, label(g, "later", false, func() {})(a.t.Context()), nil)
		a.wake(gone)
		labelled(a.t, g, "new")
	})
}

// The lost laptops offer the deletion to seats that the change has not reached, and later to a second rescue.
func TestALostDeletionUndoesNoChangeOfMetadataOnASeatThatLacksIt(t *testing.T) {
	inAlbum(t, 9, func(a *album) {
		putLabelled(a.t, a.owner, "old")
		gone := a.loseSeatsAfter(func() { want(a.t, a.owner.Delete(a.t.Context(), bucket, "k"), nil) })
		g, _ := a.gateway("owner")
		labelled(a.t, g, "old")
		seats := a.Seats()
		a.tap(func(call rpc.Call) bool { return reaching(seats[2:])(call) && call.Method != wire.Freeze.Method })
		want(a.t, label(g, "later", false, func() {})(a.t.Context()), nil)
		news := wire.News{Partition: a.Bucket.Partition(), Epoch: a.Latest().Epoch}
		gone[0].Wake()
		time.Sleep(30 * time.Second)
		_, err := wire.Offer.Call(a.t.Context(), gone[0].Endpoint, rpc.Call{To: seats[0].Key}, news)
		want(a.t, err, nil)
		a.tap(nil)
		a.wake(gone)
		labelled(a.t, g, "later")

		for _, h := range a.Seats()[2:] {
			h.Sleep()
		}
		a.rescue()
		time.Sleep(10 * time.Minute)
		labelled(a.t, g, "later")
	})
}

// Its two holders sleep from before the change of metadata, which leaves the contents' version below the failed write's.
func TestAWriteThatFailedSinceARescueDoesNotReplaceAChangeOfMetadata(t *testing.T) {
	inAlbum(t, 11, func(a *album) {
		putLabelled(a.t, a.owner, "old")
		a.loseSeatsAfter(func() {})
		g, _ := a.gateway("owner")
		labelled(a.t, g, "old")
		holders := a.Seats()[:2]
		a.tap(reaching(holders))
		want(a.t, emptyPut(g, bucket, "k")(a.t.Context()), object.ErrUnavailable)
		for _, h := range holders {
			h.Sleep()
		}
		a.tap(nil)
		time.Sleep(time.Minute)
		want(a.t, label(g, "later", false, func() {})(a.t.Context()), nil)
		a.wake(holders)
		labelled(a.t, g, "later")
	})
}

// Two of the lost seats have the PUT. Had the third got it too, it would have been acknowledged, and would have to return.
func TestAWriteThatFailedBeforeARescueDoesNotReplaceAChangeOfMetadata(t *testing.T) {
	if knownbug.Open(t, "failed-write-after-copy", `has map\[\]`) {
		return
	}
	inAlbum(t, 7, func(a *album) {
		putLabelled(a.t, a.owner, "old")
		gone := a.loseSeatsAfter(func() {
			a.tap(reaching(a.Seats()[:2]))
			want(a.t, emptyPut(a.owner, bucket, "k")(a.t.Context()), object.ErrUnavailable)
		})
		g, _ := a.gateway("owner")
		want(a.t, label(g, "later", false, func() {})(a.t.Context()), nil)
		a.wake(gone)
		labelled(a.t, g, "later")
	})
}

// The catalog takes the lost removal of the old life's entry, while the bucket keeps that life's policy.
func TestABucketThatOutlivesItsDeletionIsListed(t *testing.T) {
	for _, then := range []string{"made again", "shared"} {
		t.Run(then, func(t *testing.T) {
			inAgingAlbum(t, 5, time.Minute, func(a *album) {
				ctx := a.t.Context()
				gone := a.loseAfter(func() {
					if want(a.t, a.owner.DeleteBucket(ctx, bucket), nil); then == "made again" {
						want(a.t, a.owner.CreateBucket(ctx, bucket), nil)
					}
				})
				g, m := a.gateway("owner")
				if then == "made again" { // the device stops before it has stored the entry anew
					m.onPut = func(r *index.Record) {
						if !r.Entry.Name.Guarded() {
							r.Entry.Stamp = index.Stamp{}
						}
					}
				}
				a.Gateway("friend")
				_, err := g.Share(ctx, bucket, a.Member("friend").Key(), false)
				want(a.t, err, nil)
				time.Sleep(time.Minute)
				a.wake(gone)
				time.Sleep(seat.SalvageGenerations * time.Minute) // until removed entries are no longer checked
				g, _ = a.gateway("owner")
				want(a.t, g.StatBucket(ctx, bucket), nil)
				if buckets, err := g.Buckets(ctx); len(buckets) != 1 {
					a.t.Fatalf("the buckets are %v, %v", buckets, err)
				}
			})
		})
	}
}

func TestABucketThatOnlyAGuestHasWrittenToSinceARescueIsListed(t *testing.T) {
	inAlbum(t, 5, func(a *album) {
		ctx := a.t.Context()
		_, _, shared := a.share("friend", true)
		gone := a.loseAfter(func() { want(a.t, a.owner.DeleteBucket(ctx, bucket), nil) })
		guest, _ := a.gateway("friend")
		a.put(guest, shared, "his")
		a.wake(gone)
		g, m := a.gateway("owner")
		stored := 0
		m.onPut = func(*index.Record) { stored++ }
		for range 2 {
			if buckets, err := g.Buckets(ctx); len(buckets) != 1 || stored != 1 {
				a.t.Fatalf("the buckets are %v, %v, and the entry has been stored %d times", buckets, err, stored)
			}
		}
		want(a.t, g.Delete(ctx, bucket, "his"), nil)
		want(a.t, g.DeleteBucket(ctx, bucket), nil)
		if buckets, err := g.Buckets(ctx); len(buckets) != 0 || err != nil {
			a.t.Fatalf("once it is deleted again, the buckets are %v, %v", buckets, err)
		}
	})
}

// The catalog's seats carry on, so it has had the removal all along.
func TestABucketThatOnlyAGuestHasWrittenToIsListedIfItAloneWasRescued(t *testing.T) {
	inAlbum(t, 5, func(a *album) {
		_, _, shared := a.share("friend", true)
		for _, h := range a.Hosts[:3] {
			time.Sleep(time.Minute)
			h.Kill()
		}
		want(a.t, a.owner.DeleteBucket(a.t.Context(), bucket), nil)
		each := func(hosts []*indextest.Host, do func(*indextest.Host)) {
			for _, h := range hosts {
				do(h)
			}
			time.Sleep(time.Minute)
		}
		each(a.Hosts[3:], (*indextest.Host).Sleep)
		each(a.Hosts[:3], (*indextest.Host).Start)
		owner := a.Member("owner")
		catalog := index.Bucket{Owner: owner.Key(), Salt: seal.NewMember(owner).Salt("")}
		a.rescueOf(func(p uint16) bool { return a.Founds(p) && p != catalog.Partition() })
		guest, _ := a.gateway("friend")
		a.put(guest, shared, "his")
		a.wake(a.Hosts[3:])
		g, _ := a.gateway("owner")
		if buckets, err := g.Buckets(a.t.Context()); len(buckets) != 1 {
			a.t.Fatalf("the buckets are %v, %v", buckets, err)
		}
	})
}

func TestABucketThatOnlyAGuestHasWrittenToIsListedLongAfterARescue(t *testing.T) {
	listedLongAfterARescue(t, 5*time.Minute)
}

func TestABucketThatOnlyAGuestHasWrittenToIsListedAfterItsOwnersAbsence(t *testing.T) {
	if knownbug.Open(t, "guest-write-unlisted", `the buckets are \[\]`) {
		return
	}
	listedLongAfterARescue(t, 0)
}

// listedLongAfterARescue has the owner's device run for so long, with no request, before the removal's tombstone expires.
func listedLongAfterARescue(t *testing.T, running time.Duration) {
	inAgingAlbum(t, 5, time.Minute, func(a *album) {
		_, _, shared := a.share("friend", true)
		gone := a.loseAfter(func() { want(a.t, a.owner.DeleteBucket(a.t.Context(), bucket), nil) })
		guest, _ := a.gateway("friend")
		a.put(guest, shared, "his")
		a.wake(gone)
		ctx, cancel := context.WithTimeout(a.t.Context(), running)
		defer cancel()
		idle := object.New(object.Config{Member: a.Member("owner"), Index: a.Gateway("owner"), UploadExpiry: 7 * time.Hour})
		want(a.t, idle.Run(ctx), nil)
		time.Sleep(seat.SalvageGenerations * time.Minute)
		g, _ := a.gateway("owner")
		if buckets, err := g.Buckets(a.t.Context()); len(buckets) != 1 {
			a.t.Fatalf("the buckets are %v, %v", buckets, err)
		}
	})
}

// The lost laptops' policy is the deletion, which stays undone. All that is written meanwhile stays too.
func TestAccessThatEndedBeforeALostDeletionEndsAgain(t *testing.T) {
	for _, unshares := range []bool{true, false} {
		t.Run(fmt.Sprint("unshared: ", unshares), func(t *testing.T) {
			inAlbum(t, 5, func(a *album) {
				ctx := a.t.Context()
				_, _, shared := a.share("friend", true)
				a.put(a.owner, bucket, "deleted")
				putLabelled(a.t, a.owner, "old")
				gone := a.loseAfter(func() {
					if unshares {
						want(a.t, a.owner.Unshare(ctx, bucket, a.Member("friend").Key()), nil)
					}
					want(a.t, a.owner.Delete(ctx, bucket, "deleted"), nil)
					want(a.t, a.owner.Delete(ctx, bucket, "k"), nil)
					want(a.t, a.owner.DeleteBucket(ctx, bucket), nil)
				})
				owner, m := a.gateway("owner")
				guest, _ := a.gateway("friend")
				var keys []seal.KeyID
				m.onPut = func(r *index.Record) { keys = append(keys, seal.IDOf(r.Entry.Summary)) }
				a.put(owner, bucket, "hers")
				a.put(guest, shared, "his")
				want(a.t, label(owner, "later", false, func() {})(ctx), nil)
				a.wake(gone)

				want(a.t, owner.CreateBucket(ctx, bucket), object.ErrBucketExists)
				a.put(owner, bucket, "secret")
				_, err := guest.Stat(ctx, shared, "secret")
				if want(a.t, err, object.ErrDenied); keys[len(keys)-1] == keys[0] {
					a.t.Fatal("the object is sealed under a key that the guest has")
				}
				for _, h := range a.Hosts {
					h.Start()
					time.Sleep(time.Minute)
				}
				owner, _ = a.gateway("owner")
				a.lists(owner, bucket, "hers", "his", "k", "secret")
				if grants, err := owner.Grants(ctx, bucket); len(grants) > 0 || err != nil {
					a.t.Fatalf("the grants are %v, %v", grants, err)
				}
				_, err = owner.Share(ctx, bucket, a.Member("friend").Key(), false)
				want(a.t, err, nil)
				a.lists(guest, shared, "hers", "his", "k", "secret")
			})
		})
	}
}

func TestALostDeletionBringsBackNoBucketThatTheRescueLacked(t *testing.T) {
	inAlbum(t, 5, func(a *album) {
		ctx := a.t.Context()
		want(a.t, a.owner.DeleteBucket(ctx, bucket), nil)
		a.wake(a.loseAfter(func() {
			want(a.t, a.owner.CreateBucket(ctx, bucket), nil)
			a.share("friend", true)
			want(a.t, a.owner.DeleteBucket(ctx, bucket), nil)
		}))
		owner, _ := a.gateway("owner")
		want(a.t, owner.StatBucket(ctx, bucket), object.ErrNoBucket)
	})
}

// silentBucket gets no answer about one bucket.
type silentBucket struct {
	index.Index
	bucket index.Bucket
}

func (s silentBucket) Get(ctx context.Context, b index.Bucket, name index.Name) (index.Lookup, error) {
	if b == s.bucket {
		return index.Lookup{}, index.ErrNoQuorum
	}
	return s.Index.Get(ctx, b, name)
}

func TestListBucketsNeedsNoDeletedBucketOfARescuedPartition(t *testing.T) {
	inAlbum(t, 5, func(a *album) {
		a.wake(a.loseAfter(func() {}))
		owner, _ := a.gateway("owner")
		want(a.t, owner.DeleteBucket(a.t.Context(), bucket), nil)
		g := object.New(object.Config{Member: a.Member("owner"), Index: silentBucket{a.Gateway("owner"), a.Bucket}})
		if buckets, err := g.Buckets(a.t.Context()); len(buckets) != 0 || err != nil {
			a.t.Fatalf("the buckets are %v, %v", buckets, err)
		}
	})
}

func TestAnUploadGoesOnAfterARescue(t *testing.T) { uploadGoesOn(t, func(*album) {}) }

func TestAnUploadThatGoesOnAfterARescueOutlastsALostDeletionOfItsBucket(t *testing.T) {
	if knownbug.Open(t, "rescue-ends-upload", `got error the upload does not exist`) {
		return
	}
	uploadGoesOn(t, func(a *album) { want(a.t, a.owner.DeleteBucket(a.t.Context(), bucket), nil) })
}

// uploadGoesOn begins an upload before the writes that a rescue loses, and completes it once those have returned.
func uploadGoesOn(t *testing.T, lost func(*album)) {
	inAlbum(t, 5, func(a *album) {
		u := startUpload(a.t, a.owner)
		gone := a.loseAfter(func() { lost(a) })
		g, _ := a.gateway("owner")
		part, err := g.PutPart(a.t.Context(), bucket, "k", u.id, 1, body(nil))
		want(a.t, err, nil)
		u.parts = append(u.parts, part)
		a.wake(gone)
		want(a.t, u.complete(g, 0), nil)
	})
}
