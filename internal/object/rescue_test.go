package object_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/rescue"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/object"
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
func (a *album) rescue() {
	device := a.Gateway("owner")
	cases, err := rescue.Survey(a.t.Context(), device.Endpoint, a.Roster)
	want(a.t, err, nil)
	plan := rescue.NewPlan(slices.DeleteFunc(cases, func(c rescue.Case) bool { return !a.Founds(c.Next.Partition) }))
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
			if kind == "shared" && knownbug.Open(t, "rescue-remade-bucket", "the object is gone") {
				return
			}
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
			})
		})
	}
}
