package undo_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/rpc"
)

func TestAnUndoThatTookTwoRunsCanBeTakenBackWhole(t *testing.T) {
	inStreet(t, func(s street) {
		saved, before := s.fill(80), s.moment()
		for key := range saved {
			s.put(s.owner, key, "")
		}
		s.moment()
		ctx, cancel := context.WithCancel(s.t.Context())
		defer cancel()
		_, err := s.undoer().Apply(ctx, undo.Request{Scope: undo.Scope{Bucket: bucket}, To: before}, func(int64) { cancel() })
		if err == nil {
			s.t.Fatal("the first run was not interrupted")
		}
		time.Sleep(time.Minute)
		rest := s.undo(undo.Scope{}, before)
		s.holds(saved)
		s.undo(undo.Scope{}, rest.EarlierRun)
		s.holds(objects{})
	})
}

func TestADeviceWithASlowClockUndoesToATimeThatHistoryShows(t *testing.T) {
	inStreet(t, func(s street) {
		saved, before := s.fill(1), s.moment()
		s.put(s.owner, "0", "")
		slow := s.device("owner", func(c *object.Config) {
			c.Now = func() time.Time { return time.Now().Add(-time.Hour) }
		})
		if done := s.undoOn(slow, before); done.LongAgo || !done.EarlierRun.IsZero() {
			s.t.Fatalf("%+v", done)
		}
		s.holds(saved)
	})
}

func TestAPlanSaysThatDeletionsOfLongAgoAreNotKnown(t *testing.T) {
	inStreet(t, func(s street) {
		for days, want := range map[time.Duration]bool{index.Retention - 1: false, index.Retention + 1: true} {
			if done := s.undo(undo.Scope{}, time.Now().Add(-days*generation)); done.LongAgo != want {
				s.t.Errorf("%d days back: %+v", days, done)
			}
		}
	})
}

func TestTheHistoryOfADeletedBucketShowsNothingAsAboutToGo(t *testing.T) {
	inStreet(t, func(s street) {
		s.fill(2)
		s.put(s.owner, "0", "")
		blind := s.device("owner", func(c *object.Config) { c.Index = blindfolded{c.Index} })
		s.must(blind.DeleteBucket(s.t.Context(), bucket))
		for _, key := range []string{"0", "1"} {
			h, err := undo.Read(s.t.Context(), s.owner, undo.Scope{Bucket: bucket, Key: key})
			s.must(err)
			if latest := h.Writes[0]; !latest.Current && latest.DaysLeft < index.Retention {
				s.t.Errorf("%s: %+v", key, latest)
			}
		}
	})
}

// misdate has two seats with wrong clocks date all writes.
func (s street) misdate(by time.Duration) {
	for _, h := range s.Hosts[:2] {
		h.SetClock(by)
	}
	s.lost.Store(new(func(call rpc.Call) bool { return call.To == s.Hosts[2].Key && call.Method == wire.Reserve.Method }))
}

func TestAnUndoNamesWhatTwoWrongClocksMayHaveMisdated(t *testing.T) {
	for _, by := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(by.String(), func(t *testing.T) {
			inStreet(t, func(s street) {
				s.misdate(by)
				saved, before := s.fill(1), s.moment()
				s.put(s.owner, "0", "junk")
				s.lost.Store(nil)
				_, plan := s.shown(undo.Request{Scope: undo.Scope{Bucket: bucket}, To: before})
				if !plan.NeedsExactTime || !slices.Equal(plan.Unsure.First, []string{"0"}) {
					s.t.Fatalf("%+v", plan)
				}
				h, err := undo.Read(s.t.Context(), s.owner, undo.Scope{Bucket: bucket, Key: "0"})
				s.must(err)
				if done := s.undo(undo.Scope{}, h.Writes[0].Time); done.NeedsExactTime {
					s.t.Fatalf("%+v", done)
				}
				s.holds(saved)
			})
		})
	}
}

func TestOneWrongClockLeavesAnUndoSure(t *testing.T) {
	inStreet(t, func(s street) {
		s.Hosts[0].SetClock(time.Hour)
		saved, before := s.fill(1), s.moment()
		s.put(s.owner, "0", "junk")
		if done := s.undo(undo.Scope{}, before); done.Unsure.Objects > 0 {
			s.t.Fatalf("%+v", done)
		}
		s.holds(saved)
	})
}

// refusesAndThenUndoes fails unless an undo to the time changes nothing, and names "0". It then undoes that key's last write.
func (s street) refusesAndThenUndoes(to time.Time) {
	s.t.Helper()
	q := undo.Request{Scope: undo.Scope{Bucket: bucket}, To: to}
	u, plan := s.shown(q)
	if !plan.NeedsExactTime || !slices.Equal(plan.Unsure.First, []string{"0"}) {
		s.t.Fatalf("the plan is %+v", plan)
	}
	if _, err := u.Apply(s.t.Context(), q, func(int64) {}); !errors.Is(err, undo.ErrUnsure) {
		s.t.Fatalf("the undo got %v", err)
	}
	s.holds(objects{"0": "junk"})
	h, err := undo.Read(s.t.Context(), s.owner, undo.Scope{Bucket: bucket, Key: "0"})
	s.must(err)
	s.undo(undo.Scope{}, h.Writes[0].Time)
}

func TestTwoWrongClocksMisleadNoUndo(t *testing.T) {
	inStreet(t, func(s street) {
		s.misdate(time.Hour)
		saved, before := s.fill(1), s.moment()
		s.put(s.owner, "0", "junk")
		s.refusesAndThenUndoes(before)
		s.holds(saved)
	})
}

func TestTwoClocksThatWereWrongMisleadNoUndo(t *testing.T) {
	for _, by := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(by.String(), func(t *testing.T) {
			inStreet(t, func(s street) {
				s.misdate(by)
				saved, before := s.fill(1), s.moment()
				s.put(s.owner, "0", "junk")
				s.misdate(0)
				s.refusesAndThenUndoes(before)
				s.holds(saved)
			})
		})
	}
}

// No clock is a second off, but the later of two quick writes gets the earlier time.
func TestAnUndoToATimeFromTheHistoryGivesTheWriteBeforeIt(t *testing.T) {
	inStreet(t, func(s street) {
		s.put(s.owner, "0", "draft")
		s.moment()
		s.misdate(900 * time.Millisecond)
		s.put(s.owner, "0", "final")
		s.misdate(-900 * time.Millisecond)
		s.put(s.owner, "0", "junk")
		h, err := undo.Read(s.t.Context(), s.owner, undo.Scope{Bucket: bucket, Key: "0"})
		s.must(err)
		s.undo(undo.Scope{}, h.Writes[0].Time)
		s.holds(objects{"0": "final"})
	})
}

// The thief takes a certificate, and uses it a minute later. It claims that its clock agrees with the certificate.
func TestAWriteWithAnOldTicketIsUndone(t *testing.T) {
	inStreet(t, func(s street) {
		s.Roster.SetLevel(level.Checks) // at which no record has a dissent
		saved, before := s.fill(1), time.Time{}
		thief := s.thief(func(*index.Record) {
			time.Sleep(time.Minute)
			before = s.moment()
			s.holds(saved)
		})
		s.put(thief, "0", "junk")
		s.Roster.Remove(thief.Device)
		s.refusesAndThenUndoes(before)
		s.holds(saved)
	})
}
