package index_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/mesh/identity"
)

// neighbour is the scene of another member, whose bucket shares the partition.
func (s scene) neighbour() scene {
	s.gw = s.Gateway("neighbour")
	c := *s.Cooperative
	c.Bucket = index.Bucket{Owner: s.gw.Member.Key()}
	for salt := 0; c.Bucket.Partition() != s.Bucket.Partition(); salt++ {
		c.Bucket.Salt = [16]byte{byte(salt), byte(salt >> 8)}
	}
	s.Cooperative = &c
	return s
}

// powerCut reboots every laptop but one seat, which stays off and is returned.
func (s scene) powerCut() *indextest.Host {
	away := s.Seats()[0]
	kill(s.Hosts...)
	start(s.except(away)...)
	s.drop(nil)
	time.Sleep(time.Minute)
	return away
}

// judgeGone gives each running laptop the verdict that some are lost.
func (s scene) judgeGone(gone ...*indextest.Host) {
	verdicts := map[identity.Key]bool{}
	for _, h := range gone {
		verdicts[h.Key] = true
	}
	for _, h := range s.except(gone...) {
		h.Server.FollowVerdicts(func() map[identity.Key]bool { return verdicts })
	}
}

func TestAfterAPowerCutAFewHomesGoOnWithoutOneSeat(t *testing.T) {
	for _, homes := range []int{4, 5, 6, 9} {
		t.Run(fmt.Sprint(homes, " homes"), func(t *testing.T) {
			play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				lost := s.Seats()[0]
				kill(s.Hosts...)
				start(s.except(lost)...)
				s.t.Log(s.replaced(30*time.Second, lost))
				s.expect(s.gw, "a", "1")
				s.put("a", "2")
			})
		})
	}
}

// The writer is off, so only the seat that comes last has the write.
func TestAFewHomesGiveASlowerSeatTimeToShowOldDisksUp(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		slower := s.twoImages(func() {
			s.put("a", "new")
			s.Net.Remove(s.gw.Key)
		})
		time.Sleep(12 * time.Second)
		slower.Wake()
		time.Sleep(time.Minute)
		s.expect(s.Gateway("owner"), "a", "new")
	})
}

func TestAfterAPowerCutManyHomesGoOnWithoutOneSeatOrAnyDevice(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		s.put("a", "1")
		s.Net.Remove(s.gw.Key)
		s.powerCut()
		s.expect(s.Gateway("owner"), "a", "1")
	})
}

// Every seat that answers has been put back, so only the writer can tell.
func TestManyHomesWaitForASeatIfADeviceHasSeenMore(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		s.put("a", "old")
		time.Sleep(10 * time.Minute)
		synctest.Wait()
		knowing, images := s.Seats()[0], map[*indextest.Host][]byte{}
		for _, h := range s.except(knowing) {
			images[h] = h.Disk()
		}
		s.put("a", "new")
		knowing.Sleep()
		for _, h := range s.except(knowing) {
			h.Restore(images[h])
		}
		start(s.except(knowing)...)
		s.waitsFor(knowing)
	})
}

func TestAGeneralPowerCutNeedsNoDevice(t *testing.T) {
	for _, homes := range []int{3, 5, 12} {
		for _, late := range []time.Duration{0, 5 * time.Minute} {
			t.Run(fmt.Sprint(homes, " homes, ", late), func(t *testing.T) {
				play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
					s.put("a", "1")
					last := s.Seats()[0]
					s.abandon(last, "b", "cut off")
					s.Net.Remove(s.gw.Key)
					kill(s.Hosts...)
					s.drop(nil)
					start(s.except(last)...)
					time.Sleep(late)
					last.Start()
					time.Sleep(time.Minute)
					s.expect(s.Gateway("owner"), "a", "1")
					s.Await(3*time.Minute, "agreement", s.Converged)
				})
			})
		}
	}
}

// Two laptops of three go through epochs and writes that the third never hears of, and one of them forgets them all.
func TestAnImageThatForgetsEpochsBeginsNoSecondBranch(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "old")
		time.Sleep(time.Minute)
		synctest.Wait()
		imaged, stale, knowing := s.Hosts[0], s.Hosts[1], s.Hosts[2]
		image, other := imaged.Disk(), s.neighbour()
		stale.Kill()
		for range 3 {
			knowing.Crash()
			knowing.Resume()
			time.Sleep(time.Minute)
			other.put("a", "forgotten")
		}
		s.put("a", "new")
		time.Sleep(time.Minute) // or the last write would still be on its way to the third seat
		knowing.Sleep()
		imaged.Restore(image)
		start(imaged, stale)
		s.waitsFor(knowing)
		other.expect(other.gw, "a", "forgotten")
	})
}
