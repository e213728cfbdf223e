package index_test

import (
	"context"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/rescue"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/mesh/identity"
)

// loseTwoPairs has five homes lose the last two seats that were on, and then two of the three that a rescue chose. The first
// two return only then. The survivor alone has the writes since the rescue.
func (s scene) loseTwoPairs() (dead []*indextest.Host, survivor *indextest.Host) {
	s.put("a", "old")
	time.Sleep(time.Minute)
	first, rest := s.Hosts[:2], s.Hosts[2:]
	for _, h := range rest {
		h.Kill()
		time.Sleep(30 * time.Second)
	}
	s.put("c", "late")
	each(first, (*indextest.Host).Crash)
	start(rest...)
	time.Sleep(10 * time.Second)
	s.rescue()
	s.put("a", "new")
	s.put("b", "added")
	time.Sleep(time.Minute)
	each(rest[:2], (*indextest.Host).Crash)
	each(first, (*indextest.Host).Resume)
	time.Sleep(time.Minute)
	return rest[:2], rest[2]
}

func (s scene) hasBothBranches() {
	s.t.Helper()
	time.Sleep(3 * time.Minute)
	for _, gw := range []*indextest.Gateway{s.gw, s.Gateway("owner")} {
		s.expect(gw, "a", "new")
		s.expect(gw, "b", "added")
		s.expect(gw, "c", "late")
	}
}

// The revocations make the given-up seats most of the roster.
func TestGivenUpSeatsServeNothingOnceTheRescuedOnesAreRevoked(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		dead, _ := s.loseTwoPairs()
		s.Dismiss(dead...)
		time.Sleep(5 * time.Minute)
		s.servesNothing(s.Gateway("owner"))
		s.rescue()
		s.hasBothBranches()
	})
}

func TestGivenUpSeatsServeNothingWhileTheLastHolderOfTheRescueIsAway(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		dead, survivor := s.loseTwoPairs()
		survivor.Kill()
		s.Dismiss(dead...)
		time.Sleep(5 * time.Minute)
		s.servesNothing(s.Gateway("owner"))
		s.rescue()
		survivor.Start()
		s.hasBothBranches()
	})
}

// The given-up seats become sure by a roster with no note. Then the note and the rescue's last holder reach them.
func TestGivenUpSeatsStopServingOnceTheNoteReachesThem(t *testing.T) {
	if knownbug.Sometimes(t, "fork-outlasts-note", `a is "old"`) {
		return
	}
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		dead, survivor := s.loseTwoPairs()
		survivor.Kill()
		p := s.Bucket.Partition()
		note := map[uint16]uint64{p: s.Roster.Current().LastRescue(p)}
		s.Roster.ForgetRescues()
		s.Dismiss(dead...)
		time.Sleep(time.Minute)
		if err := s.Roster.NoteRescues(survivor.Secret, note); err != nil {
			s.t.Fatal(err)
		}
		survivor.Start()
		time.Sleep(5 * time.Minute)
		if got, err := s.get(s.Gateway("owner"), "a"); err == nil && got != "new" {
			s.t.Fatalf("a is %q", got)
		}
	})
}

func TestGivenUpSeatsDoNotStandInTheWayOfASecondRescue(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		dead, _ := s.loseTwoPairs()
		s.rescue()
		s.hasBothBranches()
		start(dead...)
		s.hasBothBranches()
	})
}

func TestAForgedNoteNeitherStopsAwakeSeatsNorHasThemRescued(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		p, gang := s.Bucket.Partition(), s.Turn(s.ranked()[5:]...)
		if err := s.Roster.NoteRescues(gang.Hosts[0].Secret, map[uint16]uint64{p: 1}); err != nil {
			s.t.Fatal(err)
		}
		for _, h := range s.Seats() {
			h.Kill()
			time.Sleep(2 * time.Minute)
			h.Start()
			time.Sleep(time.Minute)
		}
		s.put("a", "2")
		cases, err := rescue.Survey(s.t.Context(), s.gw.Endpoint, s.Roster)
		for _, c := range cases {
			if c.Next.Partition == p {
				s.t.Fatal("the survey finds it stuck")
			}
		}
		if err != nil {
			s.t.Fatal(err)
		}
		next := s.Seats()[0].Server.Store.Status(p).Config.RecoveredAfter(1, 0)
		for _, h := range s.ranked()[:5] {
			next.Seats = append(next.Seats, seat.Seat{Key: h.Key})
		}
		plan := rescue.Plan{Links: []seat.Link{{Config: next}}}
		s.signers(plan)
		if s.offer(plan); s.Latest().Epoch >= seat.RecoveryLeap {
			s.t.Fatal("a host took the plan")
		}
		s.expect(s.Gateway("owner"), "a", "2")
	})
}

func (s scene) sleepOnAForgedNote() {
	s.put("a", "1")
	if err := s.Roster.NoteRescues(s.Hosts[0].Secret, map[uint16]uint64{s.Bucket.Partition(): 255}); err != nil {
		s.t.Fatal(err)
	}
	each(s.Hosts, (*indextest.Host).Sleep)
	time.Sleep(time.Hour)
	each(s.Hosts, (*indextest.Host).Wake)
	time.Sleep(time.Minute)
}

func TestAForgedNoteStopsNothingAfterANight(t *testing.T) {
	if knownbug.Open(t, "forged-rescue-note", `too few of the homes`) {
		return
	}
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		s.sleepOnAForgedNote()
		s.expect(s.gw, "a", "1")
	})
}

// Hosts in two homes can forge a note. Once every seat doubts, that costs a rescue, and no record.
func TestARescueEndsTheOutageThatAForgedNoteCauses(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		s.sleepOnAForgedNote()
		s.rescue()
		s.expect(s.Gateway("owner"), "a", "1")
		start(s.Hosts...)
		time.Sleep(time.Minute)
		s.put("a", "2")
	})
}

func TestAHostThatClaimsARescueWhichTheRosterLacksStopsNothing(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		s.put("a", "1")
		honest, liar := s.Hosts[1:], s.Turn(s.Hosts[0]).Endpoints[0]
		wire.Muster.Handle(liar, func(context.Context, identity.Key, wire.MusterRequest) (wire.Roll, error) {
			return wire.Roll{Rescues: wire.Rescues{s.Bucket.Partition(): 9}}, nil
		})
		time.Sleep(time.Minute)
		each(honest, (*indextest.Host).Sleep)
		time.Sleep(time.Hour)
		each(honest, (*indextest.Host).Wake)
		time.Sleep(time.Minute)
		s.expect(s.Gateway("owner"), "a", "1")
	})
}

// revokeOneHolder leaves two homes that hold a rescue and serve, and two that it gave up and that have yet to hear of it.
func (s scene) revokeOneHolder() (holder *indextest.Host) {
	dead, _ := s.loseTwoPairs()
	s.Dismiss(dead[0])
	dead[1].Resume()
	time.Sleep(5 * time.Minute)
	return dead[1]
}

func TestANewDeviceBelievesARescueThatOnlyHalfOfTheHomesStillHold(t *testing.T) {
	if knownbug.Open(t, "rescue-not-believed", `too few of the homes`) {
		return
	}
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		s.revokeOneHolder()
		s.expect(s.Gateway("owner"), "a", "new")
	})
}

func TestASecondRescueMendsOneThatOnlyHalfOfTheHomesStillHold(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		holder := s.revokeOneHolder()
		if got, err := s.get(s.Gateway("owner"), "a"); err == nil && got != "new" {
			s.t.Fatalf("a is %q", got)
		}
		holder.Kill()
		s.rescue()
		holder.Start()
		s.hasBothBranches()
	})
}
