package ledger

import (
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster/statement"
)

func (w *world) adopt(keeper, laptop string) {
	w.add(statement.NewAdoption(w.cooperative, recovery(keeper), key(keeper), key(laptop)))
}

// crossed has m0 add a laptop on a device that has not heard of the hand-over to m10.
func crossed(t *testing.T) *world {
	w := newWorld(t, 12, 9)
	w.cast(statement.For, "m0 m10 m1 m2 m3 m4 m5", handOver("m0", "m10", "m0-host"))
	w.add(w.claim("m0", "m10-host", "m0"))
	return w
}

func TestALaptopThatAHandOverLacksJoinsTheHomeOnceItsNewKeeperAdoptsIt(t *testing.T) {
	for weeks := range 4 {
		w := crossed(t)
		w.weeks(weeks, nine)
		if waiting := w.Adoptable(key("m10")); len(waiting) != 1 || waiting[0].Key != key("m10-host") {
			t.Fatalf("these wait for the new keeper: %v", waiting)
		}
		w.adopt("m10", "m10-host")
		w.want("m0-host m10-host")
		w.weeks(3, nine+" m10")
		w.add(w.revoke("m10", "m0-host"))
		week := w.Week()
		for range IdleWeeks + 2 { // it takes five homes, so the adopted laptop must sign for its own
			w.want("m10-host")
			w.weeks(1, "m10 m1 m2 m3 m4")
		}
		if owner, _ := w.Owner(key("m10-host")); owner != key("m10") || w.Week() != week+IdleWeeks+2 {
			t.Errorf("it belongs to %s, and %d weeks were settled", w.Name(owner), w.Week()-week)
		}
		w.wantSameForSleepers()
	}
}

func TestAnAdoptionUndoesNoRevocation(t *testing.T) {
	for _, revoker := range []string{"m0", "m10"} {
		for weeks := range 2 {
			w := crossed(t)
			w.weeks(4, nine)
			w.adopt("m10", "m10-host")
			w.weeks(weeks, nine)
			w.add(w.revoke(revoker, "m10-host"))
			for range 4 {
				w.want("m0-host !m10-host")
				w.wantSameForSleepers()
				w.weeks(1, nine)
			}
		}
	}
}

func TestAnEarlierKeeperCannotRevokeALaptopWhoseAdoptionIsSettled(t *testing.T) {
	w := crossed(t)
	w.weeks(4, nine)
	w.adopt("m10", "m10-host")
	w.weeks(2, nine+" m10")
	w.add(w.revoke("m0", "m10-host"))
	for range 3 {
		w.want("m0-host m10-host")
		w.wantSameForSleepers()
		w.weeks(1, nine+" m10")
	}
	w.add(w.revoke("m10", "m10-host"))
	w.want("!m10-host")
}

func TestOnlyAHomesNewKeeperAdopts(t *testing.T) {
	w := crossed(t)
	w.add(w.claim("m1", "intruder", "m0"))
	before := w.Digest()
	w.adopt("m1", "m10-host")
	w.adopt("m10", "m1-host")
	w.adopt("m10", "intruder")
	w.add(statement.NewAdoption(w.cooperative, secret("m10-pc"), key("m10"), key("m10-host")))
	if w.want("!m10-host !intruder"); w.Digest() != before {
		t.Error("the roster keeps an adoption that has no effect")
	}
}

// An adopted laptop signs settlements, and nothing that is signed later may take their proofs away.
func TestASettlementThatAnAdoptedLaptopHasSignedStays(t *testing.T) {
	w := crossed(t)
	w.weeks(3, nine)
	w.adopt("m10", "m10-host")
	w.weeks(3, "m10 m1 m2 m3 m4")
	for _, member := range strings.Fields("m5 m6 m7 m8 m9 m11") {
		w.add(w.claim(member, "m10-host", ""))
		if w.Week() != 6 || w.newNode().Week() != 6 {
			t.Fatalf("of six weeks, %d are left, and %d for a new node", w.Week(), w.newNode().Week())
		}
	}
	w.want("!m10-host")
}

// Laptops of 0.6 know no adoptions, and all nodes must count alike.
func TestNoAdoptionCountsBelowLevelFour(t *testing.T) {
	w := newWorldAt(t, level.Checks, 12, 9)
	w.cast(statement.For, "m0 m10 m1 m2 m3 m4 m5", handOver("m0", "m10", "m0-host"))
	w.add(w.claim("m0", "m10-host", "m0"))
	w.adopt("m10", "m10-host")
	w.want("!m10-host")
}
