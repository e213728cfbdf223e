package index_test

// Two sound seats of three serve while the third copies what it lacks.

import (
	"fmt"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// manyWrites is more than a host may lack when its epoch is frozen.
const manyWrites = copies.FewWrites + 20

// holdCopies has a host's copies take until the next call of drop.
func (s scene) holdCopies(h *indextest.Host) {
	s.drop(func(from identity.Key, call rpc.Call) bool {
		if from == h.Key && call.Method == wire.Survey.Method {
			for held := s.lost.Load(); s.lost.Load() == held && s.t.Context().Err() == nil; {
				time.Sleep(time.Second)
			}
		}
		return false
	})
}

// servesWithout has the bucket take writes for longer than any one change waits for a copy. It then lets the copy end.
func (s scene) servesWithout(laggard *indextest.Host) {
	for i := range 40 {
		s.within(8*time.Second, "a write", func() { s.put("a", fmt.Sprint(i)) })
		s.expect(s.gw, "many 0", "many 0")
		if st, _ := laggard.Seat(); st.Serving {
			s.t.Fatal("the seat that lacks records serves")
		}
		time.Sleep(20 * time.Second)
	}
	s.drop(nil)
	s.Await(time.Minute, "the third seat's return", func() bool { return among(s.Seats(), laggard.Key) && s.Converged() })
}

// cutPowerWithOneBehind has a seat miss many writes, and then starts all anew.
func (s scene) cutPowerWithOneBehind(laggard *indextest.Host) {
	laggard.Kill()
	s.fill("many ", manyWrites)
	each(s.Hosts, (*indextest.Host).Kill)
	s.holdCopies(laggard)
	start(s.Hosts...)
	time.Sleep(10 * time.Second)
}

func TestAfterAPowerCutTwoSeatsServeWhileTheThirdCatchesUp(t *testing.T) {
	long(t)
	for _, place := range []int{0, 2} {
		t.Run(fmt.Sprint("seat ", place), func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				laggard := s.Seats()[place]
				s.cutPowerWithOneBehind(laggard)
				s.servesWithout(laggard)
			})
		})
	}
}

// The laggard is one of the two seats that acknowledged a write, and the other's disk has gone back.
func TestASeatThatIsLeftToCatchUpStillGivesItsWrites(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		seats := s.Seats()
		r, generation := s.next(s.gw, "only", "there")
		item, _ := record.Sign(s.gw.Member, s.Bucket, r, generation, nil)
		s.plant(seats[2], s.Endorse(s.gw.Member, item))
		s.cutPowerWithOneBehind(seats[2])
		s.expect(s.gw, "only", "there")
	})
}

// A seat freezes its epoch if a conditional write is left in doubt. The first seat is waiting for the copy by then.
func TestAFrozenSeatDoesNotWaitForTheThirdsCopy(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		laggard := s.Seats()[2]
		s.cutPowerWithOneBehind(laggard)
		time.Sleep(20 * time.Second)
		second := s.Seats()[1]
		s.edit(second, func(tx *store.Tx) {
			frozen, _ := tx.State().Freeze(seat.Ballot{Round: 1, Boot: second.Server.Self.Boot})
			tx.SetState(frozen)
		})
		s.servesWithout(laggard)
	})
}

func TestTwoSeatsServeWhileTheThirdMendsItsIndex(t *testing.T) {
	long(t)
	for _, place := range []int{0, 2} {
		t.Run(fmt.Sprint("seat ", place), func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				s.fill("many ", manyWrites)
				s.Await(time.Minute, "agreement", s.Converged)
				mended := s.Seats()[place]
				s.holdCopies(mended)
				for mended.Server.Store.Status(s.Bucket.Partition()).Sum.Count > 0 {
					s.edit(mended, (*store.Tx).DropSome)
				}
				s.servesWithout(mended)
			})
		})
	}
}

func TestTwoSeatsServeAfterAPowerCutWhileAThirdThatLostItsSeatCatchesUp(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3, Hints: true, Generation: 5 * time.Minute}, func(s scene) {
		s.put("a", "1")
		laggard := s.Seats()[2]
		laggard.Kill()
		s.replaced(time.Hour, laggard)
		s.cutPowerWithOneBehind(laggard)
		s.servesWithout(laggard)
	})
}

func TestTwoSeatsOutlastASecondPowerCutWhileTheThirdRefillsItsDisk(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		laggard := s.Seats()[0]
		laggard.Restore(nil)
		s.cutPowerWithOneBehind(laggard)
		start(s.besides([]*indextest.Host{laggard})...)
		time.Sleep(10 * time.Second)
		s.servesWithout(laggard)
	})
}

func TestTheSecondSeatRestartsWhileTheThirdCatchesUp(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3, Hints: true, Generation: 2 * time.Minute}, func(s scene) {
		laggard := s.Seats()[2]
		s.cutPowerWithOneBehind(laggard)
		time.Sleep(20 * time.Second)
		s.Seats()[1].Start()
		s.servesWithout(laggard)
	})
}
