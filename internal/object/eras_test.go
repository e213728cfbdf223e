package object_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// ages is hosts that serve anyone with a member's key, as a thief's accomplice would, and the members' eras.
type ages struct {
	*objecttest.Hosts
	t     *testing.T
	mu    sync.Mutex // for all maps of eras and names, which gateways read in the background
	eras  map[string]int
	names map[identity.Key]string
	gone  map[identity.Key]bool // replaced at each change
	round int
	early bool // the cooperative is below level 4
}

func newAges(t *testing.T) *ages {
	return &ages{Hosts: objecttest.NewHosts(), t: t, eras: map[string]int{}, names: map[identity.Key]string{}}
}

func eraSecret(name string, era int) identity.Secret {
	if era == 0 {
		return rostertest.Secret(name)
	}
	return rostertest.Secret(fmt.Sprint(name, " in era ", era))
}

// keyring is one device's. It follows the roster, unless it has a copy of its own.
type keyring struct {
	*ages
	name   string
	roster map[string]int
	limit  int // the last era that it holds, or -1 for all that its roster names
}

func (k keyring) Of(member identity.Key) (int, identity.Key) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if era := k.roster[k.names[member]]; era > 0 {
		return era, eraSecret(k.names[member], era).Key()
	}
	return 0, member
}

func (keyring) Leaked(identity.Key) bool { return false }

func (keyring) Dismissed(_, _ identity.Key, _ int) bool { return false }

func (k keyring) Standing() *seal.Standing {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.early {
		return nil
	}
	s := &seal.Standing{Round: k.round, Gone: k.gone, Eras: map[identity.Key]int{}}
	for member, name := range k.names {
		if era := k.roster[name]; era > 0 {
			s.Eras[member] = era
		}
		if !k.gone[member] {
			s.Sound = append(s.Sound, member)
		}
	}
	slices.SortFunc(s.Sound, identity.Key.Compare)
	return s
}

func (k keyring) Secret(era int) (identity.Secret, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if era > k.roster[k.name] || k.limit >= 0 && era > k.limit {
		return identity.Secret{}, errors.New("lacking")
	}
	return eraSecret(k.name, era), nil
}

func (a *ages) change(f func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	f()
}

func (a *ages) gateway(k keyring) *object.Gateway {
	a.change(func() { a.names[rostertest.Key(k.name)] = k.name })
	return a.GatewayWithEras(rostertest.Secret(k.name), k)
}

func (a *ages) device(name string) *object.Gateway { return a.gateway(keyring{a, name, a.eras, -1}) }

// revoke begins a member's next era, and returns the device that was stolen, which hears nothing more.
func (a *ages) revoke(name string) *object.Gateway {
	thief := a.gateway(keyring{a, name, maps.Clone(a.eras), -1})
	a.change(func() { a.eras[name]++ })
	return thief
}

func (a *ages) confirm(owner *object.Gateway) {
	a.t.Helper()
	shared, err := owner.Unconfirmed(a.t.Context())
	want(a.t, err, nil)
	for _, s := range shared {
		want(a.t, owner.Confirm(a.t.Context(), s), nil)
	}
}

func (a *ages) share(owner, guest *object.Gateway, with identity.Key) (name string, id index.Bucket) {
	a.t.Helper()
	offer, err := owner.Share(a.t.Context(), bucket, with, true)
	want(a.t, err, nil)
	name, err = guest.Accept(a.t.Context(), offer)
	want(a.t, err, nil)
	return name, offer.Bucket
}

func cannotRead(t *testing.T, g *object.Gateway, bucket, key string) {
	t.Helper()
	if _, err := get(t, g, bucket, key); err == nil {
		t.Fatalf("%s was read", key)
	}
}

