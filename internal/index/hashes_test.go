package index_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/level"
)

func (s scene) epochOf(h *indextest.Host) seat.Config {
	return h.Server.Store.Status(s.Bucket.Partition()).Config
}

func TestEpochsNameTheirRecordsByAHashFromTheFourthLevel(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true, Level: level.Checks}, func(s scene) {
		s.put("a", "1")
		s.nextEpoch()
		time.Sleep(time.Second)
		if epoch := s.epochOf(s.Seats()[0]); epoch.Start.Count == 0 || epoch.Hashed() {
			s.t.Fatalf("below the level, an epoch starts with %+v", *epoch.Start)
		}
		s.Roster.SetLevel(level.Fourth)
		s.within(3*time.Second, "a write, with the change to a strict epoch", func() { s.put("b", "2") })
		s.nextEpoch()
		time.Sleep(time.Second)
		if !s.epochOf(s.Seats()[0]).Hashed() {
			s.t.Error("the next epoch has no hash")
		}
		s.expect(s.Gateway("owner"), "a", "1")
	})
}

func TestAPartitionThatWasParkedBelowTheFourthLevelStartsAboveIt(t *testing.T) {
	below := large
	below.Level = level.Checks
	play(t, below, func(s scene) {
		parkedReplicas := s.park()
		if s.epochOf(parkedReplicas[0]).Hashed() {
			s.t.Fatal("the parked epoch has a hash")
		}
		s.Roster.SetLevel(level.Fourth)
		s.wakeAllBut()
		time.Sleep(time.Minute)
		s.expect(s.Gateway("owner"), "a", "at night")
		s.put("a", "next day")
	})
}
