package index_test

// Buckets answer all night if enough homes have a laptop that never sleeps.

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/roster"
)

func holdAwake(hosts ...*indextest.Host) {
	for _, h := range hosts {
		h.SetHabit(roster.UpEveryNight)
	}
	time.Sleep(time.Minute)
}

func leftOn(h *indextest.Host) { h.SetHabit(roster.UpLastNight) }

func (s scene) servesAtNight() {
	s.t.Helper()
	time.Sleep(time.Minute)
	s.expect(s.gw, "a", "1")
	s.put("b", "1")
}

func TestLaptopsThatSleepAfterAllDoNotOutvoteThoseHeldAwake(t *testing.T) {
	for name, c := range map[string]struct {
		leftOn bool
		held   int
	}{"held awake on other nights": {held: 15}, "left on for a day": {leftOn: true, held: 3}} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: 15, Hints: true}, func(s scene) {
				if c.leftOn {
					each(s.Hosts, leftOn)
				}
				s.put("a", "1")
				ranked := s.ranked()
				holdAwake(ranked[15-c.held:]...)
				s.bedtime(ranked[12:]...)
				s.servesAtNight()
			})
		})
	}
}

// The laptop that the ranking prefers in one of the two homes is the last to bed, and hands nothing over.
func TestAHomesSeatGoesToItsLaptopThatNeverSleeps(t *testing.T) {
	for _, homes := range []int{3, 4, 10, 15} {
		t.Run(fmt.Sprint(homes, " homes"), func(t *testing.T) {
			play(t, indextest.Options{Homes: homes, Laptops: 2, Hints: true}, func(s scene) {
				s.put("a", "1")
				ranked := s.ranked()
				late, owls := ranked[homes-1], []*indextest.Host{ranked[0], ranked[2*homes-1]}
				holdAwake(owls...)
				for _, h := range append(s.except(owls[0], owls[1], late), late) {
					h.Sleep()
					time.Sleep(9 * time.Second)
				}
				s.servesAtNight()
			})
		})
	}
}

func TestADeviceThatStartsAtNightFindsTwoHomesOfFifteen(t *testing.T) {
	for _, first := range []int{0, 6, 13} {
		t.Run(fmt.Sprint("from rank ", first), func(t *testing.T) {
			play(t, indextest.Options{Homes: 15, Hints: true}, func(s scene) {
				s.put("a", "1")
				owls := s.ranked()[first : first+2]
				holdAwake(owls...)
				s.bedtime(owls...)
				s.gw = s.Gateway("owner")
				s.servesAtNight()
			})
		})
	}
}

// Two of three founders can sign any chain, but no honest home's vote leads to theirs.
func TestTwoFoundersWhoAloneAreAwakeMisleadNoNewDevice(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true, Generation: generation}, func(s scene) {
		founders := slices.Clone(s.Hosts[:2])
		s.put("a", "1")
		s.Grow(12)
		s.Await(generation, "growth", func() bool { return slices.Equal(s.Seats(), s.ranked()[:10]) && s.Converged() })
		kill(founders...) // for long enough that presence tells
		time.Sleep(2 * indextest.HintDelay)
		gang := s.Turn(founders...)
		s.replaced(time.Minute, founders...)
		for _, h := range s.except(founders...) {
			h.Kill()
		}
		gang.Claim(s.t.Context(), gang.Sign(nil, 1000, founders...))
		time.Sleep(time.Minute)
		s.refuses(s.Gateway("owner"), "a")
	})
}

func TestANewDeviceFindsEveryBucketThoughTheFoundersAreGone(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Buckets: 40, Hints: true}, func(s scene) {
		founders := slices.Clone(s.Hosts)
		s.Grow(3)
		s.Dismiss(founders...)
		s.Await(2*time.Minute, "the move", func() bool { return len(s.Hosts[3].Server.Seats()) == len(s.All) })
		s.switchOff(time.Minute, founders...)
		fresh := s.Gateway("owner")
		var reads sync.WaitGroup
		for _, bucket := range s.All {
			reads.Go(func() {
				if _, err := fresh.Get(s.t.Context(), bucket, index.PolicyName); err != nil {
					t.Error(err)
				}
			})
		}
		reads.Wait()
	})
}

