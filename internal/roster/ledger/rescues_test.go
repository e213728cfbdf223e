package ledger

import (
	"testing"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/roster/statement"
)

func (w *world) noteRescues(laptop string, numbers map[uint16]uint8) {
	w.add(statement.NewRescues(w.Cooperative(), secret(laptop), numbers))
}

func TestARescueCountsOnTheWordOfTwoHomesAndOutlivesTheirLaptops(t *testing.T) {
	w := newWorld(t, 6, 5)
	want := func(number uint64, why string) {
		t.Helper()
		if got, fresh := w.LastRescue(7), w.newNode().LastRescue(7); got != number || fresh != number {
			t.Fatalf("%s: the last rescue is %d, and on a new node %d", why, got, fresh)
		}
	}
	w.add(w.claim("m0", "sibling", "m0"), w.claim("m5", "homeless", "m5"))
	for _, liar := range []string{"m0-host", "sibling", "homeless", "m1-pc", "stranger"} {
		w.noteRescues(liar, map[uint16]uint8{7: 200})
	}
	want(0, "one home has spoken")
	w.noteRescues("m1-host", map[uint16]uint8{7: 3})
	want(3, "a second has")
	held := len(w.records)
	w.noteRescues("m1-host", map[uint16]uint8{7: 5, 8: 1})
	w.noteRescues("m1-host", map[uint16]uint8{7: 4})
	if want(5, "it has signed again"); len(w.records) != held {
		t.Fatalf("%d statements have become %d", held, len(w.records))
	}
	w.add(w.revoke("m0", "m0-host"), w.revoke("m0", "sibling"), w.revoke("m1", "m1-host"))
	if w.weeks(20, "m2 m3 m4"); len(w.Removed()) > 0 {
		t.Fatal("the laptops are still listed")
	}
	want(5, "the laptops are long gone")
}

func TestALaptopNotesOnlyWhatTheRosterLacksAndKeepsItsEarlierWord(t *testing.T) {
	w, dir := newWorld(t, 3, 3), t.TempDir()
	store, err := Create(dir, w.Cooperative(), w.charter)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	note := func(laptop string, held map[uint16]uint64, signs bool) {
		t.Helper()
		before := store.State()
		if err := store.NoteRescues(secret(laptop), held); err != nil || (store.State() != before) != signs {
			t.Fatalf("%s notes %v: the roster has changed: %v, %v", laptop, held, store.State() != before, err)
		}
	}
	all := map[uint16]uint64{}
	for p := range uint16(1024) {
		all[p] = 130
	}
	note("m0-host", all, true)
	note("m0-host", all, false)
	note("m1-host", all, true)
	note("m2-host", all, false)
	note("m0-host", map[uint16]uint64{1: 131}, true)
	note("m2-host", map[uint16]uint64{1: 131}, true)
	store.Confirm(clock.Instant{})
	note("m2-host", map[uint16]uint64{2: 131}, false)

	reopened, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer reopened.Close()
	if s := reopened.State(); s.LastRescue(1) != 131 || s.LastRescue(1023) != 130 {
		t.Fatalf("the rescues are %d and %d", s.LastRescue(1), s.LastRescue(1023))
	}
}
