package object_test

import (
	"slices"
	"testing"

	buckets "keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

func hasBuckets(t *testing.T, g *object.Gateway, wanted ...string) {
	t.Helper()
	buckets, err := g.Buckets(t.Context())
	if err != nil || !slices.EqualFunc(buckets, wanted, func(b object.Bucket, name string) bool { return b.Name == name }) {
		t.Fatalf("the buckets are %v, %v; want %q", buckets, err, wanted)
	}
}

func TestAGuestsDevicesAgreeOnWhetherASharedBucketExists(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		ctx, friend := s.t.Context(), s.Member("friend").Key()
		laptop, _, shared := s.guest(owner)
		phone, _ := s.gateway("friend")
		agree := func(stat error, listed ...string) {
			s.t.Helper()
			for _, g := range []*object.Gateway{laptop, phone} {
				want(s.t, g.StatBucket(ctx, shared), stat)
				hasBuckets(s.t, g, listed...)
			}
		}
		agree(nil, shared)
		deleted := laptop.DeleteBucket(ctx, shared)
		agree(nil, shared)
		want(s.t, deleted, object.ErrDenied)

		want(s.t, owner.Unshare(ctx, bucket, friend), nil)
		agree(object.ErrDenied, shared)
		want(s.t, laptop.DeleteBucket(ctx, shared), nil)
		agree(object.ErrNoBucket)
		offer, err := owner.Share(ctx, bucket, friend, true)
		want(s.t, err, nil)
		agree(object.ErrNoBucket)
		_, err = laptop.Accept(ctx, offer)
		want(s.t, err, nil)
		agree(nil, shared)

		want(s.t, owner.Unshare(ctx, bucket, friend), nil) // and the phone is not used meanwhile
		want(s.t, laptop.DeleteBucket(ctx, shared), nil)
		_, err = owner.Share(ctx, bucket, friend, true)
		want(s.t, err, nil)
		want(s.t, put(s.t, phone, shared, "k", nil), object.ErrNoBucket)
		_, err = laptop.Accept(ctx, offer)
		want(s.t, err, nil)
		want(s.t, owner.DeleteBucket(ctx, bucket), nil)
		agree(object.ErrDenied)
	})
}

func TestAGuestsDevicesAgreeOnASharedBucketAfterItsOwnerWasOut(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		ctx := s.t.Context()
		laptop, _, shared := s.guest(owner)
		phone, _ := s.gateway("friend")
		s.put(phone, shared, "first")
		s.Expel("owner")
		s.Roster.CloseToGuests(owner.Member.Key())
		want(s.t, laptop.StatBucket(ctx, shared), object.ErrDenied)
		_ = laptop.DeleteBucket(ctx, shared) // it may forget the name, or refuse to
		s.gateway("owner")                   // which makes the owner a member again
		written := put(s.t, phone, shared, "k", nil)
		if _, err := laptop.Stat(ctx, shared, "k"); written == nil && err != nil {
			s.t.Fatalf("one device acknowledged a write, and the other says %v", err)
		} else if written != nil {
			want(s.t, written, object.ErrNoBucket)
			want(s.t, err, object.ErrNoBucket)
		}
	})
}

func TestAGuestDropsTheBucketOfAFormerMember(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		ctx := s.t.Context()
		laptop, _, shared := s.guest(owner)
		phone, _ := s.gateway("friend")
		s.put(phone, shared, "first")
		both := func(err error, names ...string) {
			s.t.Helper()
			for _, g := range []*object.Gateway{phone, laptop} {
				want(s.t, g.StatBucket(ctx, shared), err)
				if _, got := g.Stat(ctx, shared, "first"); (got == nil) != (err == nil) {
					s.t.Fatalf("its object gets %v", got)
				}
				hasBuckets(s.t, g, names...)
			}
		}
		s.Expel("owner")
		both(nil, shared)
		s.Roster.CloseToGuests(owner.Member.Key())
		both(object.ErrDenied, shared)
		want(s.t, laptop.DeleteBucket(ctx, shared), nil)
		both(object.ErrNoBucket)
		s.gateway("owner") // which makes the owner a member again
		both(nil, shared)
		s.Expel("owner")
		both(object.ErrDenied, shared)
	})
}

