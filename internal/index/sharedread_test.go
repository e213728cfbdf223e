package index_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// readAtOnce has a gateway read many keys, each of which should have the given value.
func (s scene) readAtOnce(gw *indextest.Gateway, reads int, keyAndValue func(int) (string, string)) {
	var readers sync.WaitGroup
	for i := range reads {
		readers.Go(func() {
			key, want := keyAndValue(i)
			if got, err := s.getKnowing(gw, key); got != want || err != nil {
				s.t.Errorf("%s is %.20q, %v; want %.20q", key, got, err, want)
			}
		})
	}
	readers.Wait()
}

func readCalls(gw *indextest.Gateway) int {
	return gw.Endpoint.Calls(wire.Get.Method) + gw.Endpoint.Calls(wire.GetMany.Method)
}

func TestReadsThatShareARoundGetTheirOwnAnswers(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		values := []string{"", "small", strings.Repeat("large", wire.SmallRecord/4), "other"}
		for i, value := range values[1:] {
			s.put(fmt.Sprint(i+1), value)
		}
		gw := s.Gateway("owner")
		s.readAtOnce(gw, 200, func(i int) (string, string) { return fmt.Sprint(i % 4), values[i%4] })
		before := readCalls(gw)
		s.within(roundTrip+delay/2, "200 reads", func() {
			s.readAtOnce(gw, 200, func(i int) (string, string) { return fmt.Sprint(i % 2), values[i%2] })
		})
		if calls := readCalls(gw) - before; calls > 3*25 {
			s.t.Errorf("200 reads took %d calls", calls)
		}
	})
}

func TestAReadJoinsNoRoundThatHasLeft(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		gw := s.Gateway("owner")
		s.Net.SetDelayFunc(jitter)
		var others sync.WaitGroup
		others.Go(func() {
			for range 1000 {
				others.Go(func() { _, _ = s.getKnowing(gw, "k") })
				time.Sleep(5 * time.Millisecond)
			}
		})
		for i := range 10 {
			s.put("k", fmt.Sprint(i))
			s.expect(gw, "k", fmt.Sprint(i))
		}
		others.Wait()
		if gw.Endpoint.Calls(wire.GetMany.Method) == 0 {
			s.t.Error("no round was shared")
		}
	})
}

func TestASharedReadWritesBackWhatAMinorityHas(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("k", "old")
		seats := s.Seats()
		s.abandon(seats[0], "k", "failed")
		s.only(seats...)
		gw := s.seeing("owner", seats[:2]...)
		go s.readAtOnce(gw, 30, func(int) (string, string) { return "absent", "" })
		time.Sleep(time.Millisecond)
		s.expect(gw, "k", "failed")
		s.expect(s.seeing("owner", seats[1:]...), "k", "failed")
	})
}

func TestAStrangerIsDeniedSharedReads(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("k", "secret")
		stranger := s.Gateway("stranger")
		var readers sync.WaitGroup
		for range 40 {
			readers.Go(func() {
				_, err := s.getKnowing(stranger, "k")
				s.want(err, index.ErrDenied)
			})
		}
		readers.Wait()
	})
}

// Each gateway reads too seldom to share rounds of its own accord.
func TestACrowdSparesTheSeatsOfAHotBucket(t *testing.T) {
	long(t)
	const gateways, reads = 25, 200
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		var crowd []*indextest.Gateway
		for range gateways {
			crowd = append(crowd, s.Gateway("owner"))
		}
		var readers sync.WaitGroup
		for range reads {
			for _, gw := range crowd {
				readers.Go(func() { s.readAtOnce(gw, 1, func(int) (string, string) { return "k", "" }) })
			}
			time.Sleep(20 * time.Millisecond)
		}
		readers.Wait()
		calls := 0
		for _, gw := range crowd {
			calls += readCalls(gw)
		}
		if alone := 3 * gateways * reads; calls > alone*3/4 {
			s.t.Errorf("the crowd made %d calls, where reads alone take %d", calls, alone)
		}
	})
}

// The seats are frozen, and take a write that only one of them had. The change goes no further.
func TestSeatsThatHaveMergedAnswerOnlyForOtherNames(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("other", "1")
		straggler := s.unwritten("k", "straggler")
		s.drop(func(_ identity.Key, call rpc.Call) bool { return call.Method == wire.Probe.Method })
		for _, h := range s.Seats() {
			s.edit(h, func(tx *store.Tx) {
				frozen, _ := tx.State().Freeze(seat.Ballot{Round: 1, Boot: 1})
				tx.SetState(frozen)
				tx.Merge(straggler)
			})
		}
		s.within(roundTrip, "a read", func() { s.expect(s.gw, "other", "1") })
		s.refuses(s.gw, "k")
	})
}
