package index_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// grant replaces the policy.
func (s scene) grant(grants ...index.Grant) index.Stamp {
	s.t.Helper()
	return s.updatePolicy(s.gw, func(index.Reservation) index.Record { return index.Record{Grants: grants} })
}

func (s scene) updatePolicy(gw *indextest.Gateway, policy func(index.Reservation) index.Record) index.Stamp {
	s.t.Helper()
	next := func(reserved index.Reservation) (index.Record, uint64, error) {
		r := policy(reserved)
		r.Entry.Stamp = reserved.Stamp
		return r, reserved.Generation, nil
	}
	result, err := gw.Update(s.t.Context(), s.Bucket, index.PolicyName, index.Edit{Next: next})
	stamp := result.Stamp
	if err != nil {
		s.t.Error(err)
	}
	return stamp
}

func (s scene) friend(write bool) index.Grant {
	return index.Grant{Member: s.Member("friend").Key(), Write: write}
}

func (s scene) putAs(gw *indextest.Gateway, key, value string) error {
	r, generation := s.next(s.gw, key, value)
	_, err := gw.Put(s.t.Context(), s.Bucket, r, generation)
	return err
}

func (s scene) denied(what string, err error) {
	s.t.Helper()
	if !errors.Is(err, index.ErrDenied) {
		s.t.Fatalf("%s: %v", what, err)
	}
}

func TestGrants(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.put("a", "1")
		friend := s.Gateway("friend")
		_, err := s.get(friend, "a")
		s.denied("a read with no grant", err)
		_, err = friend.Changes(s.t.Context(), s.Bucket, &index.Cursor{}, nil)
		s.denied("a listing with no grant", err)

		stamp := s.grant(s.friend(false))
		if lookup, err := friend.Get(s.t.Context(), s.Bucket, name("a")); err != nil || lookup.Policy != stamp {
			s.t.Fatalf("a read with a grant: %+v, %v", lookup, err)
		}
		s.denied("a write with a grant to read", s.putAs(friend, "a", "2"))

		s.grant(s.friend(true))
		if err := s.putAs(friend, "a", "3"); err != nil {
			s.t.Fatal(err)
		}
		_, err = friend.Put(s.t.Context(), s.Bucket, index.Record{Entry: index.Entry{Stamp: index.Stamp{Counter: 9}}}, 1)
		s.denied("a policy from a friend", err)

		s.grant()
		s.denied("a write after revocation", s.putAs(friend, "a", "4"))
		s.expect(s.Gateway("owner"), "a", "3")
	})
}

func TestSeatThatMissedAGrant(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("a", "1")
		seats := s.Seats()
		s.only(seats[:2]...)
		s.grant(s.friend(false))
		s.expect(s.seeing("friend", seats[1:]...), "a", "1")
	})
}

func TestSeatThatMissedARevocation(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.grant(s.friend(true))
		friend := s.Gateway("friend")
		if err := s.putAs(friend, "a", "allowed"); err != nil {
			s.t.Fatal(err)
		}
		s.only(s.Seats()[:2]...)
		s.grant()
		s.only(s.Seats()...)
		s.denied("a write after revocation", s.putAs(friend, "a", "revoked"))
		s.drop(nil)
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "allowed")
	})
}

func TestWriteBackOfARevokedMembersRecord(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.grant(s.friend(true))
		seats, friend := s.Seats(), s.Gateway("friend")
		s.only(seats[:2]...)
		if err := s.putAs(friend, "a", "allowed"); err != nil {
			s.t.Fatal(err)
		}
		s.only(seats...)
		s.grant()
		s.expect(s.seeing("owner", seats[1:]...), "a", "allowed")
	})
}

func TestWriteBackNeedsASeatThatHoldsTheRecord(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.grant(s.friend(true))
		friend, seat := s.Gateway("friend"), s.Seats()[0]
		owners, _ := record.Sign(s.Member("owner"), s.Bucket, index.Record{Grants: []index.Grant{s.friend(true)}}, 1, nil)
		policy, _ := record.Decode(owners.Body)
		s.grant(s.friend(false))
		r, generation := s.next(s.gw, "a", "1")
		item, _ := record.Sign(s.Member("friend"), s.Bucket, r, generation, &policy.Issued[0])
		reply, err := wire.Put.Call(s.t.Context(), friend.Endpoint, rpc.Call{To: seat.Key}, wire.Request[wire.PutRequest]{
			Partition: s.Bucket.Partition(), Body: wire.PutRequest{Bucket: s.Bucket, Body: item.Body, Holder: &s.Seats()[1].Key},
		})
		if err != nil || reply.Header.Status != wire.Denied {
			s.t.Fatalf("%+v, %v", reply.Header, err)
		}
	})
}

func TestLimits(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		r, generation := s.next(s.gw, "a", "1")
		put := func(change func(*index.Record)) error {
			r := r
			change(&r)
			_, err := s.gw.Put(s.t.Context(), s.Bucket, r, generation)
			return err
		}
		if err := put(func(r *index.Record) { r.Entry.Stamp.Counter += record.MaxJump + 1 }); !errors.Is(err, quorum.ErrRejected) {
			s.t.Errorf("a jump: %v", err)
		}
		if err := put(func(r *index.Record) { r.Detail = make([]byte, index.MaxRecord) }); !errors.Is(err, record.ErrTooLarge) {
			s.t.Errorf("too large: %v", err)
		}
		if err := put(func(r *index.Record) { r.Detail = make([]byte, index.MaxRecord-1000) }); err != nil {
			s.t.Errorf("the largest: %v", err)
		}
		s.Seats()[0].Restore(nil)
		for _, h := range s.Hosts {
			h.Start()
		}
		s.expect(s.Gateway("owner"), "a", "1")
		s.Await(time.Minute, "convergence", s.Converged)
	})
}

func TestRevokedDeviceWritesNothingThroughAnother(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.grant(s.friend(false))
		stolen, friend := s.Gateway("owner"), s.Gateway("friend")
		s.Revoke(stolen.Key)
		r, generation := s.next(s.gw, "a", "1")
		item, _ := record.Sign(s.Member("owner"), s.Bucket, r, generation, nil)
		for _, holder := range []*identity.Key{nil, &s.Seats()[1].Key} {
			reply, err := wire.Put.Call(s.t.Context(), friend.Endpoint, rpc.Call{To: s.Seats()[0].Key}, wire.Request[wire.PutRequest]{
				Partition: s.Bucket.Partition(), Body: wire.PutRequest{Bucket: s.Bucket, Body: item.Body, Holder: holder},
			})
			if err != nil || reply.Header.Status != wire.Denied {
				s.t.Fatalf("status %d, %v", reply.Header.Status, err)
			}
		}
	})
}

func TestSeatsTakeNoFloorOfALaterEpoch(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		const floor = math.MaxUint64 - 1
		for _, policy := range []index.Record{{Floor: floor}, {Closing: &index.Closing{ID: 1, Floor: floor}}} {
			reserved, err := s.gw.Reserve(s.t.Context(), s.Bucket, index.PolicyName)
			if policy.Entry.Stamp = reserved.Stamp; err != nil {
				s.t.Fatal(err)
			}
			if _, err = s.gw.Put(s.t.Context(), s.Bucket, policy, reserved.Generation); err == nil {
				s.t.Error("the policy was stored")
			}
			s.put("a", "1")
		}
	})
}