func TestADeletedShareStaysOffTheListWhenItsOwnerUsesTheNameAgain(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		ctx, friend := s.t.Context(), s.Member("friend").Key()
		laptop, _, shared := s.guest(owner)
		lists := func(names ...string) {
			s.t.Helper()
			hasBuckets(s.t, laptop, names...)
			phone, _ := s.gateway("friend")
			hasBuckets(s.t, phone, names...)
		}
		want(s.t, owner.DeleteBucket(ctx, bucket), nil)
		want(s.t, owner.CreateBucket(ctx, bucket), nil)
		lists()
		_, err := owner.Share(ctx, bucket, friend, false)
		want(s.t, err, nil)
		lists(shared)
		want(s.t, owner.Unshare(ctx, bucket, friend), nil)
		lists(shared)
	})
}

func TestAnOldCodeDoesNotReplaceThePresentOne(t *testing.T) {
	hosts, owner, _ := pair(t)
	ctx, friend := t.Context(), identity.Generate()
	share := func(with identity.Key) buckets.Offer {
		offer, err := owner.Share(ctx, bucket, with, false)
		want(t, err, nil)
		return offer
	}
	old := share(index.Everyone)
	want(t, owner.Unshare(ctx, bucket, index.Everyone), nil)
	var name string
	for _, offer := range []buckets.Offer{share(friend.Key()), old, share(index.Everyone), old} {
		var err error
		name, err = hosts.Gateway(friend).Accept(ctx, offer)
		want(t, err, nil)
	}
	want(t, owner.Unshare(ctx, bucket, friend.Key()), nil)
	want(t, hosts.Gateway(friend).StatBucket(ctx, name), nil)
}

// rclone makes a bucket before it writes one file there.
func TestAGuestWhoMakesASharedBucketIsToldThatItExists(t *testing.T) {
	a := newAges(t)
	ann, bob := a.device("ann"), a.device("bob")
	want(t, ann.CreateBucket(t.Context(), bucket), nil)
	shared, _ := a.share(ann, bob, rostertest.Key("bob"))
	want(t, bob.CreateBucket(t.Context(), shared), object.ErrBucketExists)
	want(t, bob.CreateBucket(t.Context(), "photos-shared-00000000"), object.ErrDenied)
}

// The seats drop all of a former member's records, who is then admitted again.
func TestNoWriteGoesIntoABucketThatOnlyTheGatewayRemembers(t *testing.T) {
	hosts, a, b := pair(t)
	want(t, put(t, a, bucket, "k", []byte("x")), nil)
	hosts.Tamper(func(held records, _ blocks) { clear(held) })
	want(t, put(t, a, bucket, "k", []byte("y")), object.ErrNoBucket)
	want(t, a.Delete(t.Context(), bucket, "k"), object.ErrNoBucket)
	_, err := a.CreateUpload(t.Context(), bucket, "k", nil)
	want(t, err, object.ErrNoBucket)
	want(t, b.CreateBucket(t.Context(), bucket), nil)
	want(t, put(t, a, bucket, "k", []byte("z")), nil)
	holds(t, b, bucket, "k", []byte("z"))
}

func TestAPolicyThatAThiefMadeUnreadableIsReplacedAfterTheRevocation(t *testing.T) {
	for _, detail := range [][]byte{codec.Marshal(map[int]int{1: 99}), {0xff}} {
		a := newAges(t)
		ann, bob := a.device("ann"), a.device("bob")
		want(t, ann.CreateBucket(t.Context(), bucket), nil)
		want(t, ann.CreateBucket(t.Context(), "other"), nil)
		want(t, put(t, ann, bucket, "kept", []byte("1")), nil)
		shared, id := a.share(ann, bob, rostertest.Key("bob"))
		a.Tamper(func(held records, _ blocks) {
			spoilt := held[id][index.PolicyName]
			spoilt.Detail = detail
			spoilt.Entry.Stamp.Counter++
			held[id][index.PolicyName] = spoilt
		})
		hasBuckets(t, ann, "other", bucket)
		hasBuckets(t, bob, shared)

		thief := a.revoke("ann")
		recovered := a.device("ann")
		a.confirm(recovered)
		want(t, put(t, recovered, bucket, "later", []byte("2")), nil)
		holds(t, recovered, bucket, "kept", []byte("1"))
		holds(t, bob, shared, "later", []byte("2"))
		cannotRead(t, thief, bucket, "later")
	}
}

