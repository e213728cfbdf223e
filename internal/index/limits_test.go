package index_test

// Faults beyond what a quorum allows for.

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// Five seats of eight say that the bucket is empty.
func TestAMajorityOfSeatsHidesNoWrite(t *testing.T) {
	if knownbug.Open(t, "most-seats", "an acknowledged write reads as") {
		return
	}
	play(t, indextest.Options{Homes: 12}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		seats := s.Seats()
		chain, gang := s.chainOf(seats[0]), s.Turn(seats[:5]...)
		gang.Claim(s.t.Context(), gang.Sign(chain, chain.Epoch()+1, gang.Hosts...))
		if got, err := s.get(s.Gateway("owner"), "a"); err == nil && got != "1" {
			s.t.Fatalf("an acknowledged write reads as %q", got)
		}
	})
}

func TestTwoOldDisksGiveNoOldAnswer(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("a", "old")
		seats := s.Seats()
		time.Sleep(time.Minute)
		synctest.Wait()
		disks := [][]byte{seats[0].Disk(), seats[1].Disk()}
		s.only(seats[:2]...)
		s.put("a", "new")
		for i, disk := range disks {
			seats[i].Restore(disk)
		}
		seats[0].Start()
		seats[1].Start()
		s.drop(nil)
		if got, err := s.get(s.Gateway("owner"), "a"); err == nil && got != "new" {
			s.t.Fatalf("an acknowledged write reads as %q", got)
		}
	})
}

func TestABucketAnswersThoughMostOfItsSeatsSleepAtOnce(t *testing.T) {
	if knownbug.Open(t, "lids-at-once", "laptops are asleep") {
		return
	}
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		s.put("a", "1")
		for _, h := range s.Seats()[:4] {
			h.Sleep()
		}
		time.Sleep(2 * time.Minute)
		s.expect(s.gw, "a", "1")
	})
}

func TestThreeSeatsGoOnAfterAPowerCutOnceAFullDiskHasRoom(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		each(s.Hosts, (*indextest.Host).Kill)
		s.Hosts[0].Start()
		s.Hosts[0].SetFull(true)
		each(s.Hosts[1:], (*indextest.Host).Start)
		time.Sleep(time.Minute)
		s.refuses(s.gw, "a")
		s.Hosts[0].SetFull(false)
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "1")
	})
}

func TestAMajorityOfSeatsHidesNoWriteFromADeviceThatHasSeenIt(t *testing.T) {
	play(t, indextest.Options{Homes: 12}, func(s scene) {
		reader := s.Gateway("owner")
		s.put("a", "1")
		s.expect(reader, "a", "1")
		time.Sleep(time.Minute)
		seats := s.Seats()
		chain, gang := s.chainOf(seats[0]), s.Turn(seats[:5]...)
		gang.Claim(s.t.Context(), gang.Sign(chain, chain.Epoch()+1, gang.Hosts...))
		for _, gw := range []*indextest.Gateway{s.gw, reader} {
			if got, err := s.getKnowing(gw, "a"); err == nil && got != "1" {
				s.t.Fatalf("an acknowledged write reads as %q", got)
			}
		}
	})
}

// The seats that answer first are the one that forgets, and two that the write has missed. Of five, three take a write.
func TestADeviceWaitsForASeatThatHasItsOwnWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		seats := s.Seats()
		old, _ := s.gw.Get(s.t.Context(), s.Bucket, name("a"))
		s.only(seats[:3]...)
		s.put("a", "2")
		answerWith(seats[2], wire.Get, func(identity.Key, uint64, wire.GetRequest) wire.GetReply {
			return wire.GetReply{Stamp: old.Record.Entry.Stamp}
		})
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			if call.Method == wire.Get.Method && among(seats[:2], call.To) {
				time.Sleep(4 * roundTrip)
			}
			return call.Method == wire.Survey.Method
		})
		if got, err := s.getKnowing(s.gw, "a"); got != "2" || err != nil {
			s.t.Fatalf("a is %q, %v", got, err)
		}
	})
}

// This checks the harness. Every seat says that it has no record.
func TestAGatewayThatForgetsShowsAStaleAnswer(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		for _, h := range s.Seats() {
			answerWith(h, wire.Get, func(identity.Key, uint64, wire.GetRequest) wire.GetReply { return wire.GetReply{} })
		}
		if got, err := s.getKnowing(s.gw, "a"); !errors.Is(err, index.ErrWentBack) {
			s.t.Fatalf("a is %q, %v; want a refusal", got, err)
		}
		s.expect(s.gw, "a", "")
	})
}

// Any three seats of four include one of the two whole ones, so no write is missing.
func TestTwoWholeSeatsOfFourRefillTwoEmptiedDisks(t *testing.T) {
	if knownbug.Open(t, "two-emptied-disks", "too few of the homes") {
		return
	}
	play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
		s.put("a", "1")
		emptied := s.Seats()[:2]
		each(emptied, func(h *indextest.Host) { h.Restore(nil) })
		start(emptied...)
		time.Sleep(5 * time.Minute)
		s.expect(s.gw, "a", "1")
	})
}
