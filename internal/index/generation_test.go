package index_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// Some hosts' generations last a minute, and the others' a day.
func TestAGenerationLastsAsLongAsAQuorumSays(t *testing.T) {
	for _, c := range []struct {
		homes, short int
		asleep       []int
		quick        bool
	}{
		{3, 1, nil, false}, {3, 1, []int{2}, false}, {4, 2, nil, false}, {5, 2, nil, false},
		{3, 2, nil, true}, {5, 3, nil, true}, {5, 3, []int{0}, false}, {3, 2, []int{0}, false},
	} {
		t.Run(fmt.Sprint(c.short, " of ", c.homes, " are short, asleep ", c.asleep), func(t *testing.T) {
			play(t, indextest.Options{Homes: c.homes, Hints: true}, func(s scene) {
				s.put("a", "0")
				seats := s.Seats()
				for _, h := range seats[:c.short] {
					h.Stop()
					h.Generation = time.Minute
					h.Resume()
					time.Sleep(5 * time.Second)
				}
				for _, i := range c.asleep {
					seats[i].Sleep()
				}
				time.Sleep(30 * time.Second)
				before := s.Latest()
				for i := range 20 {
					time.Sleep(30 * time.Second)
					s.within(3*time.Second, "a write", func() { s.put("a", fmt.Sprint(i)) })
				}
				epochs, generations := s.Latest().Epoch-before.Epoch, s.Latest().Generation-before.Generation
				if epochs != generations || c.quick && generations < 8 || !c.quick && generations > 0 {
					s.t.Errorf("%d epochs and %d generations in ten minutes", epochs, generations)
				}
			})
		})
	}
}

// Two hosts' generations last a minute, and the third's a day. One of the two dies after the other has voted to end a
// generation. The third refuses every other such proposal, so two generations in a row are tried.
func TestABucketServesIfAHostDiesAsAShortGenerationEnds(t *testing.T) {
	if knownbug.Sometimes(t, "mixed-generations-freeze", "no answer with two seats of three") {
		return
	}
	for skipped := range uint64(2) {
		t.Run(fmt.Sprint(skipped, " generations later"), func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				s.put("a", "1")
				short := s.Seats()[:2]
				for _, h := range short {
					h.Stop()
					h.Generation = time.Minute
					h.Resume()
					time.Sleep(5 * time.Second)
				}
				due := s.Latest().Generation + 1 + skipped
				s.Await(5*time.Minute, "a short generation", func() bool { return s.Latest().Generation == due && s.Converged() })
				var proposer atomic.Pointer[indextest.Host]
				s.drop(func(from identity.Key, call rpc.Call) bool {
					for _, h := range short {
						if h.Key == from && call.Method == wire.Accept.Method {
							proposer.CompareAndSwap(nil, h)
							return call.To == from // so that it decides nothing before it dies
						}
					}
					return false
				})
				s.Await(2*time.Minute, "a proposal", func() bool { return proposer.Load() != nil })
				time.Sleep(delay + time.Millisecond)
				proposer.Load().Kill()
				s.drop(nil)
				time.Sleep(time.Minute)
				if got, err := s.get(s.gw, "a"); err != nil || got != "1" {
					s.t.Fatalf("no answer with two seats of three: %q, %v", got, err)
				}
			})
		})
	}
}