func TestARevokedDeviceReadsNothingLater(t *testing.T) {
	a := newAges(t)
	ann, ctx := a.device("ann"), t.Context()
	want(t, ann.CreateBucket(ctx, bucket), nil)
	for era := range 3 {
		want(t, put(t, ann, bucket, fmt.Sprint("before", era), []byte{1}), nil)
		thief := a.revoke("ann")
		fresh := fmt.Sprint("fresh", era)
		want(t, ann.CreateBucket(ctx, fresh), nil)
		for _, name := range []string{bucket, fresh} {
			want(t, put(t, ann, name, fmt.Sprint("after", era), []byte{2}), nil)
			cannotRead(t, thief, name, fmt.Sprint("after", era))
		}
		holds(t, thief, bucket, fmt.Sprint("before", era), []byte{1})
		if listed, err := thief.Buckets(ctx); err == nil {
			t.Fatalf("the thief lists %v", listed)
		}
	}
	recovered := a.device("ann")
	for era := range 3 {
		holds(t, recovered, bucket, fmt.Sprint("before", era), []byte{1})
		holds(t, recovered, fmt.Sprint("fresh", era), fmt.Sprint("after", era), []byte{2})
	}
}

func TestSharedBucketsChangeTheirKeysForEitherSidesRevocation(t *testing.T) {
	a := newAges(t)
	ann, bob, cat := a.device("ann"), a.device("bob"), a.device("cat")
	want(t, ann.CreateBucket(t.Context(), bucket), nil)
	shared, _ := a.share(ann, bob, rostertest.Key("bob"))
	a.share(ann, cat, rostertest.Key("cat"))
	want(t, put(t, bob, shared, "first", []byte{1}), nil)

	annsThief := a.revoke("ann")
	want(t, put(t, ann, bucket, "too soon", nil), object.ErrUnavailable)
	want(t, put(t, bob, shared, "too soon", nil), object.ErrUnavailable)
	holds(t, bob, shared, "first", []byte{1})
	a.confirm(ann)
	want(t, put(t, bob, shared, "second", []byte{2}), nil)
	cannotRead(t, annsThief, bucket, "second")

	for i, renew := range []func() error{func() error { return put(t, ann, bucket, "ann's", nil) }, func() error { return ann.RenewShared(t.Context()) }} {
		bobsThief := a.revoke("bob")
		holds(t, bobsThief, shared, "second", []byte{2}) // it holds the present keys
		want(t, renew(), nil)
		want(t, put(t, cat, shared, fmt.Sprint("third", i), []byte{3}), nil)
		cannotRead(t, bobsThief, shared, fmt.Sprint("third", i))
		holds(t, a.device("bob"), shared, fmt.Sprint("third", i), []byte{3})
	}
	holds(t, a.device("bob"), shared, "first", []byte{1})
}

func TestACodeForEveryoneEndsWithItsEra(t *testing.T) {
	a := newAges(t)
	ann, bob := a.device("ann"), a.device("bob")
	want(t, ann.CreateBucket(t.Context(), bucket), nil)
	shared, _ := a.share(ann, bob, index.Everyone)
	a.revoke("ann")
	a.confirm(ann)
	want(t, put(t, ann, bucket, "later", []byte{1}), nil)
	cannotRead(t, bob, shared, "later")
	a.share(ann, bob, index.Everyone)
	holds(t, bob, shared, "later", []byte{1})
}

// The thief keeps a policy that grants an accomplice, and has a seat put it back after the revocation.
func TestAPlantedPolicyBringsOutNoNewKey(t *testing.T) {
	for _, claimsTheEra := range []bool{false, true} {
		a := newAges(t)
		ann, bob, mallory, ctx := a.device("ann"), a.device("bob"), a.device("mallory"), t.Context()
		want(t, ann.CreateBucket(ctx, bucket), nil)
		a.share(ann, bob, rostertest.Key("bob"))
		shared, id := a.share(ann, mallory, rostertest.Key("mallory"))
		var planted index.Record
		a.Tamper(func(records map[index.Bucket]map[index.Name]index.Record, _ map[block.ID][]byte) {
			planted = records[id][index.PolicyName]
		})
		a.revoke("ann")
		want(t, ann.Unshare(ctx, bucket, rostertest.Key("mallory")), nil)
		a.confirm(ann)
		want(t, put(t, ann, bucket, "secret", []byte{1}), nil)
		a.Tamper(func(records map[index.Bucket]map[index.Name]index.Record, _ map[block.ID][]byte) {
			present := records[id][index.PolicyName]
			if planted.Entry.Stamp = present.Entry.Stamp; claimsTheEra {
				planted.Detail = present.Detail
			}
			planted.Entry.Stamp.Counter++
			records[id][index.PolicyName] = planted
		})
		want(t, put(t, ann, bucket, "more", nil), object.ErrUnavailable)
		_, err := ann.Share(ctx, bucket, rostertest.Key("cat"), false)
		want(t, err, object.ErrUnavailable)
		_, err = ann.Grants(ctx, bucket)
		want(t, errors.Join(err, ann.RenewShared(ctx), ann.Unshare(ctx, bucket, rostertest.Key("bob"))), nil)
		cannotRead(t, a.device("mallory"), shared, "secret")
		holds(t, ann, bucket, "secret", []byte{1})
	}
}

