package index_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The change needs all three seats. It fails for so long that they ration their promises, and each does so at its own times.
func TestManyStewardsDoNotShareTheSeatsOut(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			play(t, indextest.Options{Seed: seed, Homes: 3, Hints: true}, func(s scene) {
				s.put("a", "1")
				seats, began := s.Seats(), time.Now()
				s.drop(func(_ identity.Key, call rpc.Call) bool {
					turn := seats[int(time.Since(began)/time.Second)%len(seats)]
					return call.Method == wire.Accept.Method || call.Method == wire.Freeze.Method && call.To != turn.Key
				})
				start(seats...)
				s.Grow(15)
				s.Dismiss(seats...)
				time.Sleep(90 * time.Second)
				s.drop(nil)
				s.Await(20*time.Second, "the change", func() bool {
					return s.Converged() && !slices.ContainsFunc(s.Seats(), func(h *indextest.Host) bool { return among(seats, h.Key) })
				})
				s.expect(s.gw, "a", "1")
			})
		})
	}
}
