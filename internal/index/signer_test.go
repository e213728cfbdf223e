package index_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// submit sends a record to one seat, and returns its answer.
func (s scene) submit(from *indextest.Gateway, to *indextest.Host, item record.Item, holder *identity.Key) wire.Status {
	s.t.Helper()
	reply, err := wire.Put.Call(s.t.Context(), from.Endpoint, rpc.Call{To: to.Key}, wire.Request[wire.PutRequest]{
		Partition: s.Bucket.Partition(), Body: wire.PutRequest{Bucket: s.Bucket, Body: item.Body, Holder: holder},
	})
	if err != nil {
		s.t.Fatal(err)
	}
	return reply.Header.Status
}

// A donated laptop is one of its keeper's devices, and has only its own key.
func TestADevicesKeyAloneWritesNothing(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("a", "1")
		laptop := s.Gateway("owner")
		overwrite, generation := s.next(s.gw, "a", "2")
		policy := index.Record{Entry: index.Entry{Stamp: index.Stamp{Counter: 1}}, Grants: []index.Grant{s.friend(true)}}
		for _, r := range []index.Record{overwrite, policy} {
			item, _ := record.Sign(laptop.Secret, s.Bucket, r, generation, nil)
			if status := s.submit(laptop, s.Seats()[0], item, nil); status != wire.Rejected {
				s.t.Errorf("status %d", status)
			}
		}
	})
}

// The roster forgets the devices of a member whose admission a settlement has dropped.
func TestRecordsOfAForgottenDeviceAreStillCopied(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("a", "1")
		s.Revoke(s.gw.Key)
		s.Roster = rostertest.New(s.Roster.Current().Hosts()...)
		s.Seats()[0].Restore(nil)
		for _, h := range s.Hosts {
			h.Start()
		}
		s.Await(time.Minute, "three full seats", func() bool { return s.Converged() && len(s.Seats()) == 3 && s.Latest().Records == 1 })
		s.expect(s.Gateway("owner"), "a", "1")
	})
}

func TestWriteBackIsOfTheBytesThatASeatHolds(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.grant(s.friend(false))
		seats, friend := s.Seats(), s.Gateway("friend")
		s.only(seats[:2]...)
		r, generation := s.next(s.gw, "a", "1")
		if _, err := s.gw.Put(s.t.Context(), s.Bucket, r, generation); err != nil {
			s.t.Fatal(err)
		}
		s.only(seats...)
		// The friend has a permit from a time when they could write.
		former, _ := record.Sign(s.Member("owner"), s.Bucket, index.Record{Grants: []index.Grant{s.friend(true)}}, 1, nil)
		policy, _ := record.Decode(former.Body)
		r.Detail = []byte("other")
		item, _ := record.Sign(s.Member("friend"), s.Bucket, r, generation, &policy.Issued[0])
		if status := s.submit(friend, seats[2], item, &seats[0].Key); status != wire.Denied {
			s.t.Fatalf("status %d", status)
		}
	})
}
