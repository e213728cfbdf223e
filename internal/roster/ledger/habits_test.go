package ledger

import (
	"testing"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
)

func (w *world) claimHabit(sequence, turns uint16, habit roster.Habit) {
	w.Helper()
	a := w.Announcement(key("m0-host"))
	a.Sequence, a.Turns, a.Habit = sequence, turns, habit
	w.add(statement.NewAnnouncement(w.cooperative, secret("m0-host"), a))
}

func TestOnlyAWeekOfHabitChangesThePlacement(t *testing.T) {
	w := newWorld(t, 3, 3)
	placement, habits := w.Placement(), w.Habits()
	w.claimHabit(1, 0, roster.UpEveryNight)
	if w.Habit(key("m0-host")) != roster.UpEveryNight || w.Habits() == habits || w.Placement() != placement {
		t.Fatal("a few nights must change the habits, and not the placement")
	}
	w.claimHabit(2, 1, roster.UpEveryNight)
	if d, _ := w.Device(key("m0-host")); !d.Steady || w.Placement() == placement || len(w.records) != 1 {
		t.Fatalf("%+v, with %d statements", d, len(w.records))
	}
	w.wantSameForSleepers()
}

func TestALaptopChangesItsWordOnlySoOften(t *testing.T) {
	w := newWorld(t, 9, 9)
	for _, step := range []struct {
		weeks                 int
		sequence, turns, want uint16
	}{
		{0, 1, 8, 1},
		{0, 2, 7, 1}, // a turn that it has used
		{0, 3, 9, 1},
		{0, 1025, 8, 1},
		{1, 1025, 9, 1025},
		{0, 1026, 10, 1025},
	} {
		w.weeks(step.weeks, nine)
		w.claimHabit(step.sequence, step.turns, roster.Sleeps)
		if got := w.Announcement(key("m0-host")); got.Sequence != step.want {
			t.Fatalf("%+v: got %+v", step, got)
		}
	}
	w.wantSameForSleepers()
}
