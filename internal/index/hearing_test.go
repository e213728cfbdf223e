package index_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The seats go back to the founders, so the chain leaves out the epoch that an idle gateway knows. Most of that
// epoch's seats sleep, and cannot say that it has ended. Strict epochs of this size have so many votes that they need no hearing.
func TestIdleGatewayDoesNotWaitForItsSleepingSeats(t *testing.T) {
	play(t, indextest.Options{Homes: 15, Hints: true, Level: level.Checks}, func(s scene) {
		s.put("a", "1")
		ranked := s.ranked()
		oneByOne := func(do func(*indextest.Host), hosts []*indextest.Host) {
			for _, h := range hosts {
				do(h)
				time.Sleep(time.Minute)
			}
		}
		oneByOne((*indextest.Host).Sleep, ranked[:4])
		s.expect(s.gw, "a", "1")
		oneByOne((*indextest.Host).Wake, ranked[:4])
		oneByOne((*indextest.Host).Sleep, ranked[7:11])
		asked := make(chan identity.Key, 100)
		s.drop(func(from identity.Key, call rpc.Call) bool {
			if from == s.gw.Key && call.Method == wire.Exchange.Method {
				asked <- call.To
			}
			return false
		})
		s.within(4*roundTrip, "the read", func() { s.expect(s.gw, "a", "1") })
		if n := len(asked); n == 0 || n > 2*len(s.Seats()) {
			s.t.Errorf("the hearing asked %d hosts", n)
		}
	})
}

// The host that wakes must hold a hearing for each partition before it can take a seat, and the next lid soon closes.
func TestAWakerTakesEverySeatThoughMostOfTheRankingSleeps(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 10, Buckets: 40, Hints: true}, func(s scene) {
		write := func() {
			if tried, failed := s.writeFor(time.Second / 2); len(failed) > 0 {
				s.t.Fatalf("%d of %d writes failed: %v", len(failed), tried, failed[0])
			}
		}
		write()
		for _, h := range s.Hosts[:7] {
			h.Sleep()
			time.Sleep(20 * time.Second)
		}
		for i, h := range s.Hosts[:3] {
			h.Wake()
			time.Sleep(12 * time.Second)
			s.Hosts[7+i].Sleep()
			time.Sleep(12 * time.Second)
			write()
		}
	})
}

func TestHearingsDoNotEachWaitForEverySleeper(t *testing.T) {
	play(t, indextest.Options{Homes: 10, Hints: true}, func(s scene) {
		each(s.Hosts[3:], (*indextest.Host).Sleep)
		time.Sleep(time.Minute)
		judge := s.Hosts[0].Server.Jury
		s.within(10*time.Second, "fifty hearings", func() {
			var hearings sync.WaitGroup
			for p := range uint16(50) {
				hearings.Go(func() {
					h := judge.Open(p)
					if judge.Hear(s.t.Context(), h, func() bool { return false }); len(h.Said) != 3 {
						s.t.Errorf("%d hosts were heard", len(h.Said))
					}
				})
			}
			hearings.Wait()
		})
	})
}

func TestANewcomerLearnsEveryPartitionThatRanksIt(t *testing.T) {
	play(t, indextest.Options{Homes: 8, Buckets: 40, Hints: true}, func(s scene) {
		time.Sleep(time.Minute)
		s.Grow(1)
		s.Await(5*time.Minute, "its acquaintance", func() bool {
			return !slices.ContainsFunc(s.All, func(b index.Bucket) bool { return s.Hosts[8].Server.Store.Status(b.Partition()).Config.Epoch == 0 })
		})
	})
}

func TestTheRankingHearsOfAnEmptyPartitionsLaterEpochs(t *testing.T) {
	play(t, indextest.Options{Homes: 9, Hints: true}, func(s scene) {
		s.Seats()[0].Start()
		s.Await(time.Hour, "the news", func() bool {
			return !slices.ContainsFunc(s.Hosts, func(h *indextest.Host) bool { return h.Server.Store.Status(s.Bucket.Partition()).Config.Epoch < 2 })
		})
	})
}

func TestAnEmptiedSeatCatchesUpThoughOnlyTwoOtherHomesAreAwake(t *testing.T) {
	for _, homes := range []int{4, 5, 7, 9} {
		for emptied := range 3 {
			t.Run(fmt.Sprint("seat ", emptied, " among ", homes, " homes"), func(t *testing.T) {
				play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
					seats := s.downToThree()
					s.drop(nil)
					time.Sleep(time.Minute)
					seats[emptied].Restore(nil)
					seats[emptied].Start()
					time.Sleep(time.Minute)
					seats[(emptied+1)%3].Kill()
					s.expect(s.gw, "a", "new")
					s.put("b", "1")
				})
			})
		}
	}
}
