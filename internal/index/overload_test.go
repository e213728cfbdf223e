package index_test

// Overloaded hosts answer late and are said to sleep. The changes that this calls for must not add to the load.

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// mostlyEmpty has each host hold about ten empty seats.
var mostlyEmpty = indextest.Options{Seed: 1, Homes: 8, Hints: true, Partitions: []uint16{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}}

// settled waits until the hosts' start is over, and returns one that has no seat for the bucket.
func (s scene) settled() *indextest.Host {
	time.Sleep(time.Minute)
	s.crowd()
	return s.Hosts[slices.IndexFunc(s.Hosts, func(h *indextest.Host) bool { return !among(s.Seats(), h.Key) })]
}

func TestAWrongHintCostsEmptyPartitionsNoProbe(t *testing.T) {
	play(t, mostlyEmpty, func(s scene) {
		slandered := s.settled()
		var probes atomic.Int32
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			if call.Method == wire.Probe.Method {
				probes.Add(1)
			}
			return false
		})
		slandered.Slander()
		time.Sleep(10 * time.Second)
		if n := probes.Load(); n > 0 {
			t.Errorf("%d probes", n)
		}
	})
}

func TestNoCandidateIsTroubledWhileTheSeatsAreTooBusyToVote(t *testing.T) {
	play(t, mostlyEmpty, func(s scene) {
		sleeper := s.settled()
		founders := slices.Clone(s.Hosts)
		s.Grow(4)
		var probes atomic.Int32
		s.drop(func(from identity.Key, call rpc.Call) bool {
			if call.Method == wire.Probe.Method && !among(founders, call.To) {
				probes.Add(1)
			}
			return call.Method == wire.Probe.Method && call.To != from && among(founders, call.To)
		})
		sleeper.Sleep()
		time.Sleep(20 * time.Second)
		if n := probes.Load(); n > 0 {
			t.Errorf("%d probes of candidates", n)
		}
		s.drop(nil)
		s.Await(time.Minute, "the sleeper's seats move", func() bool { return s.seatsOf(sleeper) == 0 })
	})
}

func TestLaterSeatsAskOnlyTheOneThatIsAtWork(t *testing.T) {
	play(t, indextest.Options{Seed: 1, Homes: 8, Hints: true}, func(s scene) {
		s.put("a", "1")
		seats := s.Seats()
		var strays atomic.Int32
		s.drop(func(from identity.Key, call rpc.Call) bool {
			switch {
			case call.Method != wire.Probe.Method:
			case from != seats[0].Key && call.To != seats[0].Key:
				strays.Add(1)
			case from == seats[0].Key && !among(seats, call.To):
				time.Sleep(4 * time.Second)
			}
			return false
		})
		seats[4].Sleep()
		s.replaced(20*time.Second, seats[4])
		if n := strays.Load(); n > 0 {
			t.Errorf("%d needless probes", n)
		}
	})
}

// seatsOf counts the partitions in which the other hosts know the host to have a seat.
func (s scene) seatsOf(host *indextest.Host) int {
	partitions := map[uint16]bool{}
	for _, h := range s.Hosts {
		for _, st := range h.Server.Seats() {
			if h != host && slices.Contains(st.Seats, host.Key) {
				partitions[st.Partition] = true
			}
		}
	}
	return len(partitions)
}

// write keeps writing for so long, and returns the longest wait.
func (s scene) write(length time.Duration) (longest time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); {
		began := time.Now()
		s.put("a", began.String())
		longest = max(longest, time.Since(began))
	}
	return longest
}

func (s scene) slowDisks(commit time.Duration) {
	for _, h := range s.Hosts {
		h.SetCommit(commit)
	}
}

func TestGrowthFreezesNoPartitionWhileDisksAreSlow(t *testing.T) {
	play(t, indextest.Options{Seed: 1, Homes: 6, Hints: true, Generation: time.Hour}, func(s scene) {
		const commit = 2 * time.Second
		s.put("a", "1")
		before := s.Latest().Epoch
		s.Grow(20)
		s.slowDisks(commit)
		if longest := s.write(4 * time.Minute); longest > 2*commit+time.Second {
			t.Errorf("a write took %s", longest)
		}
		s.slowDisks(0)
		s.Await(time.Minute, "seats follow the ranking", func() bool { return s.Latest().Epoch > before && s.Converged() })
	})
}

func TestGenerationsPassOnDisksThatStaySlow(t *testing.T) {
	play(t, indextest.Options{Seed: 1, Homes: 6, Hints: true, Generation: 6 * time.Minute}, func(s scene) {
		before := s.Latest().Generation
		s.slowDisks(time.Second)
		if s.write(7 * time.Minute); s.Latest().Generation == before {
			t.Error("no generation has passed")
		}
	})
}

func TestAWriteOutlastsAChangeOnSlowDisks(t *testing.T) {
	play(t, indextest.Options{Seed: 1, Homes: 8, Hints: true}, func(s scene) {
		s.put("a", "1")
		s.slowDisks(3 * time.Second)
		sleeper := s.Seats()[4]
		sleeper.Sleep()
		s.write(time.Minute)
		s.replaced(time.Second, sleeper)
	})
}

func TestAReadOutlastsABriefLossOfMostSeats(t *testing.T) {
	play(t, indextest.Options{Seed: 1, Homes: 12, Hints: true}, func(s scene) {
		s.put("a", "1")
		readThrough := func(loss time.Duration, end func()) {
			var read sync.WaitGroup
			read.Go(func() {
				if _, err := s.get(s.gw, "a"); err != nil {
					t.Error(loss, err)
				}
			})
			time.Sleep(loss)
			end()
			read.Wait()
			s.Await(time.Minute, "agreement", s.Converged)
		}
		gone := s.Seats()[:4]
		s.drop(func(from identity.Key, call rpc.Call) bool { return from == s.gw.Key && among(gone, call.To) })
		readThrough(7*time.Second, func() { s.drop(nil) }) // nobody says that they sleep

		gone = s.Seats()[:4]
		each(gone, (*indextest.Host).Sleep)
		readThrough(2500*time.Millisecond, func() { each(gone, (*indextest.Host).Wake) })

		each(s.Seats()[:4], (*indextest.Host).Sleep)
		time.Sleep(15 * time.Second)
		s.within(4*time.Second, "a refusal", func() { s.refuses(s.gw, "a") })
	})
}

func TestAnEmptyPartitionRestartsThoughItsFirstSeatHasLostItsDisk(t *testing.T) {
	play(t, indextest.Options{Seed: 1, Homes: 8, Hints: true}, func(s scene) {
		first := s.Seats()[0]
		for _, h := range s.Hosts {
			h.Kill()
		}
		first.Restore(nil)
		for _, h := range s.Hosts {
			h.Start()
		}
		s.Await(40*time.Second, "a new epoch", s.Converged)
	})
}