// The generation is the time between searches for garbage. A laptop that has been awake for one is no night owl.
func TestAShortGenerationDoesNotStopParking(t *testing.T) {
	play(t, indextest.Options{Homes: 17, Hints: true, Generation: 30 * time.Second}, func(s scene) {
		s.put("a", "1")
		each(s.Hosts, leftOn)
		time.Sleep(time.Minute)
		for _, h := range s.Hosts[2:] {
			if h.Sleep(); s.Latest().Parked {
				return
			}
			time.Sleep(20 * time.Second)
		}
		if !s.Latest().Parked {
			t.Errorf("not parked: %+v", s.Latest())
		}
	})
}

func TestAReadWaitsForSleepersOnlyUntilTheyHaveBeenGoneForTenSeconds(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		s.put("a", "1")
		for _, h := range s.Seats()[:3] {
			h.Sleep()
		}
		time.Sleep(9 * time.Second)
		s.within(4*time.Second, "a refusal", func() { s.refuses(s.gw, "a") })
	})
}

func TestARefusalTakesThreeSecondsOnceTheSeatsAreKnownToSleep(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Buckets: 30, Hints: true}, func(s scene) {
		ask := func(check func(error) bool) {
			var reads sync.WaitGroup
			for _, bucket := range s.All {
				reads.Go(func() {
					if _, err := s.gw.Get(s.t.Context(), bucket, index.PolicyName); !check(err) {
						s.t.Error(err)
					}
				})
			}
			reads.Wait()
		}
		ask(func(err error) bool { return err == nil })
		each(s.Hosts[:3], (*indextest.Host).Sleep)
		for _, pause := range []time.Duration{2 * indextest.HintDelay, 0, time.Minute} {
			time.Sleep(pause)
			s.within(4*time.Second, "a refusal", func() { ask(func(err error) bool { return errors.Is(err, index.ErrNoQuorum) }) })
		}
	})
}

func TestARefusalTakesThreeSecondsJustAfterTheLidsClose(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		for _, h := range s.Seats()[:3] {
			h.Sleep()
		}
		s.within(4*time.Second, "a refusal", func() { s.refuses(s.gw, "a") })
	})
}

// Five of the replica set never sleep. Of the other thirteen, eight go one by one, and the rest at once. It is not yet night.
func TestAShrinkingEpochDoesNotLeaveHalfOfItsSeatsToSleepers(t *testing.T) {
	play(t, large, func(s scene) {
		for _, h := range s.replicaSet()[:5] {
			h.SetHabit(roster.UpEveryNight)
		}
		s.put("a", "1")
		time.Sleep(time.Minute)
		sleepers := slices.DeleteFunc(s.replicaSet(), func(h *indextest.Host) bool {
			return s.Roster.Current().Habit(h.Key) == roster.UpEveryNight
		})
		for _, h := range sleepers[:8] {
			h.Sleep()
			time.Sleep(15 * time.Second)
		}
		each(sleepers[8:], (*indextest.Host).Sleep)
		time.Sleep(15 * time.Second)
		s.put("a", "2")
	})
}

// Ten seats and a standby are left, and four seats never sleep. One lid closes, and four more do once it has been noticed.
func TestAShrunkenEpochReplacesASleeperBeforeMoreLidsClose(t *testing.T) {
	play(t, large, func(s scene) {
		owls, sleepers := s.replicaSet()[:4], s.replicaSet()[4:]
		s.put("a", "1")
		holdAwake(owls...)
		for _, h := range sleepers[:7] {
			h.Sleep()
			time.Sleep(15 * time.Second)
		}
		sleepers = slices.DeleteFunc(s.Seats(), func(h *indextest.Host) bool { return slices.Contains(owls, h) })
		if len(sleepers) != 6 {
			s.t.Fatalf("the epoch is %+v", s.Latest())
		}
		sleepers[0].Sleep()
		time.Sleep(indextest.HintDelay + 3*time.Second)
		each(sleepers[1:5], (*indextest.Host).Sleep)
		time.Sleep(15 * time.Second)
		s.put("a", "2")
	})
}
