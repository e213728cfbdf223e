package object_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/seal"
)

// Each request is the device's first since the rescue.
func TestARunningDeviceForgetsABucketThatARescueLost(t *testing.T) {
	for name, request := range map[string]func(*album) error{
		"PUT": func(a *album) error { return emptyPut(a.owner, bucket, "k")(a.t.Context()) },
		"GET": func(a *album) error {
			_, err := a.owner.Stat(a.t.Context(), bucket, "k")
			return err
		},
		"LIST": func(a *album) error {
			_, err := a.owner.List(a.t.Context(), bucket, object.Query{Max: 1})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			inAlbum(t, 5, func(a *album) {
				want(a.t, a.owner.DeleteBucket(a.t.Context(), bucket), nil)
				gone := a.loseAfter(func() { want(a.t, a.owner.CreateBucket(a.t.Context(), bucket), nil) })
				want(a.t, request(a), object.ErrNoBucket)
				a.wake(gone)
				a.put(a.owner, bucket, "k")
			})
		})
	}
}

// Two laptops alone hear that a grant has ended. Both writers have used the key that this drew, and keep running.
func TestRunningDevicesSealUnderNoKeyThatARescueLost(t *testing.T) {
	inAlbum(t, 5, func(a *album) {
		ctx := a.t.Context()
		writer, _, shared := a.share("writer", true)
		a.share("reader", false)
		former, _, _ := a.share("friend", false)
		gone := a.loseAfter(func() {
			want(a.t, a.owner.Unshare(ctx, bucket, a.Member("friend").Key()), nil)
			a.lists(writer, shared)
		})
		a.put(writer, shared, "his")
		a.put(a.owner, bucket, "hers")
		reader, _ := a.gateway("reader")
		a.lists(reader, shared, "hers", "his")

		a.wake(gone)
		a.put(writer, shared, "later")
		a.lists(reader, shared, "hers", "his", "later")
		_, err := former.Stat(ctx, shared, "later")
		want(a.t, err, object.ErrDenied)
	})
}

// loseCatalogAfter is loseSeatsAfter for the seats of a member's catalog. The bucket's own carry on.
func (a *album) loseCatalogAfter(member string, writes func()) (gone []*indextest.Host) {
	album, secret := a.Bucket, a.Member(member)
	a.Bucket = index.Bucket{Owner: secret.Key(), Salt: seal.NewMember(secret).Salt("")}
	gone = a.loseSeatsAfter(writes)
	if a.Bucket = album; a.Roster.Current().LastRescue(album.Partition()) > 0 {
		a.t.Fatal("the bucket's partition was rescued too")
	}
	time.Sleep(2 * time.Minute)
	return gone
}

func TestARunningDeviceForgetsASharedBucketWhoseAcceptanceARescueLost(t *testing.T) {
	inAlbum(t, 15, func(a *album) {
		ctx := a.t.Context()
		guest, _ := a.gateway("friend")
		offer, err := a.owner.Share(ctx, bucket, a.Member("friend").Key(), true)
		want(a.t, err, nil)
		var shared string
		gone := a.loseCatalogAfter("friend", func() {
			shared, err = guest.Accept(ctx, offer)
			want(a.t, err, nil)
		})
		if buckets, err := guest.Buckets(ctx); len(buckets) != 0 || err != nil {
			a.t.Fatalf("the buckets are %v, %v", buckets, err)
		}
		want(a.t, emptyPut(guest, shared, "k")(ctx), object.ErrNoBucket)
		a.wake(gone)
		a.put(guest, shared, "k")
	})
}

func TestABucketWhoseEntryARescueLostIsListedOnceItTakesAWrite(t *testing.T) {
	listedWithoutItsEntry(t, func(a *album) { a.put(a.owner, bucket, "later") })
}

func TestABucketWhoseEntryARescueLostIsListed(t *testing.T) {
	if knownbug.Open(t, "rescue-unlists-bucket", `the buckets are \[\]`) {
		return
	}
	listedWithoutItsEntry(t, func(*album) {})
}

// listedWithoutItsEntry makes a bucket whose entry in the catalog only the lost seats get.
func listedWithoutItsEntry(t *testing.T, then func(*album)) {
	inAlbum(t, 15, func(a *album) {
		ctx := a.t.Context()
		want(a.t, a.owner.DeleteBucket(ctx, bucket), nil)
		g, m := a.gateway("owner")
		m.onPut = func(r *index.Record) {
			if r.Entry.Name == index.PolicyName {
				a.tap(func(call rpc.Call) bool { return call.Method != wire.Survey.Method })
			}
		}
		a.loseCatalogAfter("owner", func() { want(a.t, g.CreateBucket(ctx, bucket), nil) })
		want(a.t, a.owner.StatBucket(ctx, bucket), nil)
		then(a)
		g, _ = a.gateway("owner")
		if buckets, err := g.Buckets(ctx); len(buckets) != 1 {
			a.t.Fatalf("the buckets are %v, %v", buckets, err)
		}
	})
}

// The bucket looks empty, as only the lost laptops have its object.
func TestAWriteReturnsToABucketThatWasDeletedAfterARescue(t *testing.T) {
	if knownbug.Open(t, "deleted-before-return", `lists \[\]`) {
		return
	}
	inAlbum(t, 5, func(a *album) {
		ctx := a.t.Context()
		gone := a.loseAfter(func() { a.put(a.owner, bucket, "k") })
		if a.owner.DeleteBucket(ctx, bucket) == nil {
			want(a.t, a.owner.CreateBucket(ctx, bucket), nil)
		}
		a.wake(gone)
		a.lists(a.owner, bucket, "k")
	})
}

// rescuing has a rescue of one bucket's partition noted, whose seats do not serve yet.
type rescuing struct {
	index.Index
	bucket index.Bucket
	signed *atomic.Bool
}

func (r rescuing) LastRescue(partition uint16) uint64 {
	if r.signed.Load() && partition == r.bucket.Partition() {
		return 1
	}
	return 0
}

func (r rescuing) GetHinted(ctx context.Context, b index.Bucket, name index.Name, hint func(index.Record)) (index.Lookup, error) {
	if r.signed.Load() && b == r.bucket {
		time.Sleep(10 * time.Second)
		return index.Lookup{}, index.ErrNoQuorum
	}
	return r.Index.GetHinted(ctx, b, name, hint)
}

func TestBucketsGoOnWhileTheirCatalogsRescueWaits(t *testing.T) {
	for _, member := range []string{"friend", "owner"} {
		t.Run(member, func(t *testing.T) {
			inAlbum(t, 5, func(a *album) {
				_, _, name := a.share("friend", true)
				if member == "owner" {
					name = bucket
				}
				secret := a.Member(member)
				seats := rescuing{a.Gateway(member), index.Bucket{Owner: secret.Key(), Salt: seal.NewMember(secret).Salt("")}, new(atomic.Bool)}
				g, slow := object.New(object.Config{Member: secret, Index: seats}), 0
				want(a.t, emptyPut(g, name, "k")(a.t.Context()), nil)
				seats.signed.Store(true)
				for range 3 {
					began := time.Now()
					if want(a.t, emptyPut(g, name, "k")(a.t.Context()), nil); time.Since(began) > time.Second {
						slow++
					}
					time.Sleep(15 * time.Second)
				}
				if slow > 1 {
					a.t.Fatal(slow, "writes waited for the catalog")
				}
			})
		})
	}
}
