package backup

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// It hangs, or each stop of the node ends it, so no failure is noted.
func TestAFirstBackupThatNeverEndsBecomesOverdue(t *testing.T) {
	s := State{Settings: Settings{Folders: []string{"/home"}, EveryHours: 24}, Record: Record{Unfinished: true}}
	s.Begun = time.Now()
	for wait, overdue := range map[time.Duration]bool{grace: false, grace + time.Hour: true} {
		if v := s.Verdict(s.Begun.Add(wait)); v.Overdue != overdue {
			t.Errorf("after %v: %+v", wait, v)
		}
	}
}

func TestABackupThatIsDatedAheadDoesNotPassForARecentOne(t *testing.T) {
	now := time.Date(2027, 1, 15, 0, 0, 0, 0, time.UTC)
	ahead := now.AddDate(1, 0, 0)
	for _, record := range []Record{
		{Stored: now, Good: ahead, Checked: now, Flaw: "a folder is not there"},
		{Stored: now, Good: now, Checked: ahead, Failure: "the check has failed"},
	} {
		s := State{Settings: Settings{Folders: []string{"/home"}, EveryHours: 24}, Record: record}
		if v := s.Verdict(now); !v.Overdue {
			t.Errorf("%+v: %+v", record, v)
		}
	}
}

func TestABackupIsEndedOnlyOnceItStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, giveUp := context.WithCancelCause(t.Context())
		var done atomic.Int64
		p := &port{call: call{progress: done.Load}, giveUp: giveUp}
		go p.endIfStalled(ctx)
		for range 10 {
			done.Add(1)
			time.Sleep(stallLimit / 2)
		}
		p.stir(1)
		time.Sleep(5 * stallLimit)
		p.stir(-1)
		if ctx.Err() != nil {
			t.Fatal("a slow backup was ended")
		}
		time.Sleep(3 * stallLimit)
		if !errors.Is(context.Cause(ctx), errStalled) {
			t.Error("one that stands still goes on")
		}
	})
}

func TestUnverifiedBackupsGoAfterAYearOfVerifiedOnes(t *testing.T) {
	begin := time.Date(2027, 1, 15, 0, 0, 0, 0, time.UTC)
	all := []Snapshot{{Ref: Ref{ID: "old"}, Time: begin, Complete: true, Unverified: true}}
	for month := range keepMonths {
		if ids := outlived(all); len(ids) > 0 {
			t.Fatalf("after %d months, %q go", month, ids)
		}
		all = slices.Insert(all, 0, Snapshot{Time: begin.AddDate(0, 2*month+1, 0)},
			Snapshot{Time: begin.AddDate(0, 2*month, 1), Complete: true})
	}
	if ids := outlived(all); !slices.Equal(ids, []string{"old"}) {
		t.Errorf("%q go", ids)
	}
}
