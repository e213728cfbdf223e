package index_test

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// rescueSeating is rescueAndWait, in which the laptop must get a seat.
func (s *scene) rescueSeating(laptop *indextest.Host, generation time.Duration) {
	s.rescueAndWait(generation)
	if !slices.Contains(s.Seats(), laptop) {
		s.t.Fatal("the laptop has no seat")
	}
}

// killInTurn lets the seats move on after each.
func killInTurn(hosts []*indextest.Host) {
	for _, h := range hosts {
		h.Kill()
		time.Sleep(time.Minute)
	}
}

// Most other laptops of the rescue were seats after the write's blocks had been collected. One has no record of that name.
func TestARescuesSeatGivesUpAFailedWriteThatALaterCopyLacks(t *testing.T) {
	long(t)
	const generation = 3 * time.Minute
	play(t, indextest.Options{Homes: 9, Hints: true, Generation: generation}, func(s scene) {
		s.put("b", "old")
		laptop, early := s.Seats()[0], s.Seats()[4]
		early.Kill()
		s.replaced(time.Minute, early)
		s.put("a", "old")
		s.abandon(laptop, "a", "forgotten", upload.ID)
		laptop.Kill()
		s.drop(nil)
		s.replaced(time.Minute, laptop)
		s.age(2)
		s.garbage(true)

		seated := s.Seats()[:3]
		killInTurn(s.besides(append(slices.Clone(seated), laptop, early)))
		s.age(3)
		s.loseSeatsUncopied(seated, s.besides(seated))
		s.rescueSeating(laptop, generation)
		s.expect(s.gw, "a", "old")
		start(seated...)
		time.Sleep(generation)
		s.expect(s.gw, "a", "old")
	})
}

// outstay has three seats carry on while the rest are off. One leaves, the others go four generations later, and the
// one is on with the rest.
func (s *scene) outstay(generation time.Duration, last func(laptop *indextest.Host)) *indextest.Host {
	s.put("a", "old")
	s.put("b", "old")
	s.age(2)
	seated := s.Seats()[:3]
	rest := s.besides(seated)
	killInTurn(rest)
	last(seated[0])
	seated[0].Kill()
	s.drop(nil)
	s.age(4)
	s.loseSeatsUncopied(seated[1:], append(rest, seated[0]))
	return seated[0]
}

// Neither its date nor its digest shows that the seats had these writes, but no other copy shows that they had not.
func TestARescuesSeatKeepsItsLastWritesIfNoCopyIsLater(t *testing.T) {
	long(t)
	const generation = 3 * time.Minute
	play(t, indextest.Options{Homes: 9, Hints: true, Generation: generation}, func(s scene) {
		laptop := s.outstay(generation, func(*indextest.Host) {
			s.put("a", "new")
			s.put("b", "")
			time.Sleep(time.Second)
		})
		s.rescueSeating(laptop, generation)
		s.expect(s.gw, "a", "new")
		s.expect(s.gw, "b", "")
	})
}

// The other seats have taken the rescue, without the laptop's writes, by the time that it compares its copy with theirs.
func TestARescuesLateSeatKeepsTheWritesThatItsDigestShows(t *testing.T) {
	long(t)
	const generation = 3 * time.Minute
	play(t, indextest.Options{Homes: 9, Hints: true, Generation: generation}, func(s scene) {
		laptop := s.outstay(generation, func(*indextest.Host) {
			s.put("a", "new")
			s.put("b", "")
			time.Sleep(15 * time.Second)
		})
		s.drop(func(from identity.Key, call rpc.Call) bool {
			return from != s.gw.Key && (from == laptop.Key || call.To == laptop.Key) && s.Latest().Epoch < seat.RecoveryLeap
		})
		plan, _ := s.plan(0)
		s.signers(plan)
		_ = plan.Apply(s.t.Context(), s.gw.Endpoint, s.Roster) // the laptop may refuse, until the others tell it
		s.Await(generation+5*time.Minute, "its seat", func() bool { return s.Converged() && slices.Contains(s.Seats(), laptop) })
		time.Sleep(generation)
		s.expect(s.gw, "a", "new")
		s.expect(s.gw, "b", "")
	})
}

// The laptop holds just what it would if the write had been acknowledged.
func TestARescuesSeatGivesUpAFailedWriteIfNoCopyIsLater(t *testing.T) {
	long(t)
	if knownbug.Open(t, "rescue-seat-keeps-failed-write", `a is "forgotten", <nil>; want "old"`) {
		return
	}
	const generation = 3 * time.Minute
	play(t, indextest.Options{Homes: 9, Hints: true, Generation: generation}, func(s scene) {
		laptop := s.outstay(generation, func(laptop *indextest.Host) { s.abandon(laptop, "a", "forgotten", upload.ID) })
		s.rescueSeating(laptop, generation)
		s.expect(s.gw, "a", "old")
	})
}
