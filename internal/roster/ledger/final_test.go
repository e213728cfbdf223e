package ledger

import (
	"fmt"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
)

// Before the first settlement, the head of the chain is the zero hash.
func TestABallotThatNamesNoMotionIsDropped(t *testing.T) {
	w := newWorld(t, 12, 9)
	for round := range 3 {
		before := w.digest
		for _, id := range []roster.Hash{{}, {1}, w.cooperative} {
			for _, signer := range []string{"m0-host", "m0-pc"} {
				w.add(statement.NewBallot(w.cooperative, secret(signer), key("m0"), statement.Ballot{Motion: id}))
			}
		}
		if w.digest != before {
			t.Errorf("one is kept in round %d", round)
		}
		w.weeks(1, nine)
	}
}

// Three homes expel m3 and admit Ann, each final at once. Then a voter loses something.
func TestWhatLaptopsSawSettledOutlastsAnyHomesRevocations(t *testing.T) {
	for _, awake := range []string{trio, "m0 m1", "m0 m2"} {
		for _, lost := range []string{"m2-pc", "m2-pc m2-host"} {
			t.Run(fmt.Sprintf("%s are awake, and %s lost", awake, lost), func(t *testing.T) {
				w := newWorld(t, 4, 3)
				w.weeks(2, trio)
				w.cast(statement.For, trio, w.admission("ann"), w.Propose(statement.Motion{Kind: statement.Expel, Subject: key("m3")}))
				w.add(w.claim("ann", "ann-pc", ""))
				if w.Final() {
					t.Error("it is called final before any laptop has seen it")
				}
				if w.work(awake, false); !w.Final() {
					t.Error("it is not called final")
				}
				for _, device := range strings.Fields(lost) {
					w.add(w.revoke("m2", device))
					w.want("ann ann-pc !m3 !m3-pc")
				}
				w.weeks(2, trio)
				w.want("ann ann-pc !m3 !m3-pc")
				w.wantSameForSleepers()
			})
		}
	}
}

func TestAWeeklySettlementOutlastsALaptopThatSignedIt(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.expel("m11", trio+" m3 m4 m5")
	w.admit("ann", "m3 m4 m5")
	w.weeks(2, majority)
	w.add(w.revoke("m3", "m3-pc"), w.revoke("m3", "m3-host"))
	if w.want("ann !m11"); w.Week() != 2 {
		t.Errorf("it is week %d", w.Week())
	}
	w.wantSameForSleepers()
}

func TestALaptopThatKnowsOfARevocationWitnessesNothingThatNeedsTheDevice(t *testing.T) {
	w := newWorld(t, 4, 3)
	m := w.Propose(statement.Motion{Kind: statement.Expel, Subject: key("m3")})
	w.cast(statement.For, "m0 m1", m)
	thiefs, err := w.Cast(secret("m2-pc"), statement.For, m)
	must(t, err)
	w.add(w.revoke("m2", "m2-pc"), w.revoke("m2", "m2-host"))
	w.add(thiefs...)
	for _, id := range w.children[roster.Hash{}] { // the thief has the laptop too
		w.add(statement.NewBallot(w.cooperative, secret("m2-host"), key("m2"), statement.Ballot{Motion: id, Seen: true}))
	}
	w.work(trio, false)
	w.want("m3")
}

// The third vote for each rival was cast on a device that was offline.
func TestALateRivalReplacesNoSettlementThatLaptopsSaw(t *testing.T) {
	w := newWorld(t, 4, 3)
	was := w.State
	w.cast(statement.For, trio, w.Propose(statement.Motion{Kind: statement.Expel, Subject: key("m3")}))
	w.work("m0 m1", false)
	for i := range 12 { // some have a lower hash
		for _, voter := range strings.Fields(trio) {
			late, err := was.Cast(secret(voter+"-pc"), statement.For, w.admission(fmt.Sprint("late", i)))
			must(t, err)
			w.add(late...)
		}
	}
	w.add(w.revoke("m2", "m2-pc"))
	w.want("!m3")
	w.wantSameForSleepers()
}

func TestASettlementOutlastsAllItsWitnesses(t *testing.T) {
	w := newWorld(t, 4, 3)
	w.cast(statement.For, trio, w.Propose(statement.Motion{Kind: statement.Expel, Subject: key("m3")}))
	w.work(trio, false)
	w.add(w.revoke("m2", "m2-pc"), w.revoke("m2", "m2-host"), w.revoke("m1", "m1-host"))
	statements, err := w.Upholding(secret("m0-pc"), w.revoke("m0", "m0-host"))
	must(t, err)
	w.add(statements...)
	w.want("!m3 !m0-host")
}

func TestARevocationUpholdsASettlementThatNoLaptopHasSeen(t *testing.T) {
	w := newWorld(t, 4, 3)
	w.cast(statement.For, trio, w.Propose(statement.Motion{Kind: statement.Expel, Subject: key("m3")}))
	w.add(w.claim("m2", "m2-new", ""))
	statements, err := w.Upholding(secret("m2-new"), w.revoke("m2", "m2-pc"))
	must(t, err)
	w.add(statements...)
	w.want("!m3 !m2-pc")
	w.wantSameForSleepers()
}
