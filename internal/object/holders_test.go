package object_test

// The hosts of these tests serve anybody who has a member's key, as an altered laptop would. So only keys keep anybody out.

import (
	"context"
	"fmt"
	"maps"
	"testing"
	"testing/synctest"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// setGone replaces the former members, in a new round.
func (a *ages) setGone(names ...string) {
	a.change(func() {
		a.gone, a.round = map[identity.Key]bool{}, a.round+1
		for _, name := range names {
			a.gone[rostertest.Key(name)] = true
		}
	})
}

// deaf is a keyring that hears of nobody's going.
type deaf struct {
	keyring
	standing *seal.Standing
}

func (d deaf) Standing() *seal.Standing { return d.standing }

func (a *ages) deafDevice(name string) *object.Gateway {
	k := keyring{a, name, maps.Clone(a.eras), -1}
	return a.GatewayWithEras(rostertest.Secret(name), deaf{k, k.Standing()})
}

// inClub has ann share a bucket with bob and eve, once by name and once with everyone.
func inClub(t *testing.T, test func(a *ages, ann, bob, eve *object.Gateway, shared string)) {
	for _, how := range []string{"by name", "with everyone"} {
		t.Run(how, func(t *testing.T) {
			a := newAges(t)
			ann, bob, eve := a.device("ann"), a.device("bob"), a.device("eve")
			want(t, ann.CreateBucket(t.Context(), bucket), nil)
			var shared string
			for _, guest := range []*object.Gateway{bob, eve} {
				with := guest.Member.Key()
				if how == "with everyone" {
					with = index.Everyone
				}
				shared, _ = a.share(ann, guest, with)
			}
			want(t, put(t, ann, bucket, "before", []byte{1}), nil)
			holds(t, eve, shared, "before", []byte{1})
			test(a, ann, bob, eve, shared)
		})
	}
}

func TestAnExpelledGuestReadsNothingLater(t *testing.T) {
	inClub(t, func(a *ages, ann, bob, eve *object.Gateway, shared string) {
		t := a.t
		a.setGone("eve")
		want(t, put(t, bob, shared, "bob's", []byte{2}), object.ErrUnavailable)
		want(t, put(t, ann, bucket, "ann's", []byte{3}), nil)
		want(t, put(t, bob, shared, "bob's", []byte{2}), nil)
		holds(t, bob, shared, "ann's", []byte{3})
		cannotRead(t, eve, shared, "ann's")
		cannotRead(t, eve, shared, "bob's")

		a.setGone()
		want(t, ann.RenewShared(t.Context()), nil)
		holds(t, eve, shared, "ann's", []byte{3})

		a.setGone("eve")
		want(t, ann.RenewShared(t.Context()), nil)
		want(t, put(t, bob, shared, "last", []byte{4}), nil)
		cannotRead(t, eve, shared, "last")
	})
}

func TestAnOwnersDeviceThatIsBehindGivesAnExpelledGuestNoKey(t *testing.T) {
	inClub(t, func(a *ages, ann, _, eve *object.Gateway, shared string) {
		t, behind := a.t, a.deafDevice("ann")
		a.setGone("eve")
		want(t, put(t, ann, bucket, "later", []byte{2}), nil)
		_, err := behind.Share(t.Context(), bucket, rostertest.Key("joe"), false)
		want(t, err, nil)
		cannotRead(t, eve, shared, "later")
	})
}

// onePolicy is a device whose lid closes once it has written one policy.
type onePolicy struct {
	index.Index
	written *bool
}

func (o onePolicy) Update(ctx context.Context, b index.Bucket, name index.Name, edit index.Edit) (index.Result, error) {
	if *o.written {
		return index.Result{}, index.ErrNoQuorum
	}
	*o.written = true
	return o.Index.Update(ctx, b, name, edit)
}

// A new key takes two policies, and the old one still seals under the first.
func TestNoGuestWritesUnderTheOldKeyWhileARenewalIsCutOff(t *testing.T) {
	for _, how := range []string{"expelled", "revoked"} {
		t.Run(how, func(t *testing.T) {
			inClub(t, func(a *ages, ann, bob, eve *object.Gateway, shared string) {
				t := a.t
				if how == "expelled" {
					a.setGone("eve")
				} else {
					eve = a.revoke("eve")
				}
				config := a.Config(rostertest.Secret("ann"))
				config.Eras, config.Index = ann.Eras, onePolicy{config.Index, new(bool)}
				want(t, object.New(config).RenewShared(t.Context()), object.ErrUnavailable)
				want(t, put(t, bob, shared, "later", []byte{2}), object.ErrUnavailable)
				want(t, ann.RenewShared(t.Context()), nil)
				want(t, put(t, bob, shared, "later", []byte{2}), nil)
				cannotRead(t, eve, shared, "later")
			})
		})
	}
}

func TestACodeFromBeforeLevel4StaysGoodOnlyForMembers(t *testing.T) {
	a := newAges(t)
	a.early = true
	ann, bob, eve := a.device("ann"), a.device("bob"), a.device("eve")
	want(t, ann.CreateBucket(t.Context(), bucket), nil)
	shared, _ := a.share(ann, bob, index.Everyone)
	a.share(ann, eve, index.Everyone)
	want(t, put(t, bob, shared, "before", []byte{1}), nil)
	a.setGone("eve")
	if named := ann.SharedWithAll(t.Context()); len(named) != 1 {
		t.Errorf("below level 4, a new code is advised for %v", named)
	}
	a.change(func() { a.early = false })
	want(t, ann.RenewShared(t.Context()), nil)
	if named := ann.SharedWithAll(t.Context()); len(named) != 0 {
		t.Errorf("at level 4, a new code is advised for %v", named)
	}
	want(t, put(t, bob, shared, "later", []byte{2}), nil)
	holds(t, bob, shared, "before", []byte{1})
	cannotRead(t, eve, shared, "later")
}

// club is members' devices that can call each other.
type club struct {
	*ages
	network *rpctest.Network
	roster  *rostertest.Source
	devices []roster.Device
}

func withCalls(t *testing.T, test func(*club)) {
	synctest.Test(t, func(t *testing.T) {
		s := &club{ages: newAges(t), network: rpctest.New(), roster: rostertest.New()}
		defer s.network.Close()
		test(s)
	})
}

// connect admits a device, which the roster then keeps, as one that is behind would.
func (s *club) connect(g *object.Gateway) identity.Key {
	device := roster.Device{Key: identity.Key{byte(len(s.devices) + 1)}, Member: g.Member.Key()}
	s.devices = append(s.devices, device)
	s.roster.Set(s.devices...)
	g.HelpGuests(s.network.Add(device.Key, nil), s.roster)
	return device.Key
}

func TestANewcomerOpensABucketSharedWithAllWhileItsOwnerIsAway(t *testing.T) {
	withCalls(t, func(s *club) {
		t, ctx := s.t, s.t.Context()
		ann, bob := s.device("ann"), s.device("bob")
		s.network.Isolate(s.connect(ann))
		bobs := s.connect(bob)
		want(t, ann.CreateBucket(ctx, bucket), nil)
		want(t, put(t, ann, bucket, "k", []byte{1}), nil)
		offer, err := ann.Share(ctx, bucket, index.Everyone, true)
		want(t, err, nil)

		joe := s.device("joe")
		s.connect(joe)
		s.network.Isolate(bobs)
		_, err = joe.Accept(ctx, offer)
		want(t, err, object.ErrUnavailable)
		s.network.Rejoin(bobs)
		shared, err := joe.Accept(ctx, offer)
		want(t, err, nil)
		holds(t, s.device("joe"), shared, "k", []byte{1}) // which can ask nobody

		offer.Link = new(seal.Key)
		_, err = bob.Accept(ctx, offer)
		want(t, err, object.ErrDenied)
	})
}

func TestAMemberWhoIsBehindHandsNoKeyToOneWhoIsShutOut(t *testing.T) {
	withCalls(t, func(s *club) {
		t := s.t
		ann, bob, eve, _ := s.device("ann"), s.device("bob"), s.device("eve"), s.device("joe")
		want(t, ann.CreateBucket(t.Context(), bucket), nil)
		shared, _ := s.share(ann, bob, index.Everyone)
		s.share(ann, eve, index.Everyone)
		s.connect(s.deafDevice("joe"))
		thief := s.revoke("bob")
		s.setGone("eve")
		want(t, put(t, ann, bucket, "later", []byte{1}), nil)
		for _, g := range []*object.Gateway{thief, eve} {
			s.connect(g)
			cannotRead(t, g, shared, "later")
		}
	})
}

func TestEveryGuestOfALargeCooperativeFollowsANewGate(t *testing.T) {
	withCalls(t, func(s *club) {
		t := s.t
		ann := s.device("ann")
		anns := s.connect(ann)
		var guests []*object.Gateway
		for i := range 100 {
			guests = append(guests, s.device(fmt.Sprint("guest", i)))
			s.connect(guests[i])
		}
		want(t, ann.CreateBucket(t.Context(), bucket), nil)
		var shared string
		for _, guest := range guests {
			shared, _ = s.share(ann, guest, index.Everyone)
		}
		s.setGone("guest0")
		want(t, put(t, ann, bucket, "later", []byte{1}), nil)
		s.network.Isolate(anns)
		cannotRead(t, guests[0], shared, "later")
		for i, guest := range guests[1:] {
			holds(t, guest, shared, "later", []byte{1})
			holds(t, s.device(fmt.Sprint("guest", i+1)), shared, "later", []byte{1}) // which can ask nobody
		}
	})
}
