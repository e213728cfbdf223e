package index_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/mesh/identity"
)

// downToThree switches laptops off until three hold the seats, and writes a value that one of those misses.
func (s scene) downToThree() (seats []*indextest.Host) {
	s.put("a", "old")
	for _, h := range s.ranked()[3:] {
		h.Kill()
		time.Sleep(15 * time.Second)
	}
	if seats = s.Seats(); len(seats) != 3 {
		s.t.Fatal(len(seats), "seats")
	}
	s.only(seats[:2]...)
	s.put("a", "new")
	return seats
}

func TestTwoSeatsOfThreeGoOnAfterTheirNodesRestart(t *testing.T) {
	for _, homes := range []int{3, 4, 7} {
		t.Run(fmt.Sprint(homes, " homes"), func(t *testing.T) {
			play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
				seats := s.downToThree()
				seats[0].Kill()
				for range 2 { // the second time before the seats have moved
					for _, h := range seats[1:] {
						h.Crash()
						h.Resume()
					}
				}
				for _, h := range s.except(seats...) {
					h.Start()
				}
				s.drop(nil)
				s.expect(s.gw, "a", "new")
				s.put("b", "1")
			})
		})
	}
}

// No reboot comes between the copy of the disk and its return.
func TestAnOldDiskIsNoHeir(t *testing.T) {
	for name, restarts := range map[string]bool{"of the same run": false, "of the run before": true} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3}, func(s scene) {
				seats, oldDisk := s.forgetful()
				seats[1].Sleep()
				if seats[2].Sleep(); restarts {
					seats[0].Crash()
					seats[0].Resume()
				}
				seats[0].Restore(oldDisk)
				for range 2 { // nor is the run after it
					seats[0].Resume()
					seats[2].Wake()
					s.drop(nil)
					time.Sleep(time.Minute)
					s.refuses(s.gw, "a")
					seats[0].Crash()
				}
				seats[0].Resume()
				seats[1].Wake()
				s.expect(s.gw, "a", "new")
			})
		})
	}
}

// The seat that is away has the write. Of the two that are there, one missed it, and the other has an old disk.
func TestASeatThatIsGivenUpLetsNoOldDiskUndoAWrite(t *testing.T) {
	for name, giveUp := range map[string]func(scene, *indextest.Host){
		"revoked": func(s scene, lost *indextest.Host) { s.Dismiss(lost) },
		"judged gone": func(s scene, lost *indextest.Host) {
			for _, h := range s.except(lost) {
				h.Server.FollowVerdicts(func() map[identity.Key]bool { return map[identity.Key]bool{lost.Key: true} })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				seats, oldDisk := s.forgetful()
				away := seats[1]
				away.Kill()
				seats[0].Restore(oldDisk)
				seats[0].Start()
				s.drop(nil)
				time.Sleep(time.Minute)
				if halts := seats[2].Server.Halts(); !slices.Equal(halts.Awaited, []identity.Key{away.Key}) || halts.Hopeless > 0 {
					t.Errorf("%+v", halts)
				}
				giveUp(s, away)
				time.Sleep(5 * time.Minute)
				s.refuses(s.gw, "a")
				if halts := seats[2].Server.Halts(); halts.Hopeless != 1 {
					t.Errorf("%+v", halts)
				}
				away.Start()
				s.Await(time.Minute, "a new epoch", s.Converged)
				s.expect(s.gw, "a", "new")
			})
		})
	}
}

func TestAPowerCutThatOneSeatOfThreeDoesNotSurviveEndsUnaided(t *testing.T) {
	if knownbug.Open(t, "one-home-stops-all", "not within") {
		return
	}
	play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
		seats := s.downToThree()
		lost := seats[0]
		lost.Kill()
		for _, h := range s.except(lost) {
			h.Start()
		}
		s.drop(nil)
		s.replaced(time.Minute, lost)
		s.expect(s.gw, "a", "new")
	})
}

// The seats move while one of three homes sleeps, and then another is lost.
func TestTwoSeatsOutlastTheLossOfOne(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "1")
		seats := s.Seats()
		seats[0].Sleep()
		seats[1].Crash()
		seats[1].Resume()
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "1")
		seats[2].Kill()
		seats[0].Wake()
		time.Sleep(2 * time.Minute)
		s.expect(s.gw, "a", "1")
	})
}
