package index_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/mesh/identity"
)

// downToTwo lets one of the last three seats go, and writes a value that it misses. The other homes are switched off.
func (s scene) downToTwo(goes func(*indextest.Host)) (pair []*indextest.Host, third *indextest.Host, others []*indextest.Host) {
	seats := s.downToThree()
	s.drop(nil)
	goes(seats[0])
	time.Sleep(20 * time.Second)
	s.put("a", "newer")
	return seats[1:], seats[0], s.except(seats...)
}

func start(hosts ...*indextest.Host) { each(hosts, (*indextest.Host).Start) }

func TestTwoSeatsGoOnAfterAPowerCutThoughTheThirdWasLost(t *testing.T) {
	for _, homes := range []int{4, 5, 7} {
		for cut := 1; cut <= 2; cut++ {
			t.Run(fmt.Sprint(homes, " homes, ", cut, " cut"), func(t *testing.T) {
				play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
					pair, lost, others := s.downToTwo((*indextest.Host).Kill)
					start(pair[:cut]...)
					start(others...)
					s.replaced(2*time.Minute, lost)
					s.expect(s.gw, "a", "newer")
					s.put("b", "1")
				})
			})
		}
	}
}

func TestOneOfTwoSeatsGoesOnWithTheThirdThoughThatWasSwitchedOff(t *testing.T) {
	for _, homes := range []int{4, 5, 7} {
		t.Run(fmt.Sprint(homes, " homes"), func(t *testing.T) {
			play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
				pair, third, others := s.downToTwo((*indextest.Host).Kill)
				pair[0].Crash() // so the third is kept for a second epoch
				pair[0].Resume()
				time.Sleep(time.Minute)
				s.put("b", "1")
				pair[1].Kill()
				start(append(others, third)...)
				s.replaced(2*time.Minute, pair[1])
				s.expect(s.gw, "a", "newer")
				s.expect(s.gw, "b", "1")
			})
		})
	}
}

// One of the two goes on unseen by the other, and its disk is then put back.
func TestAWitnessLetsNoOldDiskUndoAWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
		pair, third, others := s.downToTwo((*indextest.Host).Sleep)
		synctest.Wait()
		oldDisk := pair[0].Disk()
		pair[1].Sleep()
		third.Wake()
		time.Sleep(time.Minute)
		s.refuses(s.gw, "a")
		start(others...)
		s.replaced(2*time.Minute, pair[1])
		s.put("a", "newest")

		third.Sleep()
		others[0].Sleep()
		pair[0].Restore(oldDisk)
		pair[0].Start()
		pair[1].Wake()
		time.Sleep(3 * time.Minute)
		s.refuses(s.seeing("owner", pair...), "a")
		others[0].Wake()
		time.Sleep(time.Minute)
		if got, err := s.get(s.Gateway("owner"), "a"); err == nil && got != "newest" {
			t.Fatalf("an acknowledged write reads as %q", got)
		}
		third.Wake()
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "newest")
	})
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
		pair, lost, _ := s.downToTwo((*indextest.Host).Kill)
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
		pair, third, _ := s.downToTwo((*indextest.Host).Sleep)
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

// The fourth home would be the only witness. Without it, the sleeper must be able to stand in.
func TestAHomeThatHasLongBeenAwayIsNoWitness(t *testing.T) {
	for name, pass := range map[string]func(s scene, away *indextest.Host){
		"judged gone": func(s scene, away *indextest.Host) {
			for _, h := range s.except(away) {
				h.Server.FollowVerdicts(func() map[identity.Key]bool { return map[identity.Key]bool{away.Key: true} })
			}
		},
		"not heard since a restart": func(s scene, away *indextest.Host) {
			each(s.except(away), func(h *indextest.Host) { h.Start(); time.Sleep(time.Minute) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
				seats := s.downToThree()
				s.drop(nil)
				pass(s, s.except(seats...)[0])
				seats[0].Sleep()
				time.Sleep(time.Minute)
				seats[1].Kill()
				seats[0].Wake()
				time.Sleep(time.Minute)
				s.expect(s.gw, "a", "new")
			})
		})
	}
}
