package index_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
)

func (s scene) reseating(awake []*indextest.Host) (partitions int) {
	for _, h := range awake {
		partitions += h.Server.Reseating()
	}
	return partitions
}

// Keepers go on to the next laptop once `status` says "Nothing to repair".
func TestASeatWithAnEmptiedDiskIsReportedUntilItServes(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		emptied := s.Hosts[0]
		emptied.Kill()
		emptied.Restore(nil)
		emptied.SetCommit(2 * time.Second)
		emptied.Start()
		s.Await(time.Minute, "a report", func() bool { return s.reseating(s.Hosts) > 0 })
		s.Await(5*time.Minute, "its end", func() bool { return s.reseating(s.Hosts) == 0 })
		if seat, _ := emptied.Seat(); !seat.Serving || seat.Records == 0 {
			s.t.Errorf("nothing is reported of %+v", seat)
		}
	})
}

func TestARevokedSeatIsReportedUntilItIsReplaced(t *testing.T) {
	play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
		s.put("a", "1")
		dead, rest := s.Hosts[0], s.Hosts[1:]
		s.slowDisks(2 * time.Second)
		dead.Kill()
		s.Dismiss(dead)
		s.Await(time.Minute, "the change", func() bool {
			seated := slices.Contains(s.Latest().Seats, dead.Key)
			if seated && s.reseating(rest) == 0 {
				s.t.Fatalf("nothing is reported of %+v", s.Latest())
			}
			return !seated
		})
		s.Await(time.Minute, "the report's end", func() bool { return s.reseating(rest) == 0 })
	})
}

func TestSleepersKeepNoSeatReportedAsCatchingUp(t *testing.T) {
	for homes, sleepers := range map[int]int{3: 1, 4: 2, 5: 2, 7: 3, 12: 5} {
		t.Run(strconv.Itoa(homes), func(t *testing.T) {
			play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				asleep := s.Seats()[:sleepers]
				each(asleep, (*indextest.Host).Sleep)
				time.Sleep(2 * time.Minute)
				awake := s.except(asleep...)
				for _, h := range awake[:2] {
					h.Kill()
					h.Start()
					if time.Sleep(3 * time.Minute); s.reseating(awake) > 0 {
						s.t.Errorf("with %d of %d homes asleep, a restart is reported for good", sleepers, homes)
					}
				}
				each(asleep, (*indextest.Host).Wake)
			})
		})
	}
}

func TestNobodyIsSaidToCatchUpOnceASleepersEmptyPartitionHasNewSeats(t *testing.T) {
	options := indextest.Options{Homes: 12, Hints: true}
	for p := range uint16(128) {
		options.Partitions = append(options.Partitions, p)
	}
	for _, how := range []string{"asleep", "cut off"} {
		t.Run(how, func(t *testing.T) {
			play(t, options, func(s scene) {
				leave, comeBack := (*indextest.Host).Sleep, (*indextest.Host).Wake
				if how == "cut off" {
					leave = func(h *indextest.Host) { s.Net.Isolate(h.Key) }
					comeBack = func(*indextest.Host) { s.Net.Heal() }
				}
				time.Sleep(20 * time.Second)
				away, restarted := s.Hosts[5:8], s.Hosts[9]
				each(away, leave)
				time.Sleep(10 * time.Second)
				restarted.Kill()
				restarted.Start()
				time.Sleep(40 * time.Second)
				each(away, comeBack)
				time.Sleep(80 * time.Second)
				if n := s.reseating(s.Hosts); n > 0 {
					s.t.Errorf("%d partitions are reported", n)
				}
			})
		})
	}
}
