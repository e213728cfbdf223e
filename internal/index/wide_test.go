package index_test

// How a wide epoch changes when many laptops go or come at once.

import (
	"slices"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/outlook"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// playWide begins with 16 seats and two standbys.
func playWide(t *testing.T, script func(s scene)) {
	play(t, indextest.Options{Homes: 40, Hints: true, Generation: outlook.SettleShare * time.Minute}, func(s scene) {
		s.put("a", "1")
		s.awaitSeats(16)
		time.Sleep(20 * time.Second) // for the standbys
		script(s)
		s.expect(s.gw, "a", "1")
	})
}

func TestNoSeatOutbidsOneThatIsFinishingItsChange(t *testing.T) {
	playWide(t, func(s scene) {
		seats := s.Seats()
		var mu sync.Mutex
		var bidders []identity.Key
		s.drop(func(from identity.Key, call rpc.Call) bool {
			mu.Lock()
			if call.Method == wire.Freeze.Method && !slices.Contains(bidders, from) {
				bidders = append(bidders, from)
			}
			frozen := len(bidders) > 0
			mu.Unlock()
			if call.Method == wire.Accept.Method {
				time.Sleep(12 * time.Second)
			}
			// The first seat's attempts fail until a later one has taken its turn.
			return !frozen && call.Method == wire.Probe.Method && from == seats[0].Key
		})
		seats[15].Sleep()
		s.replaced(time.Minute, seats[15])
		s.drop(nil)
		mu.Lock()
		defer mu.Unlock()
		if len(bidders) != 1 {
			s.t.Errorf("%d seats froze the epoch", len(bidders))
		}
	})
}

func TestLaptopsThatHaveJustComeBackWaitForTheirSeatsInOneChange(t *testing.T) {
	playWide(t, func(s scene) {
		away := s.replicaSet()[11:]
		each(away, (*indextest.Host).Sleep)
		s.awaitSeats(12)
		time.Sleep(2 * time.Minute)
		before := s.Latest().Epoch
		for _, h := range away {
			h.Start()
			time.Sleep(5 * time.Second)
		}
		if s.Latest().Epoch != before {
			s.t.Errorf("they were seated at once: %+v", s.Latest())
		}
		s.awaitSeats(16)
		if changes := s.Latest().Epoch - before; changes != 1 {
			s.t.Errorf("that took %d changes", changes)
		}
	})
}
