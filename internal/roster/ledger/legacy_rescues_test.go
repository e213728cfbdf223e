package ledger

import (
	"testing"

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
