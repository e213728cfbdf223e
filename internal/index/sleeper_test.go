package index_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// downToTwo lets one of the last three seats go, and writes a value that it misses. The other homes are switched off.
func (s scene) downToTwo(goes func(*indextest.Host)) (pair []*indextest.Host, third *indextest.Host) {
	seats := s.downToThree()
	s.drop(nil)
	goes(seats[0])
	time.Sleep(20 * time.Second)
	s.put("a", "newer")
	return seats[1:], seats[0]
}

func start(hosts ...*indextest.Host) { each(hosts, (*indextest.Host).Start) }

func TestAnyTwoLiveSeatsOfThreeServe(t *testing.T) {
	for _, homes := range []int{3, 4, 5} {
		for restarts := range 3 {
			t.Run(fmt.Sprint(homes, " homes, ", restarts, " restarts"), func(t *testing.T) {
				play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
					pair, third := s.downToTwo((*indextest.Host).Sleep)
					each(pair[:restarts], func(h *indextest.Host) { h.Crash(); h.Resume(); time.Sleep(time.Minute) })
					s.put("b", "1")
					pair[1].Kill()
					third.Wake()
					time.Sleep(time.Minute)
					s.expect(s.gw, "a", "newer")
					s.expect(s.gw, "b", "1")
				})
			})
		}
	}
}

// The sleeper missed a write, and the only other disk that is there has gone back.
func TestASleeperLetsNoOldDiskUndoAWrite(t *testing.T) {
	for _, homes := range []int{3, 4} {
		t.Run(fmt.Sprint(homes, " homes"), func(t *testing.T) {
			play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
				seats := s.downToThree()
				s.drop(nil)
				seats[0].Sleep()
				seats[1].Crash()
				seats[1].Resume()
				time.Sleep(time.Minute)
				synctest.Wait()
				oldDisk := seats[1].Disk()
				s.put("a", "newer")
				seats[2].Sleep()
				seats[1].Restore(oldDisk)
				start(append(s.except(seats...), seats[1])...)
				seats[0].Wake()
				time.Sleep(3 * time.Minute)
				s.refuses(s.gw, "a")
				seats[2].Wake()
				time.Sleep(time.Minute)
				s.expect(s.gw, "a", "newer")
			})
		})
	}
}

func TestTwoHomesOfThreeOutlastARebootOnceTheThirdIsRevoked(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		pair, lost := s.downToTwo((*indextest.Host).Kill)
		s.Dismiss(lost)
		s.replaced(time.Minute, lost)
		start(pair...)
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "newer")
	})
}

func TestASleeperPutsANewGenerationOffButNotForEver(t *testing.T) {
	const generation = 10 * time.Minute
	play(t, indextest.Options{Homes: 4, Hints: true, Generation: generation}, func(s scene) {
		pair, third := s.downToTwo((*indextest.Host).Sleep)
		was := s.Latest().Generation
		time.Sleep(generation)
		pair[0].Crash()
		pair[0].Resume()
		time.Sleep(time.Minute)
		if now := s.Latest(); !slices.Contains(now.Seats, third.Key) || now.Generation != was {
			t.Fatalf("%+v", now)
		}
		s.replaced(3*generation, third)
		if s.expect(s.gw, "a", "newer"); s.Latest().Generation != was+1 {
			t.Fatalf("%+v", s.Latest())
		}
	})
}

// crashUnaware has a seat take part in a change, and crash before it hears of the result. The next epoch keeps it as a sleeper.
func (s scene) crashUnaware() (pair []*indextest.Host, third *indextest.Host) {
	s.put("a", "older")
	s.Await(time.Minute, "agreement", s.Converged)
	seats, was := s.Seats(), s.Latest().Epoch
	pair, third = seats[:2], seats[2]
	var voting atomic.Bool
	s.drop(func(from identity.Key, call rpc.Call) bool {
		voting.CompareAndSwap(false, call.Method == wire.Accept.Method)
		return voting.Load() && (from == third.Key || call.To == third.Key)
	})
	pair[0].Crash()
	pair[0].Resume()
	s.Await(time.Minute, "a change", func() bool { return s.Latest().Epoch > was })
	third.Crash()
	s.drop(nil)
	pair[0].Crash()
	pair[0].Resume()
	time.Sleep(time.Minute)
	if now := s.Latest(); now.Epoch < was+2 || !slices.Contains(now.Seats, third.Key) {
		s.t.Fatalf("%+v", now)
	}
	return pair, third
}

func TestASleeperThatNeverHeardOfItsLastEpochStillCounts(t *testing.T) {
	for fate, befall := range map[string]func(*indextest.Host){
		"another is off":     (*indextest.Host).Kill,
		"another is emptied": func(h *indextest.Host) { h.Restore(nil); h.Start() },
	} {
		t.Run(fate, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				pair, third := s.crashUnaware()
				s.put("a", "newer")
				befall(pair[0])
				third.Resume()
				time.Sleep(time.Minute)
				s.expect(s.gw, "a", "newer")
				s.put("b", "1")
			})
		})
	}
}

func TestASleeperThatNeverHeardOfItsLastEpochLetsNoOldDiskUndoAWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		pair, third := s.crashUnaware()
		synctest.Wait()
		oldDisk := pair[0].Disk()
		s.put("a", "newer")
		pair[1].Sleep()
		pair[0].Restore(oldDisk)
		pair[0].Start()
		third.Resume()
		time.Sleep(3 * time.Minute)
		s.refuses(s.gw, "a")
		pair[1].Wake()
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "newer")
	})
}

// Four seats become three, of which two alone sign a further epoch. A power cut then ends the trails, and one of the two loses
// its disk. It hears first from the fourth, which has slept through it all.
func TestAnEmptiedSeatLeavesASleepersOldEpoch(t *testing.T) {
	play(t, indextest.Options{Homes: 6, Hints: true}, func(s scene) {
		s.put("a", "1")
		ranked := s.ranked()
		emptied, fellow, fourth, third := ranked[0], ranked[1], ranked[2], ranked[5]
		for _, step := range []func(){
			third.Sleep, ranked[4].Sleep, ranked[3].Sleep, third.Wake, fourth.Sleep, third.Sleep,
			func() { emptied.Crash(); emptied.Resume() },
			func() { emptied.Restore(nil); start(fellow, third) },
			func() { kill(fellow, third); start(ranked[2:5]...) },
			emptied.Start,
			func() { start(fellow, third) },
		} {
			step()
			time.Sleep(time.Minute)
		}
		s.expect(s.gw, "a", "1")
	})
}
