package index_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

func TestAReadIsOneRoundWhicheverTwoSeatsAreSilent(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.put("small", "1")
		large := strings.Repeat("x", 2*wire.SmallRecord)
		s.put("large", large)
		seats := s.Seats()
		for i := range seats {
			gw := s.Gateway("owner")
			s.expect(gw, "other", "")
			s.confine(gw, seats[i], seats[(i+1)%5], seats[(i+2)%5])
			s.within(roundTrip, "a small record", func() { s.expect(gw, "small", "1") })
			s.within(4*roundTrip, "a large record", func() { s.expect(gw, "large", large) })
		}
	})
}

func TestAHintComesBeforeTheQuorum(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		reader := s.Gateway("owner")
		s.put("k", "old")
		s.expect(reader, "k", "old")
		s.put("k", "new")
		time.Sleep(time.Second)
		s.confine(reader, s.Seats()[0])
		var hints []string
		_, err := reader.GetHinted(s.t.Context(), s.Bucket, name("k"), func(r index.Record) { hints = append(hints, string(r.Entry.Summary)) })
		if err == nil || strings.Join(hints, " ") != "old new" {
			s.t.Fatalf("one seat gave the hints %q and the error %v", hints, err)
		}
	})
}

func TestReadsMakeNoSpareCallsWhileSeatsAreSlow(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.Net.SetDelay(300 * time.Millisecond)
		for range 20 {
			s.expect(s.gw, "k", "")
		}
		before := s.gw.Endpoint.Calls(wire.Get.Method)
		if s.expect(s.gw, "k", ""); s.gw.Endpoint.Calls(wire.Get.Method)-before != 3 {
			s.t.Fatal(s.gw.Endpoint.Calls(wire.Get.Method)-before, "calls")
		}
	})
}

// Calls to further seats, reports of silent ones and searches for new ones would all feed the overload.
func TestAnOverloadCausesFewFurtherCalls(t *testing.T) {
	play(t, indextest.Options{Homes: 9, Hints: true}, func(s scene) {
		s.Net.SetDelay(300 * time.Millisecond)
		for range 20 {
			s.expect(s.gw, "k", "")
		}
		s.Net.SetDelayFunc(func(from, _ identity.Key) time.Duration {
			if from == s.gw.Key {
				return 5 * time.Second
			}
			return 0
		})
		const reads = 300
		calls := s.gw.Endpoint.Calls
		gets, others := calls(wire.Get.Method), calls(wire.Suspect.Method)+calls(wire.Exchange.Method)
		var group sync.WaitGroup
		for range reads {
			group.Go(func() { s.expect(s.gw, "k", "") })
		}
		group.Wait()
		gets, others = calls(wire.Get.Method)-gets, calls(wire.Suspect.Method)+calls(wire.Exchange.Method)-others
		if gets > 4*reads || others > 0 { // a majority, and a quarter of a call for each answer
			s.t.Errorf("%d reads of five seats made %d calls, and %d others", reads, gets, others)
		}
	})
}

// A much-read bucket's answers can fill a seat's part of its home's line, and then hold up the change of seats.
func TestReadersSpareASeatWhoseAnswersQueue(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 5, Delay: 20 * time.Millisecond}, func(s scene) {
		const reads = 1000
		var readers []*indextest.Gateway // so many that none shares its rounds
		for range 25 {
			readers = append(readers, s.Gateway("owner"))
		}
		calls := func(gap time.Duration) (calls int) {
			for _, gw := range readers {
				calls -= readCalls(gw)
			}
			var group sync.WaitGroup
			for i := range reads {
				group.Go(func() { s.expect(readers[i%len(readers)], "k", "") })
				time.Sleep(gap)
			}
			group.Wait()
			for _, gw := range readers {
				calls += readCalls(gw)
			}
			return calls
		}
		s.Hosts[0].Endpoint.SetBacklog(time.Second)
		if n := calls(20 * time.Millisecond); n < 5*reads {
			s.t.Errorf("at a usual rate, %d reads of five seats made only %d calls", reads, n)
		}
		calls(time.Millisecond) // the seat allows a burst first
		if n := calls(time.Millisecond); n > reads*41/10 {
			s.t.Errorf("with one seat of five busy, %d reads made %d calls", reads, n)
		}
		for _, h := range s.Hosts {
			h.Endpoint.SetBacklog(time.Second)
		}
		if n := calls(time.Millisecond); n > reads*33/10 {
			s.t.Errorf("with every seat busy, %d reads made %d calls", reads, n)
		}
		for _, h := range s.Hosts {
			h.Endpoint.SetBacklog(0)
		}
		time.Sleep(10 * time.Second)
		if n := calls(time.Millisecond); n < 5*reads {
			s.t.Errorf("once the lines were free, %d reads made only %d calls", reads, n)
		}
	})
}

// A group of reads goes on through its list after one has failed. With a bucket's worth of names, their calls would
// cut the gateway off.
func TestAnAbandonedReadSendsNothing(t *testing.T) {
	play(t, indextest.Options{Homes: 6}, func(s scene) {
		s.put("a", "1")
		ctx, cancel := context.WithCancel(s.t.Context())
		cancel()
		before := s.gw.Endpoint.Calls(wire.Get.Method)
		for range 100 {
			if _, err := s.gw.Get(ctx, s.Bucket, name("a")); !errors.Is(err, context.Canceled) {
				s.t.Fatal(err)
			}
		}
		time.Sleep(time.Second)
		if calls := s.gw.Endpoint.Calls(wire.Get.Method) - before; calls > 0 {
			s.t.Errorf("%d calls", calls)
		}
	})
}