// A guest's record that does not open counts as deleted, which must not be said of one under a key of a later era.
func TestADeviceThatIsBehindGivesNoWrongAnswer(t *testing.T) {
	a := newAges(t)
	ann, bob, ctx := a.device("ann"), a.device("bob"), t.Context()
	want(t, ann.CreateBucket(ctx, bucket), nil)
	shared, _ := a.share(ann, bob, rostertest.Key("bob"))
	unaware, passedOver := a.revoke("ann"), a.gateway(keyring{a, "ann", a.eras, 0})
	want(t, errors.Join(unaware.StatBucket(ctx, bucket), passedOver.StatBucket(ctx, bucket)), nil)
	a.confirm(ann)
	want(t, put(t, bob, shared, "bob's", []byte{1}), nil)
	for _, g := range []*object.Gateway{unaware, passedOver} {
		_, err := get(t, g, bucket, "bob's")
		want(t, err, object.ErrUnavailable)
		_, err = g.List(ctx, bucket, object.Query{Max: 10})
		want(t, err, object.ErrUnavailable)
		want(t, g.DeleteBucket(ctx, bucket), object.ErrUnavailable)
		want(t, put(t, g, bucket, "mine", nil), object.ErrUnavailable)
	}
	holds(t, ann, bucket, "bob's", []byte{1})
}

func TestEveryAcknowledgedWriteStaysReadableThroughAnyEras(t *testing.T) {
	for seed := range uint64(40) {
		a, random, ctx := newAges(t), rand.New(rand.NewPCG(seed, 0)), t.Context()
		ann, bob := a.device("ann"), a.device("bob")
		want(t, ann.CreateBucket(ctx, bucket), nil)
		shared, _ := a.share(ann, bob, rostertest.Key("bob"))
		// Devices that hear of each era late.
		late := map[string]int{}
		writers := map[*object.Gateway]string{ann: bucket, bob: shared, a.gateway(keyring{a, "ann", late, -1}): bucket, a.gateway(keyring{a, "bob", late, -1}): shared}
		var stored []string
		for step := range 25 {
			switch random.IntN(7) {
			case 0:
				a.revoke([]string{"ann", "bob"}[random.IntN(2)])
			case 1:
				a.confirm(ann)
			case 2:
				a.change(func() { maps.Copy(late, a.eras) })
			case 3:
				want(t, ann.Unshare(ctx, bucket, rostertest.Key("bob")), nil)
			case 4:
				_, _ = ann.Share(ctx, bucket, rostertest.Key("bob"), true)
			}
			for g, name := range writers {
				if key := fmt.Sprintf("%d by %p", step, g); put(t, g, name, key, []byte(key)) == nil {
					stored = append(stored, key)
				}
			}
		}
		a.confirm(ann)
		a.share(ann, bob, rostertest.Key("bob"))
		for _, key := range stored {
			holds(t, a.device("ann"), bucket, key, []byte(key))
			holds(t, bob, shared, key, []byte(key))
		}
	}
}

