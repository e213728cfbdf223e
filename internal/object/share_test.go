package object_test

import (
	"fmt"
	"testing"

	buckets "keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/mesh/identity"
)

func TestShareToReadThenWriteThenRevoke(t *testing.T) {
	hosts, owner, _ := pair(t)
	ctx := t.Context()
	friendKey, stayerKey := identity.Generate(), identity.Generate()
	friend, stayer := hosts.Gateway(friendKey), hosts.Gateway(stayerKey)
	want(t, put(t, owner, bucket, "old", []byte("1")), nil)

	offer, err := owner.Share(ctx, bucket, friendKey.Key(), false)
	want(t, err, nil)
	_, err = stayer.Accept(ctx, offer)
	want(t, err, object.ErrDenied)
	name, err := friend.Accept(ctx, offer)
	want(t, err, nil)
	holds(t, hosts.Gateway(friendKey), name, "old", []byte("1"))
	want(t, put(t, friend, name, "mine", []byte("2")), object.ErrDenied)
	want(t, friend.Delete(ctx, name, "old"), object.ErrDenied)
	want(t, friend.Delete(ctx, name, "absent"), object.ErrDenied)

	for _, key := range []identity.Secret{friendKey, stayerKey} {
		_, err = owner.Share(ctx, bucket, key.Key(), true)
		want(t, err, nil)
	}
	want(t, put(t, friend, name, "mine", []byte("2")), nil)
	holds(t, owner, bucket, "mine", []byte("2"))
	_, err = friend.Share(ctx, name, identity.Generate().Key(), true)
	want(t, err, object.ErrDenied)
	_, err = stayer.Accept(ctx, offer)
	want(t, err, nil)
	holds(t, stayer, name, "old", []byte("1"))

	want(t, owner.Unshare(ctx, bucket, friendKey.Key()), nil)
	want(t, put(t, owner, bucket, "new", []byte("3")), nil)
	_, err = get(t, friend, name, "old")
	want(t, err, object.ErrDenied)
	holds(t, stayer, name, "new", []byte("3"))
	if page, err := stayer.List(ctx, name, object.Query{Max: 10}); err != nil || len(page.Objects) != 3 {
		t.Fatalf("%v, %v", page, err)
	}
	want(t, stayer.DeleteBucket(ctx, name), object.ErrDenied)
	holds(t, owner, bucket, "new", []byte("3"))
}

func TestAGuestWhoMayOnlyReadIsDeniedEveryComplete(t *testing.T) {
	hosts, owner, _ := pair(t)
	ctx, key := t.Context(), identity.Generate()
	guest := hosts.Gateway(key)
	offer, err := owner.Share(ctx, bucket, key.Key(), false)
	want(t, err, nil)
	name, err := guest.Accept(ctx, offer)
	want(t, err, nil)
	done, open := startUpload(t, owner, "one"), startUpload(t, owner, "two")
	want(t, done.complete(owner, 0), nil)
	for _, u := range []begun{done, open} {
		_, err = guest.CompleteUpload(ctx, name, "k", u.id, u.parts, nil)
		want(t, err, object.ErrDenied)
	}
}

// A move from one name to the other would copy each object onto itself, and then delete it.
func TestAnOwnBucketHasOneName(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		ctx := s.t.Context()
		offer, err := owner.Share(ctx, bucket, index.Everyone, true)
		want(s.t, err, nil)
		if name, err := owner.Accept(ctx, offer); name != bucket || err != nil {
			s.t.Errorf("its owner accepted it as %q, %v", name, err)
		}
		second, err := owner.StoreSecondName(ctx, offer)
		want(s.t, err, nil)
		device, _ := s.gateway("owner")
		want(s.t, device.StatBucket(ctx, second), object.ErrNoBucket)
		if buckets, err := device.Buckets(ctx); len(buckets) != 1 || buckets[0].Name != bucket {
			s.t.Errorf("the buckets are %v, %v", buckets, err)
		}
	})
}

// Clients refuse a name in which a hyphen follows a dot. A guest who has one from an earlier release gets no second name.
func TestALongNameIsNotCutAfterADot(t *testing.T) {
	const cut = "backups.laptop-of-annabelle.tallowbank-commons."
	hosts, owner, _ := pair(t)
	ctx := t.Context()
	want(t, owner.CreateBucket(ctx, cut+"org"), nil)
	offer, err := owner.Share(ctx, cut+"org", index.Everyone, true)
	want(t, err, nil)
	id := offer.Bucket.ID()
	for _, acceptedEarlier := range []bool{false, true} {
		key, expected := identity.Generate(), fmt.Sprintf("%s-shared-%x", cut[:len(cut)-1], id[:4])
		if acceptedEarlier {
			expected, err = hosts.Gateway(key).StoreSecondName(ctx, buckets.Offer{Bucket: offer.Bucket, Name: cut, Link: offer.Link})
			want(t, err, nil)
		}
		guest := hosts.Gateway(key)
		for range 2 {
			if name, err := guest.Accept(ctx, offer); name != expected || err != nil {
				t.Errorf("it was accepted as %q, %v; want %q", name, err, expected)
			}
		}
		want(t, put(t, guest, expected, "k", []byte("1")), nil)
		if buckets, err := guest.Buckets(ctx); len(buckets) != 1 || buckets[0].Name != expected {
			t.Errorf("the buckets are %v, %v", buckets, err)
		}
	}
}
