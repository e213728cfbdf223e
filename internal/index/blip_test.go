package index_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
)

// Two homes carry the night, so when one loses its network neither hears anybody.
func TestABlipAtNightStopsNothingAfterwards(t *testing.T) {
	for _, blip := range []time.Duration{25 * time.Second, 75 * time.Second, 5 * time.Minute} {
		t.Run(blip.String(), func(t *testing.T) {
			play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				late := s.Seats()[:2]
				for _, h := range s.besides(late) {
					h.Sleep()
					time.Sleep(30 * time.Second)
				}
				s.put("a", "2")
				s.Net.Isolate(late[0].Key)
				time.Sleep(blip)
				s.Net.Heal()
				time.Sleep(10 * time.Second)
				s.expect(s.gw, "a", "2")
			})
		})
	}
}

func TestTheLaptopsThatCarryANightOutlastARestartOfAll(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		late, _ := s.downToTwo((*indextest.Host).Sleep)
		for range 3 {
			each(late, (*indextest.Host).Stop)
			time.Sleep(time.Minute)
			each(late, (*indextest.Host).Resume)
			time.Sleep(30 * time.Second)
			s.expect(s.gw, "a", "newer")
		}
	})
}

// evening leaves two seats awake, of which so many never sleep.
func (s scene) evening(owls int) (late []*indextest.Host) {
	s.put("a", "1")
	late = s.Seats()[:2]
	holdAwake(late[:owls]...)
	if len(s.Hosts) > 9 {
		s.bedtime(late...)
	} else {
		for _, h := range s.besides(late) {
			h.Sleep()
			time.Sleep(30 * time.Second)
		}
	}
	s.put("a", "2")
	return late
}

func TestLaptopsThatNeverSleepCarryOnAfterALongOutage(t *testing.T) {
	for name, c := range map[string]struct{ homes, laptops, owls int }{
		"5 homes": {5, 1, 2}, "15 homes": {15, 1, 2}, "3 homes of two laptops": {3, 2, 2}, "one is only up late": {5, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: c.homes, Laptops: c.laptops, Hints: true}, func(s scene) {
				late := s.evening(c.owls)
				for _, h := range late {
					s.Net.Isolate(h.Key)
					time.Sleep(5 * time.Minute)
					s.Net.Heal()
					time.Sleep(10 * time.Second)
					s.expect(s.gw, "a", "2")
				}
				time.Sleep(5 * time.Minute)
				late[1].Crash()
				late[1].Resume()
				time.Sleep(10 * time.Second)
				s.put("a", "3")
			})
		})
	}
}

func TestAForgedNoteStopsNothingAfterANight(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		s.put("a", "1")
		s.Roster.NoteRescue(s.Bucket.Partition(), 255)
		each(s.Hosts, (*indextest.Host).Sleep)
		time.Sleep(time.Hour)
		each(s.Hosts, (*indextest.Host).Wake)
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "1")
		start(s.Hosts...)
		s.expect(s.gw, "a", "1")
	})
}