func TestAGuestWhoMayReadByNameDoesNotWriteWithEveryone(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		ctx := s.t.Context()
		s.put(owner, bucket, "a")
		guest, _, shared := s.guest(owner)
		_, err := owner.Share(ctx, bucket, index.Everyone, true)
		want(s.t, err, nil)
		_, err = owner.Share(ctx, bucket, s.Member("friend").Key(), false)
		want(s.t, err, nil)
		want(s.t, put(s.t, guest, shared, "b", nil), object.ErrDenied)
		want(s.t, guest.Delete(ctx, shared, "a"), object.ErrDenied)
		s.lists(guest, shared, "a")
	})
}

func TestAPolicyThatNoChangeCanFollowIsReplacedAfterTheRevocation(t *testing.T) {
	many := make([]seal.KeyID, 100_000)
	for i := range many {
		many[i] = seal.NewKeyID(0)
	}
	for name, spoil := range map[string]func(*index.Record){
		"a future era":       func(r *index.Record) { r.Detail = codec.Marshal(map[int]int{1: 1, 10: 999}) },
		"and nobody's grant": func(r *index.Record) { r.Detail, r.Grants = codec.Marshal(map[int]int{1: 1, 10: 999}), nil },
		"too many keys":      func(r *index.Record) { r.Detail = codec.Marshal(map[int]any{1: 1, 2: many}) },
		"too many grants":    func(r *index.Record) { r.Grants = slices.Repeat(r.Grants, 20*buckets.MaxGrants) },
		"grants to no key": func(r *index.Record) {
			r.Grants = append(r.Grants, index.Grant{Member: identity.Key{1}}, index.Grant{Member: identity.Key{2}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAges(t)
			ann := a.device("ann")
			want(t, ann.CreateBucket(t.Context(), bucket), nil)
			want(t, put(t, ann, bucket, "kept", []byte("1")), nil)
			_, id := a.share(ann, a.device("bob"), rostertest.Key("bob"))
			a.Tamper(func(held records, _ blocks) {
				spoilt := held[id][index.PolicyName]
				spoil(&spoilt)
				spoilt.Entry.Stamp.Counter++
				held[id][index.PolicyName] = spoilt
			})
			thief := a.revoke("ann")
			recovered := a.device("ann")
			a.confirm(recovered)
			want(t, put(t, recovered, bucket, "later", []byte("2")), nil)
			holds(t, recovered, bucket, "kept", []byte("1"))
			cannotRead(t, thief, bucket, "later")
			a.Tamper(func(held records, _ blocks) {
				_, err := record.Sign(rostertest.Secret("ann"), id, held[id][index.PolicyName], 1, nil)
				want(t, err, nil) // real seats would take it
			})
		})
	}
}

func TestADeviceThatIsBehindReplacesNoLaterPolicyUnasked(t *testing.T) {
	a := newAges(t)
	ann := a.device("ann")
	want(t, ann.CreateBucket(t.Context(), bucket), nil)
	a.revoke("ann")
	sleeper := a.revoke("ann")
	want(t, ann.RenewShared(t.Context()), nil)
	want(t, sleeper.RenewShared(t.Context()), nil)
	want(t, sleeper.Confirm(t.Context(), buckets.Sharing{Bucket: bucket}), object.ErrUnavailable)
	want(t, put(t, sleeper, bucket, "later", []byte{1}), object.ErrUnavailable)
}
