package ledger

import (
	"testing"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
)

// The votes for a hand-over take days, and its list of laptops is from the day when it was proposed.
func TestALaptopRevokedWhileAHandOverIsVotedOnStaysOut(t *testing.T) {
	for _, homes := range []int{3, 9} { // with three, the last vote settles it
		for weeks := range 3 {
			w, m := newWorld(t, 12, homes), handOver("m0", "m10", "m0-host second")
			w.add(w.claim("m0", "second", "m0"))
			w.cast(statement.For, "m0", m)
			w.add(w.revoke("m0", "second"))
			w.weeks(weeks, nine)
			w.cast(statement.For, "m10 m1 m2 m3 m4", m)
			for range 5 {
				w.want("m0-host !second")
				w.weeks(1, nine)
			}
			if _, told := w.Revocation(key("second")); !told || !w.KeepsSettledHome(key("m10")) {
				t.Errorf("%d homes, %d weeks: the roster has no revocation to show, or the hand-over is open", homes, weeks)
			}
			w.wantSameForSleepers()
		}
	}
}

func TestAHandOverThatLapsesUndoesNoRevocation(t *testing.T) {
	m := handOver("m0", "m10", "m0-host second")
	for name, lapse := range map[string]func(w *world){
		"a voter loses a device":    func(w *world) { w.add(w.revoke("m1", "m1-pc")) },
		"the keeper loses a device": func(w *world) { w.add(w.revoke("m0", "m0-pc")) },
		"all withdraw":              func(w *world) { w.cast(statement.Withdrawn, "m0 m1 m10", m) },
		"it is dropped": func(w *world) {
			w.settleAll(majority, nil, []roster.Hash{m.ID()})
			w.settleAll(majority, nil, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for weeks := range 2 {
				w := newWorld(t, 12, 9)
				w.add(w.claim("m0", "second", "m0"))
				w.cast(statement.For, "m0 m10 m1", m)
				w.add(w.revoke("m10", "second"))
				w.weeks(weeks, nine)
				lapse(w)
				for range 4 {
					w.want("m0-host !second")
					w.wantSameForSleepers()
					w.weeks(1, nine)
				}
				if _, told := w.Revocation(key("second")); !told {
					t.Error("the roster has forgotten the revocation")
				}
			}
		})
	}
}

func TestNobodyRevokesAnothersLaptopByAHandOverOfTheirOwnMaking(t *testing.T) {
	w := newWorld(t, 12, 9)
	unasked, notTheirs := handOver("m8", "m10", "m8-host"), handOver("m0", "m11", "m8-host")
	notTheirs.Transfer.Home = statement.HomeOf(key("m8"))
	w.vote(unasked, trio+" m10")
	w.vote(notTheirs, trio+" m11")
	revoke := func() {
		w.add(w.revoke("m10", "m8-host"), w.revoke("m11", "m8-host"), w.revoke("m0", "m8-host"))
		w.want("m8-host")
	}
	revoke()
	w.cast(statement.Against, "m8", unasked)
	revoke()
	w.settleAll(majority, nil, []roster.Hash{unasked.ID(), notTheirs.ID()})
	revoke()
}
