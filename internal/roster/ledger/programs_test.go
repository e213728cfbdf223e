package ledger

import (
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
)

const nextLevel = level.Supported + 1

// announce has the keepers' laptops say what they run.
func (w *world) announce(keepers string, supports level.Level, generation time.Duration) {
	w.Helper()
	for _, keeper := range strings.Fields(keepers) {
		laptop := secret(keeper + "-host")
		w.add(statement.NewAnnouncement(w.cooperative, laptop, statement.Announcement{
			Sequence: w.Announcement(laptop.Key()).Sequence + 1,
			Program:  statement.Program{Supports: supports, Generation: generation},
		}))
	}
}

func (w *world) wantLevel(want level.Level) {
	w.Helper()
	if w.Level() != want {
		w.Fatalf("the level is %d in week %d, want %d", w.Level(), w.Week(), want)
	}
}

func TestTheLevelRisesOnlyWhenQuorumsHoldWithoutTheLaggards(t *testing.T) {
	for homes, dispensable := range map[int]int{3: 0, 4: 0, 5: 1, 39: 1, 40: 2} {
		w, all := newWorld(t, homes, homes), numbered("m", 0, homes)
		w.announce(numbered("m", dispensable+1, homes), nextLevel, roster.DefaultGeneration)
		w.weeks(3, all)
		w.wantLevel(level.Supported)
		w.announce(numbered("m", dispensable, dispensable+1), nextLevel, roster.DefaultGeneration)
		w.weeks(1, all)
		w.wantLevel(level.Supported) // that settlement could still be replaced
		w.weeks(1, all)
		w.wantLevel(nextLevel)
		w.wantSameForSleepers()
		if got := w.newNode().Level(); got != nextLevel {
			t.Errorf("a new node has level %d", got)
		}
	}
}

func TestTheLevelWaitsWhileMostLaptopsHaveGoneBack(t *testing.T) {
	for _, back := range []string{nine, "m0 m1 m2 m3 m4"} {
		w := newWorld(t, 9, 9)
		w.announce(nine, nextLevel, roster.DefaultGeneration)
		w.weeks(1, nine)
		w.announce(back, level.Supported, roster.DefaultGeneration)
		w.weeks(3, nine)
		w.wantLevel(level.Supported)
		w.announce(back, nextLevel, roster.DefaultGeneration)
		w.weeks(1, nine)
		w.wantLevel(nextLevel)
	}
}

func TestTheLevelNeverFalls(t *testing.T) {
	w := newWorld(t, 9, 9)
	w.announce(nine, nextLevel, roster.DefaultGeneration)
	w.weeks(2, nine)
	w.announce(nine, level.First, roster.DefaultGeneration)
	lower := w.Weekly(key("m0"))
	lower.Week.Level = level.First
	w.vote(lower, strings.ReplaceAll(nine, " ", "-host ")+"-host")
	for range 3 {
		w.wantLevel(nextLevel)
		w.weeks(1, nine)
	}
}

func TestTheLevelOutlastsTheSettlementThatMadeItCount(t *testing.T) {
	w := newWorld(t, 9, 9)
	w.announce(nine, nextLevel, roster.DefaultGeneration)
	w.weeks(1, nine)
	w.work("m0 m1 m2 m3 m4", true)
	w.wantLevel(nextLevel)
	round := w.Round()
	w.add(statement.NewRevoke(w.cooperative, recovery("m0"), key("m0"), key("m0-host")))
	if w.Round() != round-1 {
		t.Fatal("the revocation did not undo the last settlement")
	}
	w.wantLevel(nextLevel)
}

func TestAnEarlierCharterBeginsAtTheFirstLevel(t *testing.T) {
	charter := *newWorld(t, 3, 3).charter
	charter.Format = 1
	s := fold(newOrigin(charter.Hash(), &charter), nil, roster.Hash{})
	if s.Level() != level.First || s.Announcement(key("m0-host")).Program.Supports != level.First {
		t.Errorf("level %d, and a silent laptop counts as %+v", s.Level(), s.Announcement(key("m0-host")))
	}
}

func TestOnlyMostHomesShortenAGeneration(t *testing.T) {
	w := newWorld(t, 8, 8)
	for _, step := range []struct {
		keepers      string
		asked, wants time.Duration
	}{
		{"m0 m1 m2 m3", time.Second, roster.DefaultGeneration},
		{"m4", time.Minute, time.Minute},
		{"m5", 1000 * time.Hour, time.Minute},
		{"m4", roster.DefaultGeneration, roster.DefaultGeneration},
	} {
		w.announce(step.keepers, level.Supported, step.asked)
		if w.Generation() != step.wants {
			t.Fatalf("%+v: a generation lasts %v", step, w.Generation())
		}
	}
	w.wantSameForSleepers()
}

func TestTheRosterKeepsOneAnnouncementForEachLaptop(t *testing.T) {
	w := newWorld(t, 3, 3)
	for range 5 {
		w.announce("m0", nextLevel, time.Hour)
	}
	program := statement.Program{Supports: nextLevel, Generation: time.Second}
	for _, signer := range []string{"m1-pc", "stranger"} {
		w.add(statement.NewAnnouncement(w.cooperative, secret(signer), statement.Announcement{Sequence: 1, Program: program}))
	}
	if len(w.records) != 1 || w.Announcement(key("m0-host")).Sequence != 5 {
		t.Errorf("%d statements are kept, with %+v", len(w.records), w.Announcement(key("m0-host")))
	}
}

func TestNoSettlementInPersonRaisesTheLevelPastHalfOfTheHomes(t *testing.T) {
	w := newWorld(t, 9, 9)
	w.announce(nine, nextLevel, roster.DefaultGeneration)
	w.weeks(1, nine)
	w.admit("ann", trio)
	w.announce("m0 m1 m2 m3", level.Supported, roster.DefaultGeneration)
	_, err := w.Cast(secret("m8-pc"), statement.For, w.settlement(nil, nil))
	must(t, err)
	w.announce("m4", level.Supported, roster.DefaultGeneration)
	if _, err := w.Cast(secret("m8-pc"), statement.For, w.settlement(nil, nil)); err == nil {
		t.Error("a member's device signs it")
	}
}
