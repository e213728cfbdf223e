package index_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/codec"
	indexhost "keyroute.example/keyroute/internal/index/host"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// crowd waits until each host serves in all its partitions, and returns a host with many of them.
func (s scene) crowd() *indextest.Host {
	s.Await(3*time.Minute, "all partitions", func() bool {
		return !slices.ContainsFunc(s.Hosts, func(h *indextest.Host) bool {
			return slices.ContainsFunc(h.Server.Seats(), func(st indexhost.SeatStatus) bool { return !st.Serving })
		})
	})
	return s.Seats()[0]
}

func (s scene) handOver(h *indextest.Host, limit time.Duration) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), limit)
	defer cancel()
	if err := h.Server.Handover(ctx); err != nil {
		s.t.Fatal(err)
	}
}

func TestALeaverOnlyHearsOfItsEmptyPartitions(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 7, AllPartitions: true, Hints: true}, func(s scene) {
		s.put("a", "1")
		leaver := s.crowd()
		seats := len(leaver.Server.Seats())
		var calls atomic.Int32
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			if call.To == leaver.Key {
				calls.Add(1)
			}
			return false
		})
		s.handOver(leaver, 10*time.Second)
		if n := int(calls.Load()); n > seats/2 {
			t.Errorf("%d calls for %d seats", n, seats)
		}
		s.expect(s.gw, "a", "1")
	})
}

// Hundreds of empty partitions' votes would otherwise share the voters' processors and disks with the one that is in use.
func TestAPartitionWithRecordsIsHandedOverFirst(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 7, AllPartitions: true, Hints: true}, func(s scene) {
		s.put("a", "1")
		leaver := s.crowd()
		seats, inUse := len(leaver.Server.Seats()), s.Bucket.Partition()
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			var order wire.Order
			if call.Method.ID == wire.Freeze.ID && codec.Unmarshal(call.Body, &order) == nil && order.News.Partition == inUse {
				time.Sleep(time.Second)
			}
			return false
		})
		var leaving sync.WaitGroup
		leaving.Go(func() { s.handOver(leaver, 10*time.Second) })
		time.Sleep(900 * time.Millisecond)
		if moved := seats - len(leaver.Server.Seats()); moved > 0 {
			t.Errorf("%d of %d seats have moved before the one with records", moved, seats)
		}
		leaving.Wait()
	})
}

func TestALeaverThatIsToldNothingAsks(t *testing.T) {
	play(t, indextest.Options{Homes: 7}, func(s scene) {
		leaver := s.Seats()[0]
		s.drop(func(_ identity.Key, call rpc.Call) bool { return call.To == leaver.Key })
		s.handOver(leaver, 4*time.Second)
	})
}

func TestALeaverVotesIfTheOthersTurnOutTooFew(t *testing.T) {
	play(t, indextest.Options{Homes: 8}, func(s scene) {
		seats := s.Seats()
		seats[3].Sleep()
		seats[4].Sleep()
		s.handOver(seats[2], 10*time.Second)
	})
}

func TestAVoterWithoutRecordsRefusesSleepers(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		l := s.corrupt()
		proposal := l.recruit(l.honest[:3])
		// The voters have heard from these very runs, but not since they fell asleep.
		proposal.Receipts = nil
		l.honest[0].Sleep()
		l.honest = l.honest[1:]
		time.Sleep(2 * indextest.HintDelay)
		for _, answer := range l.order(wire.Accept, l.honest, l.prove(proposal, seat.Ballot{Round: 9})) {
			if answer.Vote != nil {
				t.Error("a seat voted for a sleeper, which has signed nothing")
			}
		}
	})
}

// A laptop that 0.4's rescue gave up comes back with a write that the seats lack, and is told to retire.
func TestALaptopThatRetiresLeavesItsWritesToBeFound(t *testing.T) {
	play(t, indextest.Options{Homes: 9, Hints: true, Level: level.Checks}, func(s scene) {
		gone := s.Seats()[:3]
		s.asEarlierRelease(s.giveUp(gone...)...)
		start(s.besides(gone[1:])...)
		time.Sleep(time.Minute)
		if !s.anyHostHas("late", "1") {
			s.t.Fatal("the laptop did not bring the write back")
		}
		s.Await(5*time.Minute, "retirement", func() bool { return s.retires(gone[0]) })
		gone[0].Kill()
		s.found("late", "1")
	})
}

func TestACarrierRetiresOnlyInTheMorning(t *testing.T) {
	long(t)
	play(t, large, func(s scene) {
		parkedReplica := s.park()[0]
		if s.retires(parkedReplica) {
			s.t.Fatal("a parked replica of a parked partition may be unplugged")
		}
		s.wakeAllBut()
		s.Await(3*time.Minute, "retirement", func() bool { return s.retires(parkedReplica) })
	})
}

func (s scene) retires(h *indextest.Host) bool {
	ctx, cancel := context.WithTimeout(s.t.Context(), 10*time.Second)
	defer cancel()
	return h.Server.Retire(ctx) == nil
}

// On Linux the clock stands still in a sleep, so the minute for which the host declines seats would all come after it.
func TestAHostThatWakesTakesSeatsAgain(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		s.put("a", "1")
		h := s.Seats()[0]
		if err := h.Server.Handover(s.t.Context()); err != nil {
			s.t.Fatal(err)
		}
		h.Sleep()
		time.Sleep(5 * time.Second)
		h.Wake()
		s.Await(30*time.Second, "its return", func() bool { return slices.Contains(s.Seats(), h) })
	})
}
