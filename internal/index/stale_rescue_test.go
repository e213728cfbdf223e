package index_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// Five laptops are off for days. They then hear of the last epoch, but its seats go before they have copied its records.
// Another has a write that failed, and whose blocks have been collected.
func TestOldWritesComeBackAfterARescueFromOlderCopies(t *testing.T) {
	long(t)
	const generation = 3 * time.Minute
	for how, back := range map[string]func(seated []*indextest.Host){
		"one wakes": func(seated []*indextest.Host) { seated[0].Wake() },
		"all start": func(seated []*indextest.Host) { start(seated...) },
	} {
		t.Run(how, func(t *testing.T) {
			play(t, indextest.Options{Homes: 9, Hints: true, Generation: generation}, func(s scene) {
				const days = 4
				s.put("a", "kept")
				for day := range days {
					s.put(fmt.Sprint("changed", day), "old")
					s.put(fmt.Sprint("deleted", day), "old")
				}
				sleeper := s.Seats()[4]
				s.abandon(sleeper, "a", "forgotten", upload.ID)
				sleeper.Kill()
				s.drop(nil)
				s.replaced(time.Minute, sleeper)
				s.age(2)
				s.garbage(true)

				seated := s.Seats()[:3]
				rest := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *indextest.Host) bool { return h == sleeper || slices.Contains(seated, h) })
				for _, h := range rest {
					h.Kill()
					time.Sleep(time.Minute)
				}
				for day := range days {
					s.put(fmt.Sprint("changed", day), "new")
					s.put(fmt.Sprint("deleted", day), "")
					s.age(1)
				}
				s.rescueFromOlderCopies(seated, rest, generation)
				s.expect(s.gw, "changed0", "old")

				back(seated)
				sleeper.Start()
				time.Sleep(generation)
				for day := range days {
					s.expect(s.gw, fmt.Sprint("changed", day), "new")
					s.expect(s.gw, fmt.Sprint("deleted", day), "")
				}
				s.expect(s.gw, "a", "kept")
			})
		})
	}
}

// The laptop has long had a failed write aside. Back after the rescue, it gets a seat before its offer is heard, and so sets
// its acknowledged writes aside too.
func TestALaptopThatOnceHeldAFailedWriteBringsItsWritesBack(t *testing.T) {
	long(t)
	const generation = 3 * time.Minute
	play(t, indextest.Options{Homes: 9, Hints: true, Generation: generation}, func(s scene) {
		for _, key := range []string{"a", "changed", "deleted"} {
			s.put(key, "old")
		}
		laptop := s.Seats()[0]
		s.abandon(laptop, "a", "forgotten", upload.ID)
		laptop.Kill()
		s.drop(nil)
		s.replaced(time.Minute, laptop)
		s.age(2)
		s.garbage(true)
		s.seatAgain(laptop, generation)
		s.age(1)

		seated := s.Seats()[:3]
		rest := s.besides(seated)
		for _, h := range rest {
			h.Kill()
			time.Sleep(time.Minute)
		}
		s.put("changed", "new")
		s.put("deleted", "")
		s.age(4)
		s.rescueFromOlderCopies(seated, rest, generation)
		s.expect(s.gw, "changed", "old")

		s.seatUnheard(laptop, generation)
		time.Sleep(generation)
		s.expect(s.gw, "changed", "new")
		s.expect(s.gw, "deleted", "")
		s.expect(s.gw, "a", "old")
	})
}

// seatAgain starts the laptop, and waits until it has its seat back.
func (s scene) seatAgain(laptop *indextest.Host, generation time.Duration) {
	laptop.Start()
	s.Await(2*generation, "its seat", func() bool { return slices.Contains(s.Seats(), laptop) && s.Converged() })
}

// seatUnheard is seatAgain, with every offer lost until the laptop has had the seat for a generation and has restarted.
func (s scene) seatUnheard(laptop *indextest.Host, generation time.Duration) {
	s.drop(func(_ identity.Key, call rpc.Call) bool { return call.Method == wire.Offer.Method })
	s.seatAgain(laptop, generation)
	time.Sleep(generation)
	laptop.Start()
	s.drop(nil)
}

// rescueFromOlderCopies has the rest start and hear of the last epoch, but loses its seats before they have copied its records.
func (s *scene) rescueFromOlderCopies(seated, rest []*indextest.Host, generation time.Duration) {
	s.loseSeatsUncopied(seated, rest)
	s.rescueAndWait(generation)
}

