package ledger

import (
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
