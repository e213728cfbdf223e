package index_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The follower has missed a deletion and its expiry. A failed write on one seat makes it read the name, and the
// majority that answers has no record.
func TestAFollowerDropsANameThatAReadFindsAbsent(t *testing.T) {
	playKeptAndFleeting(t, indextest.Options{Homes: 3, Generation: generation}, func(s scene) {
		s.put("k", "1")
		seats := s.Seats()
		follower, l := s.Gateway("owner"), &listing{}
		s.follow(follower, l)
		s.put("k", "")
		s.age(seat.TombstoneGenerations)
		if !s.fleeting {
			s.age(2) // the deleted record is kept for a generation more, and the tombstone goes in the next
		}
		s.Await(time.Minute, "expiry", func() bool { return s.Converged() && s.Latest().Records == 0 })
		s.abandon(seats[0], "k", "failed")
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			return call.Method == wire.Survey.Method || call.Method == wire.Put.Method ||
				call.Method == wire.Scan.Method && call.To == seats[2].Key || call.Method == wire.Get.Method && call.To == seats[0].Key
		})
		if s.follow(follower, l); !l.entries[name("k")].Deleted {
			s.t.Fatalf("the follower still has %q", l.entries[name("k")].Summary)
		}
	})
}

// Of the seats that answer the follower, only one has the acknowledged write.
func TestAFollowerMissesNoWriteThatMostOfItsSeatsLack(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.put("k", "1")
		time.Sleep(time.Minute)
		seats, follower, l := s.Seats(), s.Gateway("owner"), &listing{}
		s.follow(follower, l)
		s.only(seats[:3]...)
		s.put("k", "2")
		s.drop(func(_ identity.Key, call rpc.Call) bool { return call.Method == wire.Survey.Method })
		s.confine(follower, seats[2:]...)
		if s.follow(follower, l); string(l.entries[name("k")].Summary) != "2" {
			s.t.Fatalf("the follower has %q", l.entries[name("k")].Summary)
		}
	})
}