func (s *scene) loseSeatsUncopied(seated, rest []*indextest.Host) {
	last := seated[len(seated)-1]
	news := wire.News{Partition: s.Bucket.Partition(), Chain: s.chainOf(last)}
	each(seated[:len(seated)-1], (*indextest.Host).Sleep)
	s.only()
	start(rest...)
	for _, h := range rest {
		s.Await(time.Minute, "the last epoch", func() bool {
			held, _ := wire.Exchange.Call(s.t.Context(), s.gw.Endpoint, rpc.Call{To: h.Key}, news)
			return held.Epoch() >= news.Chain.Epoch()
		})
	}
	last.Sleep()
	s.drop(nil)
}

func (s *scene) rescueAndWait(generation time.Duration) {
	s.rescue()
	s.Await(generation+5*time.Minute, "the end of the lost seats' leases", s.Converged)
	s.gw = s.Gateway("owner")
}

// leaveEarly has three seats overwrite a and delete b while the rest are off. One leaves, the others go four generations later,
// and the members rescue.
func (s *scene) leaveEarly(generation time.Duration, leave func(early *indextest.Host)) *indextest.Host {
	for _, key := range []string{"a", "b", "c"} {
		s.put(key, "old")
	}
	s.age(2)
	seated := s.Seats()[:3]
	rest := s.besides(seated)
	for _, h := range rest {
		h.Kill()
		time.Sleep(time.Minute)
	}
	s.put("a", "new")
	s.put("b", "")
	leave(seated[0])
	s.age(4)
	s.rescueFromOlderCopies(seated, rest, generation)
	s.expect(s.gw, "a", "old")
	return seated[0]
}

// The only seat that returns had left in the generation of the writes, but had first seen that most seats have them.
func TestTheWritesOfASeatThatLeftEarlyComeBackAfterARescueFromOlderCopies(t *testing.T) {
	long(t)
	const generation = 3 * time.Minute
	for how, back := range map[string]func(s scene, early *indextest.Host){
		"it has been removed": func(s scene, early *indextest.Host) {
			s.Roster.Remove(early.Key)
			early.Start()
		},
		"it gets a seat and restarts before it is heard": func(s scene, early *indextest.Host) {
			s.seatUnheard(early, generation)
		},
		"it is heard at once": func(_ scene, early *indextest.Host) { early.Start() },
	} {
		t.Run(how, func(t *testing.T) {
			play(t, indextest.Options{Homes: 9, Hints: true, Generation: generation}, func(s scene) {
				back(s, s.leaveEarly(generation, func(early *indextest.Host) {
					time.Sleep(15 * time.Second)
					early.Kill()
				}))
				time.Sleep(generation)
				s.expect(s.gw, "a", "new")
				s.expect(s.gw, "b", "")
			})
		})
	}
}

// The seats agreed once, but its last write reached no other.
func TestAFailedWriteOfASeatThatLeftEarlyStaysOut(t *testing.T) {
	long(t)
	const generation = 3 * time.Minute
	for _, removed := range []bool{false, true} {
		t.Run(fmt.Sprint("removed: ", removed), func(t *testing.T) {
			play(t, indextest.Options{Homes: 9, Hints: true, Generation: generation}, func(s scene) {
				early := s.leaveEarly(generation, func(early *indextest.Host) {
					time.Sleep(15 * time.Second)
					s.abandon(early, "c", "forgotten", upload.ID)
					time.Sleep(15 * time.Second)
					early.Kill()
					s.drop(nil)
				})
				if removed {
					s.Roster.Remove(early.Key)
				}
				early.Start()
				time.Sleep(generation)
				s.expect(s.gw, "c", "old")
			})
		})
	}
}

// The only seat that returns had left just after the write, so nothing tells that from one which failed.
func TestTheLastWritesOfASeatThatLeftEarlyComeBackAfterARescueFromOlderCopies(t *testing.T) {
	long(t)
	if knownbug.Open(t, "rescue-refuses-returning-writes", `a is "old", <nil>; want "new"`) {
		return
	}
	const generation = 3 * time.Minute
	play(t, indextest.Options{Homes: 9, Hints: true, Generation: generation}, func(s scene) {
		s.leaveEarly(generation, func(early *indextest.Host) {
			time.Sleep(time.Second)
			early.Sleep()
		}).Wake()
		time.Sleep(generation)
		s.expect(s.gw, "a", "new")
	})
}
