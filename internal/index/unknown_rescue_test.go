package index_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/rescue"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
)

// passEpochs has the seats change so many times.
func passEpochs(h *indextest.Host, n int) {
	for range n {
		h.Crash()
		h.Resume()
		time.Sleep(30 * time.Second)
	}
}

// passLaptops has so many join and leave.
func (s scene) passLaptops(n int) {
	for i := range n {
		view := s.Roster.Current()
		passing := roster.Device{Key: rostertest.Key(fmt.Sprint("passing", i)), Home: rostertest.Home(0)}
		s.Roster.Set(slices.Concat(view.Hosts(), view.Gateways(), []roster.Device{passing})...)
		s.Roster.Remove(passing.Key)
	}
}

// unawares describes a second rescue that no laptop which knows of the first takes part in.
type unawares struct {
	thirdReturns bool // a laptop that slept through the first does
	unnoted      bool // the roster has no note of the first, as after an earlier release's
}

// rescueUnawares has two of three laptops go through a rescue and some later epochs. They are then replaced, and the partition is
// rescued again. It writes, and they return.
func (s scene) rescueUnawares(how unawares) {
	s.put("a", "first")
	time.Sleep(time.Minute)
	old, third := s.Hosts[:2], s.Hosts[2]
	kill(s.Hosts...)
	start(old...)
	s.rescue()
	passEpochs(old[0], 3)
	s.put("a", "old")
	s.put("b", "lost")
	if kill(old...); how.unnoted {
		s.Roster.ForgetRescues()
	}
	if s.Dismiss(old...); how.thirdReturns {
		third.Start()
	} else {
		s.Dismiss(third)
	}
	s.Grow(3)
	s.gw = s.Gateway("owner")
	s.rescue()
	time.Sleep(2 * time.Minute)
	s.put("a", "new")
	start(old...)
	passEpochs(s.Hosts[3], 8)
	time.Sleep(10 * time.Minute)
	s.expect(s.Gateway("owner"), "a", "new")
	s.expect(s.Gateway("owner"), "b", "lost")
}

func TestARescueThatKnowsNoEpochOutranksAnEarlierOne(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) { s.rescueUnawares(unawares{unnoted: true}) })
}

func TestARescueFromALaptopThatMissedAnEarlierOneOutranksIt(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) { s.rescueUnawares(unawares{thirdReturns: true, unnoted: true}) })
}

func TestARescueOutranksAnUnknownOneAfterManyChangesOfLaptops(t *testing.T) {
	for _, thirdReturns := range []bool{false, true} {
		t.Run(fmt.Sprint(thirdReturns), func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				s.passLaptops(32)
				s.rescueUnawares(unawares{thirdReturns: thirdReturns})
			})
		})
	}
}

func TestARescueOutranksOneThatNoNodeHasHeardOf(t *testing.T) {
	if knownbug.Sometimes(t, "unknown-rescue", `a is "old"`) {
		return
	}
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.passLaptops(32)
		s.rescueUnawares(unawares{thirdReturns: true, unnoted: true})
	})
}

// No laptop joins or leaves. Of the two that were rescued one loses its disk, and the other is away for the second rescue.
func TestARescueOutranksThoseThatAnEmptiedDiskHasForgotten(t *testing.T) {
	for _, rescues := range []int{1, 6} {
		t.Run(fmt.Sprint(rescues), func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				s.put("a", "first")
				time.Sleep(time.Minute)
				away, emptied, third := s.Hosts[0], s.Hosts[1], s.Hosts[2]
				kill(s.Hosts...)
				for i := range rescues {
					if kill(away, emptied); i > 0 {
						away.Restore(nil)
						emptied.Restore(nil)
					}
					start(away, emptied)
					time.Sleep(time.Minute)
					s.rescue()
					time.Sleep(2 * time.Minute) // a plan without records does not wait for its seats
				}
				passEpochs(away, 3)
				s.put("a", "old")
				s.put("b", "lost")
				kill(away, emptied)
				emptied.Restore(nil)
				start(emptied, third)
				time.Sleep(time.Minute)
				s.gw = s.Gateway("owner")
				s.rescue()
				time.Sleep(2 * time.Minute)
				s.put("a", "new")
				away.Start()
				passEpochs(third, 8)
				time.Sleep(10 * time.Minute)
				s.expect(s.Gateway("owner"), "a", "new")
				s.expect(s.Gateway("owner"), "b", "lost")
			})
		})
	}
}

// Its signers had not heard of the other, or signed before that.
func TestAPlanIsRefusedIfTheRosterHasARescueOfItsNumber(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		s.put("a", "1")
		plan, _ := s.stranded()
		stale := plan.Links[0].Config
		if err := s.Roster.NoteRescues(s.Hosts[0].Secret, map[uint16]uint64{stale.Partition: stale.Rescues()}); err != nil {
			s.t.Fatal(err)
		}
		if err := plan.Apply(s.t.Context(), s.gw.Endpoint, s.Roster); !errors.Is(err, rescue.ErrChanged) {
			s.t.Fatal(err)
		}
		if s.offer(plan); s.Latest().Epoch >= seat.RecoveryLeap {
			s.t.Fatal("a host took the plan")
		}
		s.rescue()
		s.expect(s.gw, "a", "1")
	})
}

// A version has no room for its number, so later writes would not outrank those that return.
func TestAPlanIsRefusedIfItsNumberIsTooHigh(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		kill(s.Seats()[:3]...)
		for _, number := range []uint64{256, 255} {
			plan, _ := s.plan(0)
			next := &plan.Links[0].Config
			next.Epoch += (number - next.Rescues()) * seat.RecoveryLeap
			s.signers(plan)
			s.offer(plan)
			time.Sleep(5 * time.Minute)
			if taken := s.Latest().Epoch >= seat.RecoveryLeap; taken != (number == 255) {
				s.t.Fatalf("rescue %d taken: %v", number, taken)
			}
		}
		s.put("a", "2")
		s.expect(s.gw, "a", "2")
	})
}

func TestForgedNotesLeaveRoomForRescues(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		s.put("a", "0")
		if err := s.Roster.NoteRescues(s.Hosts[0].Secret, map[uint16]uint64{s.Bucket.Partition(): 255}); err != nil {
			s.t.Fatal(err)
		}
		for _, value := range []string{"1", "2"} {
			time.Sleep(time.Minute)
			gone := s.Seats()[:3]
			kill(gone...)
			s.rescue()
			s.put("a", value)
			start(gone...)
			s.expect(s.Gateway("owner"), "a", value)
		}
		if n := s.Latest().Epoch / seat.RecoveryLeap; n != 225 {
			s.t.Fatalf("the second rescue has the number %d", n)
		}
	})
}
