package index_test

// Lids that close faster than a partition can follow.

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/knownbug"
)

func TestABucketOutlastsAQuickBedtimeOnBusyDisks(t *testing.T) {
	if knownbug.Open(t, "quick-bedtime", "laptops are asleep") {
		return
	}
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) { s.closeMostSeatsLids(6 * time.Second) })
}

func TestABucketOutlastsAQuickBedtimeOnSpinningDisks(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) { s.closeMostSeatsLids(500 * time.Millisecond) })
}

// closeMostSeatsLids puts four of seven seats to sleep within a minute, during which each commit takes so long.
func (s scene) closeMostSeatsLids(commit time.Duration) {
	s.put("a", "1")
	each(s.Hosts, func(h *indextest.Host) { h.SetCommit(commit) })
	for _, h := range s.Seats()[:4] {
		h.Sleep()
		time.Sleep(8 * time.Second)
	}
	each(s.Hosts, func(h *indextest.Host) { h.SetCommit(0) })
	time.Sleep(2 * time.Minute)
	s.expect(s.gw, "a", "1")
}

func TestABucketOutlastsSeatsThatSleepFasterThanItIsCopied(t *testing.T) {
	if knownbug.Open(t, "hot-bucket-overload", "laptops are asleep") {
		return
	}
	play(t, indextest.Options{Homes: 19, Hints: true}, func(s scene) {
		s.stock(1000)
		s.slowCopies()
		for _, h := range s.replicaSet()[:10] {
			h.Sleep()
			time.Sleep(7 * time.Second)
		}
		s.drop(nil)
		time.Sleep(2 * time.Minute)
		s.put("a", "1")
	})
}
