package sweep_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/object/undo"
)

const inPass = 100 // objects

// undoInPass undoes the whole bucket while a pass is at work on it. It returns how many objects are gone in the end.
func (s *street) undoInPass(to time.Time) (done undo.Plan, gone int64) {
	s.t.Helper()
	s.setClocks(3 * day)
	swept := make(chan error)
	go func() { swept <- s.sweeper.Sweep(context.Background()) }()
	time.Sleep(40 * delay)
	q := undo.Request{Scope: undo.Scope{Bucket: bucket}, To: to}
	u := undo.Undoer{Objects: s.owner, Seek: s.blocks.Seek, Steps: new(consent.Steps)}
	_, err := u.Plan(s.t.Context(), q)
	s.must(err)
	u.Steps.Close()
	done, err = u.Apply(s.t.Context(), q, func(int64) {})
	s.must(err)
	<-swept
	return done, int64(inPass - strings.Count(s.contents(), "x"))
}

func (s *street) fill() {
	for n := range inPass {
		s.put(fmt.Sprint(n), "x")
	}
}

func TestAnUndoStopsANewRuleAndCountsAllThatItLeavesGone(t *testing.T) {
	inStreet(t, func(s *street) {
		s.fill()
		s.setClocks(day)
		before := s.owner.Now()
		s.setClocks(2 * day)
		s.rule(everything + expire(1))
		done, gone := s.undoInPass(before)
		if gone == 0 || done.Unshown.Objects != gone || done.RulesStay {
			s.t.Fatalf("%d objects are gone, after %+v", gone, done)
		}
	})
}

func TestAnUndoSaysThatAnOlderRuleGoesOn(t *testing.T) {
	inStreet(t, func(s *street) {
		s.fill()
		s.rule(everything + expire(1))
		s.setClocks(day)
		done, _ := s.undoInPass(s.owner.Now())
		if done.Unshown.Objects == 0 || !done.RulesStay {
			s.t.Fatalf("%+v", done)
		}
	})
}

func TestRulesThatAreSetAgainActOnWhatAnUndoHasBroughtBack(t *testing.T) {
	inStreet(t, func(s *street) {
		const overdue = everything + "<Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration>"
		s.put("k", "text")
		s.setClocks(11 * time.Hour)
		q := undo.Request{Scope: undo.Scope{Bucket: bucket}, To: s.owner.Now()}
		s.setClocks(12 * time.Hour)
		s.rule(overdue)
		s.sweepOn(1)
		s.undo(q)
		s.holds("text")
		time.Sleep(time.Minute)
		s.rule(overdue)
		s.sweepOn(1)
		s.holds("")
	})
}
