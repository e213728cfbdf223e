package index_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/knownbug"
)

func TestNobodyIsSaidToCatchUpOnceASleepersEmptyPartitionHasNewSeats(t *testing.T) {
	if knownbug.Open(t, "status-catching-up-for-minutes", `\d+ partitions are reported`) {
		return
	}
	options := indextest.Options{Homes: 12, Hints: true}
	for p := range uint16(128) {
		options.Partitions = append(options.Partitions, p)
	}
	play(t, options, func(s scene) {
		time.Sleep(20 * time.Second)
		sleepers, restarted := s.Hosts[5:8], s.Hosts[9]
		for _, h := range sleepers {
			h.Sleep()
		}
		time.Sleep(10 * time.Second)
		restarted.Kill()
		restarted.Start()
		time.Sleep(40 * time.Second)
		for _, h := range sleepers {
			h.Wake()
		}
		time.Sleep(80 * time.Second)
		if n := s.reseating(s.Hosts); n > 0 {
			s.t.Errorf("%d partitions are reported", n)
		}
	})
}
