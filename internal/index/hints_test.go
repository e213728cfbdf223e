package index_test

import (
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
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
