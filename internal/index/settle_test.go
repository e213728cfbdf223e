package index_test

import (
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

func TestAFailedCatchUpDoesNotWaitForTheNextCheck(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		seats := s.Seats()
		s.only(seats[:4]...)
		s.put("a", "1")
		time.Sleep(5 * time.Second) // for the write to give the last seat up
		var tries atomic.Int32
		s.drop(func(from identity.Key, call rpc.Call) bool {
			return call.Method == wire.Survey.Method && from == seats[4].Key && tries.Add(1) <= 2
		})
		s.Await(20*time.Second, "a first try", func() bool { return tries.Load() > 0 })
		s.Await(7*time.Second, "the third", s.Converged)
	})
}

// After a storm, the third copies of blocks can fill an uplink for a minute.
func TestASeatThatMissedManyWritesWaitsForNoBackgroundCopy(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.only(s.Seats()[:4]...)
		for i := range 4 {
			s.fill(string(rune('a'+i)), copies.FewWrites/2)
		}
		time.Sleep(5 * time.Second) // for the writes to give the last seat up
		s.drop(func(_ identity.Key, call rpc.Call) bool { return call.Class >= pace.Copy })
		s.Await(30*time.Second, "agreement", s.Converged)
	})
}

func TestASeatThatMissesTheNewsOfItsEpochIsSoonToldAgain(t *testing.T) {
	play(t, indextest.Options{Homes: 6}, func(s scene) {
		s.put("a", "1")
		seats := s.Seats()
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			return call.Method == wire.Exchange.Method && !among(seats, call.To)
		})
		s.handOver(seats[4], 2*time.Second)
		s.drop(nil)
		s.Await(3*time.Second, "five seats", s.Converged)
	})
}

func TestASeatThatNeverAgreesCostsFewChecks(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		seats := s.Seats()
		s.only(seats[:4]...)
		s.put("a", "1")
		var checks atomic.Int32
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			if call.Method == wire.Check.Method && call.To == seats[4].Key {
				checks.Add(1)
			}
			return call.Method == wire.Survey.Method || call.Method == wire.Put.Method
		})
		time.Sleep(5 * time.Minute)
		if n := checks.Load(); s.Converged() || n > 120 {
			t.Errorf("%d checks in five minutes; agreed: %v", n, s.Converged())
		}
	})
}
