package successor_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

func TestASuccessorServesBesideAStuckPartitionAndTheOldOneReturnsUnchanged(t *testing.T) {
	for _, homes := range []int{7, 12, 45} {
		t.Run(fmt.Sprint(homes, " homes"), func(t *testing.T) {
			play(t, indextest.Options{Homes: homes, Hints: true}, func(s scene) {
				s.in(original).put("a", "old")
				lost := s.loseMajority(original)
				s.in(original).refuses("a")
				next := s.Succeed(s.running()...)
				s.in(next).expect("a", "")
				s.in(next).put("a", "new")
				s.in(original).refuses("a")

				for _, h := range lost {
					h.Start()
				}
				s.awaitServing(original)
				s.in(original).expect("a", "old")
				s.in(original).put("a", "later")
				s.in(next).expect("a", "new")
				place{s, s.gw.For(next.ID), s.Bucket}.expect("a", "")
			})
		})
	}
}

// State.Back lets members vote in cases like these.
func TestASuccessorStartsWithTwoHomesOfAFewOrMostOfMany(t *testing.T) {
	for _, c := range []struct{ homes, dead, revoked int }{
		{3, 1, 0}, {3, 1, 1}, {4, 2, 0}, {5, 3, 0}, {5, 3, 3}, {9, 7, 0}, {15, 7, 0}, {15, 12, 12}, {45, 22, 0}, {45, 30, 0},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			play(t, indextest.Options{Homes: c.homes, Hints: true}, func(s scene) {
				for _, h := range s.Hosts[:c.dead] {
					h.Kill()
				}
				s.Dismiss(s.Hosts[:c.revoked]...)
				next := s.Roster.AddSuccessor(roster.PartitionsOf(s.Bucket.Partition()), indextest.Keys(s.running())...)
				time.Sleep(time.Minute)
				s.in(next).put("a", "1")
				s.gw = s.Gateway("owner")
				s.in(next).expect("a", "1")
			})
		})
	}
}

func TestASuccessorThatIsStartedAtNightServesByMorning(t *testing.T) {
	play(t, indextest.Options{Homes: 45, Hints: true}, func(s scene) {
		for _, h := range s.Hosts[:30] {
			h.Sleep()
		}
		next := s.Roster.AddSuccessor(roster.PartitionsOf(s.Bucket.Partition()), indextest.Keys(s.Hosts[30:])...)
		time.Sleep(10 * time.Minute)
		for _, h := range s.Hosts[:30] {
			h.Wake()
		}
		s.awaitServing(next)
		s.in(next).put("a", "1")
	})
}

func TestASuccessorMovesFromItsFoundersToTheRankedHosts(t *testing.T) {
	play(t, indextest.Options{Homes: 45, Hints: true}, func(s scene) {
		ranked := s.seats(original)
		var founders []*indextest.Host
		for _, h := range s.Hosts {
			if !h.Server.Ranking.Of(s.Bucket.Partition()).Has(h.Key) && len(founders) < 2 {
				founders = append(founders, h)
			}
		}
		next := s.Succeed(founders...)
		s.in(next).put("a", "1")
		s.Await(time.Hour, "the ranked hosts have the seats", func() bool {
			return len(s.seats(next)) == len(ranked) && s.Serves(next, s.Bucket.Partition())
		})
		for _, h := range founders {
			h.Kill()
		}
		s.gw = s.Gateway("owner")
		s.in(next).expect("a", "1")
	})
}

func TestASuccessorOutlastsRestartsAndHandsOver(t *testing.T) {
	play(t, indextest.Options{Homes: 8, Hints: true}, func(s scene) {
		next := s.Succeed(s.Hosts...)
		s.in(next).put("a", "1")
		for _, h := range s.Hosts {
			h.Kill()
		}
		for _, h := range s.Hosts {
			h.Start()
		}
		s.awaitServing(next)
		s.in(next).expect("a", "1")

		leaver, sick := s.seats(next)[0], s.seats(next)[1]
		if err := leaver.Indexes.Handover(s.t.Context()); err != nil || len(leaver.Indexes.Seats()) > 0 {
			s.t.Fatalf("the laptop still has %v: %v", leaver.Indexes.Seats(), err)
		}
		sick.Indexes.SetSick(true)
		s.Await(time.Minute, "the sick laptop has no seat", func() bool { return len(sick.Indexes.Seats()) == 0 })
		s.in(next).expect("a", "1")
	})
}

func TestASuccessorThatStartsLaterKnowsTheStateOfItsLaptop(t *testing.T) {
	play(t, indextest.Options{Homes: 8}, func(s scene) {
		s.Hosts[0].Indexes.SetSick(true)
		s.Hosts[1].Indexes.SetCrowded(true)
		next := s.Succeed(s.Hosts[2:]...)
		of := func(i int) bool { return s.Hosts[i].Indexes.Find(next.ID).Leaving() }
		if !of(0) || !of(1) || of(2) {
			s.t.Fatal("the successor was not told")
		}
	})
}

