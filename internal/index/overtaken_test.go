package index_test

import (
	"fmt"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
)

// changeWithout has an epoch begin while one of three seats is away. That one returns diverged, and takes the others' records.
func (s scene) changeWithout(away *indextest.Host) {
	s.t.Helper()
	epoch := s.Latest().Epoch
	away.Sleep()
	s.drop(nil)
	s.nextEpoch()
	s.Await(time.Minute, "the next epoch", func() bool { return s.Latest().Epoch > epoch })
	away.Wake()
	time.Sleep(time.Minute)
	s.Await(time.Minute, "its return", s.Converged)
}

// A barrier on two seats stops the write, so that only the third has it when a plain write replaces it.
func TestAnOvertakenWriteOutlastsAChangeWithoutItsSeat(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("k", "old")
		seats := s.Seats()
		s.putOvertaken(s.Gateway("owner"))
		s.changeWithout(seats[0])
		s.remembers("k", "new*", "slow", "old")
	})
}

// Two seats have a write. The third has missed it, and alone has the one that replaces it.
func TestAWriteIsKeptThoughItsSuccessorsSeatMissedIt(t *testing.T) {
	for third := range 3 {
		t.Run(fmt.Sprint("seat ", third), func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				s.put("k", "old")
				seats := s.Seats()
				two := s.besides(seats[third : third+1])
				s.only(two...)
				s.put("k", "missed")
				s.abandon(seats[third], "k", "new")
				s.changeWithout(two[0])
				s.remembers("k", "new*", "missed", "old")
			})
		})
	}
}
