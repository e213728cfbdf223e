package index_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

func (s scene) except(hosts ...*indextest.Host) []*indextest.Host {
	return slices.DeleteFunc(slices.Clone(s.Hosts), func(h *indextest.Host) bool { return slices.Contains(hosts, h) })
}

// switchOff waits until the seats have left the removed laptops and no host says to keep those running, and ends them.
func (s scene) switchOff(limit time.Duration, removed ...*indextest.Host) {
	s.t.Helper()
	s.replaced(limit, removed...)
	s.Await(time.Minute, "leave to switch them off", func() bool {
		return !slices.ContainsFunc(s.except(removed...), func(h *indextest.Host) bool { return h.Server != nil && h.Server.Stranded() > 0 })
	})
	for _, h := range removed {
		h.Kill()
	}
}

func (s scene) refusesToWrite(key string) {
	s.t.Helper()
	entry := index.Entry{Name: name(key), Stamp: index.Lookup{}.Next()}
	if _, err := s.gw.Put(s.t.Context(), s.Bucket, index.Record{Entry: entry}, 1); !errors.Is(err, index.ErrNoQuorum) {
		s.t.Fatalf("a write of %s: %v; want a refusal", key, err)
	}
}

func TestAPartitionLeavesRemovedLaptopsThatHoldEverySeat(t *testing.T) {
	for name, c := range map[string]struct {
		homes int
		then  func(s scene, removed []*indextest.Host)
	}{
		"of eleven homes": {11, func(scene, []*indextest.Host) {}},
		"of eight homes":  {8, func(scene, []*indextest.Host) {}},
		"of fifty homes":  {50, func(scene, []*indextest.Host) {}},
		"after a power cut": {11, func(s scene, _ []*indextest.Host) {
			for _, h := range s.Hosts {
				h.Start()
			}
		}},
		"two of them dead": {11, func(_ scene, removed []*indextest.Host) {
			removed[0].Kill()
			removed[len(removed)-1].Kill()
		}},
		"asleep for an hour": {11, func(_ scene, removed []*indextest.Host) {
			for _, h := range removed {
				h.Sleep()
			}
			time.Sleep(time.Hour)
			for _, h := range removed {
				h.Wake()
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: c.homes, Hints: true}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				removed := s.Seats()
				s.only(removed[len(removed)-s.majority():]...) // the others miss it, and cannot copy it once they are removed
				s.put("a", "2")
				s.Dismiss(removed...)
				s.drop(nil)
				c.then(s, removed)
				s.switchOff(3*time.Minute, removed...)
				s.expect(s.gw, "a", "2")
				s.put("b", "1")
				s.expect(s.Gateway("owner"), "b", "1")
			})
		})
	}
}

func TestAPartitionLeavesRemovedLaptopsWhoseFellowSeatsAreDead(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		s.put("a", "1")
		seats := s.Seats()
		kill(seats[:3]...)
		s.Dismiss(seats[3:]...)
		s.switchOff(time.Minute, seats[3:]...)
		s.expect(s.gw, "a", "1")
	})
}

func TestRemovedLaptopsAloneAcknowledgeNoWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		s.put("a", "by day")
		removed := s.ranked()[4:]
		s.bedtime(removed...)
		s.put("a", "at night")
		s.Dismiss(removed...)
		s.refusesToWrite("b")
		s.expect(s.gw, "a", "at night")
		time.Sleep(time.Hour)
		s.wakeAllBut()
		s.put("b", "in the morning")
		s.switchOff(time.Minute, removed...)
		s.expect(s.Gateway("owner"), "a", "at night")
		s.expect(s.Gateway("owner"), "b", "in the morning")
	})
}

func TestAWriteNeedsTwoAdmittedSeats(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("a", "1")
		seats := s.Seats()
		seats[0].Sleep()
		s.Dismiss(seats[1])
		s.refusesToWrite("b")
		s.expect(s.gw, "a", "1")
		seats[0].Wake()
		s.put("b", "1")
	})
}

// The gateway may not have heard of the removals.
func TestASeatOfAStrandedEpochStoresNoWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		r, generation := s.next(s.gw, "a", "1")
		seats := s.Seats()
		s.Dismiss(seats...)
		_, _ = s.gw.Put(s.t.Context(), s.Bucket, r, generation)
		for _, h := range seats {
			if st, _ := h.Seat(); st.Records > 0 {
				s.t.Fatal("a removed laptop stored it")
			}
		}
	})
}

// No host that is admitted has ever heard of the partitions.
func TestNewLaptopsTakeOverFromRevokedFounders(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Buckets: 40, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		founders := slices.Clone(s.Hosts)
		s.Dismiss(founders...)
		s.Grow(3)
		s.Await(time.Second, "word of the work", func() bool { return s.Hosts[3].Server.Stranded() > 0 })
		s.switchOff(time.Minute, founders...)
		s.expect(s.gw, "a", "1")
		for _, h := range s.Hosts[3:] {
			if seats := len(h.Server.Seats()); seats != len(s.All) {
				s.t.Errorf("a new laptop has %d seats", seats)
			}
		}
	})
}

