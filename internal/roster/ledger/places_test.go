package ledger

import (
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
)

// wantPlace checks after which laptop the place of another is named.
func (w *world) wantPlace(laptop, name string, vacant bool) {
	w.Helper()
	if place, _ := w.Places().HeldBy(key(laptop)); place.Name != key(name) || place.Vacant != vacant {
		w.Fatalf("in week %d, %s has the place %+v", w.Week(), laptop, place)
	}
	if w.newNode().Placement() != w.Placement() {
		w.Fatalf("a new node has another placement")
	}
}

func TestAHomesNextLaptopInheritsAVacantPlace(t *testing.T) {
	for weeks := range 3 {
		w := newWorld(t, 9, 9)
		w.add(w.claim("m0", "second", "m0"))
		w.weeks(1, nine)
		w.add(w.revoke("m0", "second"))
		w.weeks(weeks, nine)
		w.wantPlace("second", "second", true)
		w.add(w.claim("m1", "elsewhere", "m1"), w.claim("m0", "heir", "m0"))
		before := w.Placement()
		for range 3 {
			w.wantPlace("heir", "second", false)
			w.wantPlace("elsewhere", "elsewhere", false)
			w.weeks(1, nine)
		}
		if w.Placement() != before || len(w.Weekly(key("m0")).Week.Votes) > 0 {
			t.Error("a settlement has changed the places, or records them again")
		}
	}
}

func TestALaptopThatHasBegunToFillKeepsItsOwnPlace(t *testing.T) {
	for name, ownPlace := range map[string]bool{"new": true, "m0-host": false} {
		w := newWorld(t, 9, 9)
		w.add(w.claim("m0", "new", "m0"))
		if !w.MayInherit(key("new")) || w.MayInherit(key("m0-host")) {
			t.Error("only the new laptop may inherit")
		}
		w.add(statement.NewAnnouncement(w.cooperative, secret("new"), statement.Announcement{
			Sequence: 1, Program: statement.Program{Supports: level.Supported, Generation: roster.DefaultGeneration}, OwnPlace: ownPlace,
		}))
		w.add(statement.NewTerms(w.cooperative, secret("m0-host"), 1, 300*gb, true))
		w.wantPlace("new", name, false)
	}
}

func TestALaptopThatStopsRetiringGetsANewPlaceIfItsOwnHasPassedOn(t *testing.T) {
	w := newWorld(t, 9, 9)
	w.add(statement.NewTerms(w.cooperative, secret("m0-host"), 1, 300*gb, true), w.claim("m0", "heir", "m0"))
	w.weeks(1, nine)
	w.add(statement.NewTerms(w.cooperative, secret("m0-host"), 2, 300*gb, false))
	w.weeks(1, nine)
	w.wantPlace("heir", "m0-host", false)
	if place, held := w.Places().HeldBy(key("m0-host")); !held || place.Vacant || len(w.Places().List) != 10 {
		t.Errorf("it has the place %+v, of %d", place, len(w.Places().List))
	}
}

func TestAPlaceClosesWhenItsLaptopIsLongGone(t *testing.T) {
	w := newWorld(t, 9, 9)
	w.add(w.claim("m0", "second", "m0"))
	w.weeks(1, nine)
	w.add(w.revoke("m0", "second"))
	w.weeks(removedWeeks+2, nine)
	if len(w.Places().List) != 9 || len(w.settled.places.List) != 9 {
		t.Errorf("there are %d places", len(w.Places().List))
	}
}

func TestAnOlderCooperativeGetsPlacesAsItsVolumesLie(t *testing.T) {
	w := newWorld(t, 9, 9)
	w.charter.Format = int(level.Checks)
	w.State = fold(newOrigin(w.charter.Hash(), w.charter), nil, roster.Hash{})
	w.add(w.claim("m0", "second", "m0"), w.claim("m1", "lost", "m1"), w.revoke("m1", "lost"))
	w.weeks(1, nine)
	w.announce(nine, level.Fourth, roster.DefaultGeneration)
	w.add(statement.NewAnnouncement(w.cooperative, secret("second"), w.Announcement(key("m0-host"))))
	for w.Level() < level.Fourth {
		if week := w.Weekly(key("m0")).Week; w.Places().Fixed || len(week.Votes) > 0 {
			t.Fatal("programs of 0.6 would not follow this")
		}
		w.weeks(1, nine)
	}
	before := w.Places()
	w.weeks(1, nine)
	if after := w.Places(); !after.Fixed || len(after.List) != 10 || !slices.Equal(after.List, before.List) {
		t.Errorf("the places were %+v, and are %+v", before, after)
	}
}

func TestOneLaptopAnnouncesItsWholeHomesAbsence(t *testing.T) {
	w := newWorld(t, 3, 3)
	w.add(w.claim("m0", "second", "m0"))
	word := w.Announcement(key("second"))
	word.Sequence, word.AwayUntil = 1, 2_000_000_000
	w.add(statement.NewAnnouncement(w.cooperative, secret("second"), word))
	if w.AwayUntil(key("m0-host")).Unix() != 2_000_000_000 || !w.AwayUntil(key("m1-host")).IsZero() {
		t.Errorf("its home is away until %v, and another until %v", w.AwayUntil(key("m0-host")), w.AwayUntil(key("m1-host")))
	}
}