func TestABucketIsDeletedAndMadeAgainInAnyEra(t *testing.T) {
	for revokeAt := range 4 {
		a := newAges(t)
		ann, bob, ctx := a.device("ann"), a.device("bob"), t.Context()
		thieves := []*object.Gateway{a.revoke("ann")}
		for step, do := range []func() error{
			func() error { return ann.CreateBucket(ctx, bucket) },
			func() error { a.share(ann, bob, rostertest.Key("bob")); return nil },
			func() error { return ann.DeleteBucket(ctx, bucket) },
			func() error { return ann.CreateBucket(ctx, bucket) },
		} {
			if want(t, do(), nil); step == revokeAt {
				thieves = append(thieves, a.revoke("ann"))
			}
		}
		want(t, put(t, ann, bucket, "new", []byte{1}), nil)
		for _, thief := range thieves {
			cannotRead(t, thief, bucket, "new")
		}
		shared, _ := a.share(ann, bob, rostertest.Key("bob"))
		holds(t, bob, shared, "new", []byte{1})
	}
}

func TestAGuestsRevokedDeviceReadsNothingLaterWhileTheOwnerIsAway(t *testing.T) {
	a := newAges(t)
	ann, bob := a.device("ann"), a.device("bob")
	want(t, ann.CreateBucket(t.Context(), bucket), nil)
	shared, _ := a.share(ann, bob, rostertest.Key("bob"))
	thief := a.revoke("bob")
	want(t, put(t, bob, shared, "later", []byte{1}), object.ErrUnavailable)
	want(t, ann.RenewShared(t.Context()), nil)
	want(t, put(t, bob, shared, "later", []byte{1}), nil)
	cannotRead(t, thief, shared, "later")
}

// The code of a bucket that is shared with everyone follows from no guest's era, and lies in each guest's catalog.
func TestARevokedDeviceReadsNothingLaterInABucketSharedWithAll(t *testing.T) {
	a := newAges(t)
	ann, bob := a.device("ann"), a.device("bob")
	want(t, ann.CreateBucket(t.Context(), bucket), nil)
	shared, _ := a.share(ann, bob, index.Everyone)
	thief := a.revoke("bob")
	want(t, ann.RenewShared(t.Context()), nil)
	want(t, put(t, ann, bucket, "later", []byte{1}), nil)
	cannotRead(t, thief, shared, "later")
	holds(t, bob, shared, "later", []byte{1})
}

func TestARevokedDeviceReadsNothingLaterOnceABucketSharedWithAllHasANewCode(t *testing.T) {
	a := newAges(t)
	ann, bob := a.device("ann"), a.device("bob")
	want(t, ann.CreateBucket(t.Context(), bucket), nil)
	shared, _ := a.share(ann, bob, index.Everyone)
	thief := a.revoke("bob")
	want(t, ann.Unshare(t.Context(), bucket, index.Everyone), nil)
	_, err := ann.Share(t.Context(), bucket, index.Everyone, false)
	want(t, err, nil)
	want(t, put(t, ann, bucket, "later", []byte{1}), nil)
	cannotRead(t, thief, shared, "later")
}

// farSeats answer slowly, and never for one bucket.
type farSeats struct {
	index.Index
	asleep index.Bucket
}

func (f farSeats) Get(ctx context.Context, bucket index.Bucket, name index.Name) (index.Lookup, error) {
	if time.Sleep(300 * time.Millisecond); bucket == f.asleep {
		return index.Lookup{}, index.ErrNoQuorum
	}
	return f.Index.Get(ctx, bucket, name)
}

func TestABucketThatSleepsKeepsNoOtherFromNewKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAges(t)
		ann, bob := a.device("ann"), a.device("bob")
		for i := range 300 {
			want(t, ann.CreateBucket(t.Context(), fmt.Sprint("a-private-", i)), nil)
		}
		want(t, ann.CreateBucket(t.Context(), bucket), nil)
		a.share(ann, bob, rostertest.Key("bob"))
		want(t, ann.CreateBucket(t.Context(), "asleep"), nil)
		offer, err := ann.Share(t.Context(), "asleep", rostertest.Key("bob"), false)
		want(t, err, nil)
		a.revoke("ann")
		ann.Index = farSeats{ann.Index, offer.Bucket}
		shared, err := ann.Unconfirmed(t.Context())
		if want(t, err, object.ErrUnavailable); len(shared) != 1 || shared[0].Bucket != bucket {
			t.Fatalf("to confirm: %v", shared)
		}
		want(t, ann.Confirm(t.Context(), shared[0]), nil)
		want(t, put(t, ann, bucket, "later", nil), nil)
	})
}
