package index_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The hosts have begun with generations of a day.
func TestAGenerationLastsAsLongAsTheRosterSays(t *testing.T) {
	for _, c := range []struct{ homes, asleep int }{{3, 0}, {5, 0}, {5, 1}} {
		t.Run(fmt.Sprint(c.homes, " homes, ", c.asleep, " asleep"), func(t *testing.T) {
			play(t, indextest.Options{Homes: c.homes, Hints: true}, func(s scene) {
				s.put("a", "0")
				each(s.Seats()[:c.asleep], (*indextest.Host).Sleep)
				for _, length := range []time.Duration{time.Minute, 24 * time.Hour} {
					s.Roster.SetGeneration(length)
					time.Sleep(30 * time.Second)
					before := s.Latest()
					for i := range 20 {
						time.Sleep(30 * time.Second)
						s.within(3*time.Second, "a write", func() { s.put("a", fmt.Sprint(i)) })
					}
					epochs, generations := s.Latest().Epoch-before.Epoch, s.Latest().Generation-before.Generation
					if quick := length == time.Minute; epochs != generations || quick && generations < 8 || !quick && generations > 0 {
						s.t.Errorf("%d epochs and %d generations of %s in ten minutes", epochs, generations, length)
					}
				}
			})
		})
	}
}

// A proposer dies after another seat has voted to end a generation. The third must then vote for that too.
func TestABucketServesIfAHostDiesAsAShortGenerationEnds(t *testing.T) {
	for skipped := range uint64(2) {
		t.Run(fmt.Sprint(skipped, " generations later"), func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				s.put("a", "1")
				s.Roster.SetGeneration(time.Minute)
				due := s.Latest().Generation + 1 + skipped
				s.Await(5*time.Minute, "a short generation", func() bool { return s.Latest().Generation == due && s.Converged() })
				var proposer atomic.Pointer[indextest.Host]
				s.drop(func(from identity.Key, call rpc.Call) bool {
					for _, h := range s.Hosts {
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
