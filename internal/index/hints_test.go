package index_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

func TestCandidatesThatWakeAreNotPingedAndCanTakeSeats(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Laptops: 3, Hints: true}, func(s scene) {
		s.put("a", "1")
		seats := s.Seats()
		others := func(do func(*indextest.Host)) {
			for _, h := range s.Hosts {
				if !among(seats, h.Key) {
					do(h)
				}
			}
		}
		others((*indextest.Host).Sleep)
		time.Sleep(time.Minute)
		var pings atomic.Int32
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			if call.Method == wire.Check.Method && !among(seats, call.To) {
				pings.Add(1)
			}
			return false
		})
		others((*indextest.Host).Wake)
		time.Sleep(3 * time.Second)
		if n := int(pings.Load()); n > len(s.Hosts)/2 {
			t.Errorf("%d pings", n)
		}
		seats[1].Sleep()
		s.replaced(4*time.Second, seats[1])
	})
}

func TestAProposerThatReachesFewCandidatesIsNotRefusedOverAndOver(t *testing.T) {
	play(t, indextest.Options{Homes: 16, Hints: true}, func(s scene) {
		seats := s.widen(10)
		ranked := ranking.New(s.Roster).Of(s.Latest().Partition).Hosts
		for _, best := range ranked[len(seats):][:4] {
			s.Net.Cut(seats[0].Key, best)
		}
		time.Sleep(time.Minute)
		var accepts atomic.Int32
		s.drop(func(from identity.Key, call rpc.Call) bool {
			if call.Method == wire.Accept.Method && from == seats[0].Key {
				accepts.Add(1)
			}
			return false
		})
		seats[4].Sleep()
		time.AfterFunc(15*time.Second, s.Net.Heal)
		s.replaced(30*time.Second, seats[4])
		if n := int(accepts.Load()); n > 2*len(seats) {
			t.Errorf("it asked for %d votes, more than two changes take", n)
		}
	})
}

func TestRoundsThatAreHeldUpRepeatFewCalls(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.put("a", "1")
		var calls atomic.Int32
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			return call.Method == wire.Get.Method && calls.Add(1) > 0
		})
		const rounds = 40
		var group sync.WaitGroup
		for range rounds {
			group.Go(func() { _, _ = s.get(s.gw, "a") })
		}
		group.Wait()
		if n := calls.Load(); n > rounds*10 {
			t.Errorf("%d calls for %d rounds", n, rounds)
		}
		s.drop(nil)
		s.within(time.Second, "the next read", func() { s.expect(s.gw, "a", "1") })
	})
}
