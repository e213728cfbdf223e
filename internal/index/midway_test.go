package index_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// Laptops restart, so the other seats begin to give their new runs a seat. Only the proposer has voted for that when
// they are revoked, and no quorum can do without it.
func TestAChangeEndsThoughItNamesLaptopsThatAreThenRevoked(t *testing.T) {
	for name, c := range map[string]struct {
		homes, revoked int
		then           func(*indextest.Host)
	}{
		"one of three, running": {3, 1, func(*indextest.Host) {}},
		"one of three, off":     {3, 1, (*indextest.Host).Kill},
		"two of three, running": {3, 2, func(*indextest.Host) {}},
		"two of five, off":      {5, 2, (*indextest.Host).Kill},
		"four of five, running": {5, 4, func(*indextest.Host) {}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: c.homes, Laptops: 2, Hints: true}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				seats, p := s.Seats(), s.Bucket.Partition()
				revoked := seats[len(seats)-c.revoked:]
				s.only(seats[:len(seats)/2+1]...)
				s.put("a", "2")
				s.drop(func(from identity.Key, call rpc.Call) bool {
					return call.Method == wire.Accept.Method && (call.To != from || from != seats[0].Key)
				})
				for _, h := range revoked {
					h.Start()
				}
				s.Await(time.Minute, "a vote", func() bool { return seats[0].Server.Store.Status(p).Accepted != nil })
				s.Dismiss(revoked...)
				for _, h := range revoked {
					c.then(h)
				}
				time.Sleep(10 * time.Second)
				s.drop(nil)
				s.switchOff(2*time.Minute, revoked...)
				s.expect(s.gw, "a", "2")
				s.put("b", "1")
			})
		})
	}
}

// The revocations come while the partitions change one after another.
func TestLaptopsThatAreRevokedWhilePartitionsAreFoundedStopNone(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3, Buckets: 200, Hints: true}, func(s scene) {
		founders := slices.Clone(s.Hosts)
		for _, h := range founders {
			time.Sleep(3 * time.Second)
			s.Dismiss(h)
		}
		s.Grow(3)
		s.Await(5*time.Minute, "every partition", func() bool {
			return !slices.ContainsFunc(s.Hosts[3:], func(h *indextest.Host) bool { return len(h.Server.Seats()) < len(s.All) || h.Server.Stranded() > 0 })
		})
	})
}

// With the fortieth home an epoch needs six seats. It joins while five are being voted for.
func TestSeatsVoteForAChoiceThatTheRosterHasOnlyJustOutdated(t *testing.T) {
	play(t, indextest.Options{Homes: 39, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		before := s.Latest().Epoch
		var proposals atomic.Int32
		proposed := make(chan struct{})
		s.drop(func(from identity.Key, call rpc.Call) bool {
			var order wire.Order
			if call.Method == wire.Accept.Method && call.To == from && codec.Unmarshal(call.Body, &order) == nil && order.News.Epoch == before && proposals.Add(1) == 1 {
				close(proposed)
			}
			return false
		})
		s.Seats()[4].Sleep()
		<-proposed
		s.Grow(1)
		s.Await(time.Minute, "the next epoch", func() bool { return s.Latest().Epoch > before })
		if n := proposals.Load(); n != 1 {
			t.Errorf("%d proposals", n)
		}
	})
}

// A write reaches one seat just before the freeze, and the others just after. That seat is the last to promise.
func TestAWriteThatAFreezeCutsInTwoIsCopiedOnce(t *testing.T) {
	for holder := 1; holder < 4; holder++ {
		t.Run(fmt.Sprint("seat ", holder), func(t *testing.T) {
			play(t, indextest.Options{Homes: 6, Hints: true}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				seats := s.Seats()
				r, generation := s.next(s.gw, "a", "2")
				var voting, surfaced, searched atomic.Bool
				freezing := make(chan struct{}, len(seats))
				s.drop(func(from identity.Key, call rpc.Call) bool {
					switch call.Method {
					case wire.Freeze.Method:
						select {
						case freezing <- struct{}{}:
						default:
						}
						if time.Sleep(roundTrip); call.To == seats[holder].Key {
							time.Sleep(10 * time.Millisecond)
						}
					case wire.Accept.Method:
						voting.Store(true)
					case wire.CopyAhead.Method:
						if voting.Load() {
							surfaced.Store(true)
						}
					case wire.Survey.Method:
						if call.Class != pace.Index && among(seats, from) {
							return true // a check may come at any time, and no catch-up is to spread the write
						}
						if from == seats[0].Key && call.To != seats[holder].Key && !voting.Load() {
							searched.Store(true)
						}
					case wire.Put.Method:
						return call.To != seats[holder].Key && !voting.Load()
					}
					return false
				})
				seats[4].Sleep()
				<-freezing
				if _, err := s.gw.Put(s.t.Context(), s.Bucket, r, generation); err != nil {
					s.t.Fatal(err)
				}
				s.replaced(time.Minute, seats[4])
				if surfaced.Load() || searched.Load() {
					t.Errorf("it surfaced only in the vote: %v; seats that lack it were searched: %v", surfaced.Load(), searched.Load())
				}
			})
		})
	}
}
