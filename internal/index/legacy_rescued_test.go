package index_test

// These tests start from what a rescue by release 0.4 left on the hosts' disks. Those in e2e/ let 0.4 itself make it.

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/mesh/identity"
)

// giveUp switches off seats that alone have "late", and has the rest follow a rescue. "a" then changes from old to new.
// The cooperative must begin below level 4, as one of that time would, and then rises.
func (s *scene) giveUp(gone ...*indextest.Host) (rest []*indextest.Host) {
	s.put("a", "old")
	time.Sleep(time.Minute)
	s.only(gone...)
	s.put("late", "1", upload.ID)
	last, p := s.Latest(), s.Bucket.Partition()
	s.asEarlierRelease(gone...)
	s.drop(nil)
	s.Roster.SetLevel(level.Fourth)
	link := seat.Link{Config: seat.Config{Partition: p, Epoch: last.Epoch + seat.RecoveryLeap, Generation: (last.Generation + 1) * seat.RecoveryLeap}}
	rest = slices.DeleteFunc(s.ranked(), func(h *indextest.Host) bool { return slices.Contains(gone, h) })
	homes := map[int]bool{}
	for _, h := range rest {
		if len(homes) < seat.Founders && !homes[h.Home] {
			homes[h.Home] = true
			link.Config.Seats = append(link.Config.Seats, seat.Seat{Key: h.Key})
		}
	}
	view := s.Roster.Current()
	for home := range view.Threshold() {
		link.Votes = append(link.Votes, link.Sign(view.Cooperative(), s.Member(fmt.Sprint("home ", home))))
	}
	lookup, _ := s.gw.Get(s.t.Context(), s.Bucket, name("a")) // it fails, as the partition is stuck
	if !lookup.Record.Entry.Stamp.IsZero() {
		s.t.Fatal("the partition still serves")
	}
	for _, h := range rest {
		s.edit(h, func(tx *store.Tx) { tx.SetState(seat.State{Chain: seat.Chain{link}, Config: link.Config}) })
	}
	start(rest...)
	s.gw = s.Gateway("owner")
	s.put("a", "new")
	time.Sleep(time.Minute)
	return rest
}

func (s scene) edit(h *indextest.Host, change func(*store.Tx)) {
	s.t.Helper()
	if err := h.Server.Store.Update(s.Bucket.Partition(), func(tx *store.Tx) error { change(tx); return nil }); err != nil {
		s.t.Fatal(err)
	}
}

// asEarlierRelease stops hosts, with files that this release has not opened.
func (s scene) asEarlierRelease(hosts ...*indextest.Host) {
	for _, h := range hosts {
		s.edit(h, func(tx *store.Tx) { tx.SetNote("comparison", nil) })
	}
	each(hosts, (*indextest.Host).Crash)
}

func (s scene) servesNothing(gw *indextest.Gateway) {
	s.t.Helper()
	time.Sleep(5 * time.Minute)
	s.refuses(gw, "a")
	if _, err := gw.Reserve(s.t.Context(), s.Bucket, name("a")); err == nil {
		s.t.Fatal("the seats that were given up let a write begin")
	}
}

func TestARescuedPartitionGoesOnAndKeepsWhatReturns(t *testing.T) {
	const generation = time.Minute
	play(t, indextest.Options{Homes: 9, Hints: true, Level: level.Checks, Generation: generation}, func(s scene) {
		gone := s.Seats()[:3]
		s.asEarlierRelease(s.giveUp(gone...)...)
		start(s.Hosts...)
		s.Await(time.Hour, "the laptops' return to their seats", func() bool { return slices.Contains(s.Seats(), gone[0]) && s.Converged() })
		s.Expel("home 0") // who signed the rescue
		for _, gw := range []*indextest.Gateway{s.gw, s.Gateway("owner")} {
			s.expect(gw, "a", "new")
			s.expect(gw, "late", "")
		}
		s.put("a", "newer")
		s.found("late", "1")
		s.garbage(false)
	})
}

func TestARescuedPartitionIsCollectedAfterThirtyGenerations(t *testing.T) {
	play(t, indextest.Options{Homes: 9, Hints: true, Level: level.Checks, Generation: time.Minute}, func(s scene) {
		s.giveUp(s.Seats()[:3]...)
		s.age(20)
		s.garbage(false)
		s.age(11)
		s.garbage(true)
	})
}