func TestASuccessorGetsStuckAndHasOneOfItsOwn(t *testing.T) {
	play(t, indextest.Options{Homes: 9, Hints: true}, func(s scene) {
		s.loseMajority(original)
		first := s.Succeed(s.running()...)
		s.in(first).put("a", "first")
		time.Sleep(time.Minute)
		s.loseMajority(first)
		s.in(first).refuses("a")
		second := s.Succeed(s.running()...)
		s.in(second).expect("a", "")
		s.in(second).put("a", "second")
		s.in(second).expect("a", "second")
	})
}

func TestForgedAndRivalSuccessorsStopNothing(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.in(original).put("a", "original")
		partition := roster.PartitionsOf(s.Bucket.Partition())
		forged := s.Roster.AddRival(1, partition, identity.Key{1}, identity.Key{2})
		one := s.Roster.AddRival(1, partition, indextest.Keys(s.Hosts[:3])...)
		other := s.Roster.AddRival(1, partition, indextest.Keys(s.Hosts[2:])...)
		s.awaitServing(one)
		s.awaitServing(other)
		// One bucket in all of them, which no device does, shows that they share nothing.
		at := func(i roster.Successor) place { return place{s, s.gw.For(i.ID), s.Bucket} }
		at(one).put("a", "one")
		at(other).put("a", "other")
		time.Sleep(5 * time.Minute)
		at(forged).refuses("a")
		at(roster.Successor{ID: roster.Hash{9}}).refuses("a")
		at(one).expect("a", "one")
		at(other).expect("a", "other")
		at(original).expect("a", "original")
	})
}

func TestASuccessorHasOnlyItsOwnPartitions(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Buckets: 2}, func(s scene) {
		next := s.Roster.AddSuccessor(roster.PartitionsOf(s.Bucket.Partition()), indextest.Keys(s.Hosts)...)
		s.awaitServing(next)
		place{s, s.gw.For(next.ID), s.All[1]}.refuses("a")
		if seats := s.Hosts[0].Indexes.Find(next.ID).Seats(); len(seats) != 1 {
			s.t.Fatalf("the successor has %d seats on one laptop", len(seats))
		}
	})
}

// The same laptops found both indexes, so only the ID in what they sign tells the two apart.
func TestAnEpochOfOneIndexIsNoneOfAnother(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		next, p, h := s.Succeed(s.Hosts...), s.Bucket.Partition(), s.Hosts[0]
		for _, from := range h.Indexes.All() {
			for _, to := range h.Indexes.All() {
				err := from.Store.Status(p).Chain.Verify(to.Ranking.Trust(p), nil)
				if (err == nil) != (from == to) {
					s.t.Fatalf("a chain of index %d, in index %d: %v", from.Index().Number, to.Index().Number, err)
				}
			}
		}
		promise := wire.Promise{Epoch: 1}
		signature := promise.Sign(h.Secret)
		promise.Successor = next.ID
		if promise.SignedBy(h.Key, signature) {
			s.t.Fatal("a certificate of the original is good in a successor")
		}
	})
}

func TestATunnelKeepsEachMethodsLimits(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		next := s.Succeed(s.Hosts...)
		call := func(from rpc.Endpoint, method rpc.Method, size int) error {
			request := rpc.Call{To: s.Hosts[0].Key, Method: method, Body: make([]byte, size)}
			_, err := successor.Endpoint(from, next.ID).Call(s.t.Context(), request)
			return err
		}
		forMembers, replayable, unbounded := wire.Freeze.Method, wire.Freeze.Method, wire.Freeze.Method
		forMembers.Access, replayable.ReadOnly, unbounded.MaxRequest = rpc.Members, true, rpc.MaxMessage
		for why, err := range map[string]error{
			"a member's device":   call(s.gw.Endpoint, wire.Freeze.Method, 1),
			"the members' tunnel": call(s.gw.Endpoint, forMembers, 1),
			"a read's tunnel":     call(s.Hosts[1].Endpoint, replayable, 1),
		} {
			if !errors.Is(err, rpc.ErrDenied) {
				s.t.Errorf("a freeze through %s: %v", why, err)
			}
		}
		if err := call(s.Hosts[1].Endpoint, unbounded, 1<<20); !strings.Contains(fmt.Sprint(err), "larger") {
			s.t.Errorf("a freeze of a megabyte: %v", err)
		}
	})
}

func TestAHostKnowsOfASuccessorOnceTheMemberHasLeft(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		next := s.Succeed(s.Hosts...)
		s.Roster.Leave(s.Gateway("another").Key, next.ID)
		knows := func() bool { return successor.Knows(s.t.Context(), s.gw.Endpoint, s.Hosts[0].Key, next.ID) }
		before := knows()
		s.Roster.Leave(s.gw.Key, next.ID)
		if before || !knows() {
			s.t.Fatalf("before the departure it knew: %v; and now: %v", before, knows())
		}
	})
}