// Calls to a laptop that has long been off are minutes apart, so the hosts would say for that long that nothing needs it.
func TestAHostThatAsksARemovedLaptopKnowsAtOnceWhatRestsOnIt(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		founders := slices.Clone(s.Hosts)
		each(founders, (*indextest.Host).Kill)
		s.Dismiss(founders...)
		s.Grow(3)
		time.Sleep(time.Hour)
		asker := s.Hosts[3].Indexes
		if asker.AskRemoved(s.t.Context(), founders[0].Key) {
			s.t.Fatal("a laptop that is off has answered")
		}
		founders[0].Start()
		if asker.Stranded() > 0 || !asker.AskRemoved(s.t.Context(), founders[0].Key) || asker.Stranded() == 0 {
			s.t.Errorf("it knows of %d partitions", asker.Stranded())
		}
	})
}

func TestOnlyAHostThatWouldKnowSpeaksForARemovedLaptopsPartition(t *testing.T) {
	for name, all := range map[string]bool{"one seat is removed": false, "all are": true} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: 50, Hints: true}, func(s scene) {
				s.put("a", "1")
				seats := s.Seats()
				each(s.except(seats[0]), (*indextest.Host).Kill)
				knows := func(key identity.Key) bool { return among(seats[1:], key) }
				if s.Dismiss(seats[0]); all {
					s.Dismiss(seats[1:]...)
					knows = ranking.ListOf(s.Roster.Current(), s.Bucket.Partition()).Has
				}
				others := func(key identity.Key) bool { return !knows(key) && key != seats[0].Key }
				if x := seats[0].Indexes; x.IsSpokenFor(others) || !x.IsSpokenFor(knows) {
					s.t.Errorf("spoken for by the others: %v", x.IsSpokenFor(others))
				}
			})
		})
	}
}

func TestAParkedPartitionLeavesRemovedCarriers(t *testing.T) {
	long(t)
	play(t, large, func(s scene) {
		p := s.Bucket.Partition()
		parked := s.park()[0].Server.Store.Status(p).Config
		parkedReplicas := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *indextest.Host) bool { return !parked.Carries(h.Server.Store.Status(p).Sum) })
		s.Dismiss(parkedReplicas...)
		for _, h := range s.Hosts {
			sought := parked.Has(h.Key) || !h.Server.Store.Status(p).Config.Parked() // as a restart voter, or as a seat of the evening
			if h.Kill(); !slices.Contains(parkedReplicas, h) || !sought {
				h.Start()
			}
		}
		s.Await(5*time.Minute, "the morning", func() bool { return !s.Latest().Parked && s.Converged() })
		s.switchOff(time.Minute, parkedReplicas...)
		s.expect(s.Gateway("owner"), "a", "at night")
	})
}

// After a power cut three seats need all their disks, and one of them knows no epoch.
func TestARemovedSeatWithAnEmptyDiskStillVotes(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "1")
		removed := slices.Clone(s.Hosts)
		for _, h := range removed { // so that the founders' votes alone prove nothing
			before := s.Latest().Epoch
			h.Start()
			s.Await(time.Minute, "a new epoch", func() bool { return s.Latest().Epoch > before && s.Converged() })
		}
		s.Dismiss(removed...)
		removed[0].Restore(nil)
		for _, h := range removed {
			h.Start()
		}
		s.Grow(3)
		s.switchOff(time.Minute, removed...)
		s.expect(s.gw, "a", "1")
	})
}

func TestAStewardRevivesNoForgottenWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true, Generation: generation}, func(s scene) {
		s.put("a", "1")
		former := s.Seats()[0]
		s.abandon(former, "a", "never acknowledged", upload.ID)
		former.Sleep()
		s.drop(nil)
		s.replaced(time.Minute, former)
		s.age(3)
		removed := s.Seats()[:3]
		s.drop(func(from identity.Key, call rpc.Call) bool {
			return from != former.Key && call.Method == wire.Probe.Method
		})
		s.Dismiss(removed...)
		former.Wake()
		s.switchOff(time.Minute, removed...)
		s.expect(s.gw, "a", "1")
	})
}

func TestOnlyAStrandedEpochTakesOrdersFromAHostWithoutASeat(t *testing.T) {
	play(t, indextest.Options{Homes: 7}, func(s scene) {
		s.put("a", "1")
		order := wire.Order{News: wire.News{Partition: s.Bucket.Partition(), Epoch: s.Latest().Epoch}, Ballot: seat.Ballot{Round: 1, Boot: 1}}
		if _, err := wire.Freeze.Call(s.t.Context(), s.ranked()[6].Endpoint, rpc.Call{To: s.Seats()[0].Key}, order); err == nil {
			s.t.Fatal("it froze a seat")
		}
	})
}

// The other two seats are a majority, but after a power cut they need the third disk.
func TestARemovedLaptopIsKeptRunningWhileItHasASeat(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		time.Sleep(time.Minute)
		kept, removed := s.Hosts[:2], s.Hosts[2]
		each(kept, (*indextest.Host).Kill)
		s.Dismiss(removed)
		s.Grow(1)
		start(kept...)
		s.Await(2*time.Minute, "leave to switch it off", func() bool {
			return !slices.ContainsFunc(s.except(removed), func(h *indextest.Host) bool { return h.Server.Stranded() > 0 })
		})
		removed.Kill()
		time.Sleep(time.Minute)
		s.put("a", "1")
	})
}