func TestGivenUpSeatsServeNothingAfterTheirUpgrade(t *testing.T) {
	for name, c := range map[string]struct {
		homes, laptops, gone int
		also                 func(s scene, rest []*indextest.Host)
	}{
		"they are alone":            {homes: 7, gone: 3},
		"their homes have siblings": {homes: 3, laptops: 2, gone: 2},
		"a holder's disk is emptied": {homes: 7, gone: 3, also: func(_ scene, rest []*indextest.Host) {
			rest[0].Restore(nil)
			rest[0].Start()
		}},
		"the holders are revoked, and the roster has a note": {homes: 7, gone: 3, also: func(s scene, rest []*indextest.Host) {
			s.Roster.NoteRescue(s.Bucket.Partition(), 1)
			s.Dismiss(rest...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: c.homes, Laptops: c.laptops, Hints: true, Level: level.Checks}, func(s scene) {
				gone := s.Seats()[:c.gone]
				rest := s.giveUp(gone...)
				s.asEarlierRelease(rest...)
				if c.also != nil {
					c.also(s, rest)
				}
				each(gone, (*indextest.Host).Resume)
				s.servesNothing(s.Gateway("owner"))
				if !s.stuck() || !gone[0].Server.Halts().Uncompared {
					s.t.Error("nobody is told why")
				}
				if s.Roster.Current().LastRescue(s.Bucket.Partition()) == 0 {
					start(rest...)
					time.Sleep(3 * time.Minute)
					s.expect(s.Gateway("owner"), "a", "new")
					if s.stuck() || gone[0].Server.Halts().Uncompared {
						s.t.Error("it is still said to wait")
					}
				}
			})
		})
	}
}

// The hosts are misled, as 0.6 was by new homes that made up half of the roster, and have ended their comparison.
func TestADeviceThatHasSeenARescueNeverUsesTheSeatsThatItGaveUp(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true, Level: level.Checks}, func(s scene) {
		gone := s.Seats()[:3]
		rest := s.giveUp(gone...)
		s.asEarlierRelease(rest...)
		s.Grow(3)
		each(gone, (*indextest.Host).Resume)
		for _, h := range gone {
			s.edit(h, func(tx *store.Tx) { tx.SetNote("comparison", codec.Marshal(struct{}{})) })
		}
		each(gone, (*indextest.Host).Crash)
		each(gone, (*indextest.Host).Resume)
		time.Sleep(time.Minute)
		s.expect(s.Gateway("owner"), "a", "old")

		device, file := s.Gateway("owner"), filepath.Join(s.t.TempDir(), "rescues")
		if err := safefile.WriteChecked(file, codec.Marshal(wire.Rescues{s.Bucket.Partition(): 1})); err != nil {
			s.t.Fatal(err)
		}
		device.RecallRescues(file)
		s.servesNothing(device)
		start(rest...)
		time.Sleep(5 * time.Minute)
		s.expect(device, "a", "new")
	})
}

func TestAHostThatClaimsARescueStopsNoUpgrade(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		s.put("a", "1")
		ranked := s.ranked()
		s.asEarlierRelease(ranked...)
		wire.PastRescues.Handle(s.Turn(ranked[6]).Endpoints[0], func(context.Context, identity.Key, struct{}) (wire.PastRescuesReply, error) {
			return wire.PastRescuesReply{Rescues: wire.Rescues{s.Bucket.Partition(): 1}}, nil
		})
		start(ranked[:6]...)
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "1")
	})
}

func TestAHostComparesItsRescuesOnlyOnce(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		s.put("a", "1")
		seats := s.Seats()
		s.asEarlierRelease(s.Hosts...)
		start(s.Hosts...)
		time.Sleep(time.Minute)
		kill(s.Hosts...)
		start(seats...)
		s.expect(s.gw, "a", "1")
	})
}

func TestGivenUpSeatsThatAreHalfOfTheirRosterServeNothing(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true, Level: level.Checks}, func(s scene) {
		gone := s.Seats()[:3]
		s.asEarlierRelease(s.giveUp(gone...)...)
		s.Grow(3)
		each(gone, (*indextest.Host).Resume)
		time.Sleep(time.Minute)
		if _, err := s.Gateway("owner").Get(s.t.Context(), s.Bucket, name("a")); err == nil {
			s.t.Fatal("the seats that were given up answer")
		}
	})
}
