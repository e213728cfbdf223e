package ledger

import (
	"testing"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
)

func (w *world) leave(name string) {
	w.Helper()
	m := w.Propose(statement.Motion{Kind: statement.Leave, Subject: key(name)})
	w.add(statement.Statement{Motion: m}, statement.NewBallot(w.cooperative, recovery(name), key(name), statement.Ballot{Motion: m.ID()}))
}

// Three votes readmit a member, and it takes six to make that final. Until then the member stores as anyone does.
func TestForfeitureCountsFromTheLatestSettledRemoval(t *testing.T) {
	start := newWorld(t, 12, 9)
	start.leave("m11")
	start.weeks(3, nine)
	readmission := start.Propose(statement.Motion{Kind: statement.Readmit, Subject: key("m11")})
	start.cast(statement.For, trio, readmission)
	start.weeks(ForfeitWeeks, nine)
	start.want("m11 m11-pc")
	for name, c := range map[string]struct {
		remove  func(w *world)
		settled bool
	}{
		"a voter replaces a device": {remove: func(w *world) { w.add(w.claim("m0", "m0-new", ""), w.revoke("m0", "m0-pc")) }},
		"all voters withdraw":       {remove: func(w *world) { w.cast(statement.Withdrawn, trio, readmission) }},
		"a voter is expelled":       {remove: func(w *world) { w.expel("m0", majority+" m8") }},
		"three expel the member":    {remove: func(w *world) { w.expel("m11", trio) }},
		"the member leaves again":   {func(w *world) { w.leave("m11"); w.weeks(2, nine) }, true},
		"it is dropped":             {func(w *world) { w.settleAll(majority, nil, []roster.Hash{readmission.ID()}) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := start.branch(t)
			c.remove(w)
			w.want("!m11")
			for week := range ForfeitWeeks {
				if w.Forfeited(key("m11")) {
					t.Fatalf("the seats may delete the records of one who was a member %d weeks ago", week)
				}
				w.weeks(1, nine)
			}
			if got := w.Forfeited(key("m11")); got != c.settled || w.newNode().Forfeited(key("m11")) != got {
				t.Errorf("a year later, forfeited is %v", got)
			}
		})
	}
}

func TestTooFewVotesToReadmitPutNoForfeitureOff(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.leave("m11")
	w.weeks(2, nine)
	w.cast(statement.For, "m0 m1", w.Propose(statement.Motion{Kind: statement.Readmit, Subject: key("m11")}))
	if w.weeks(ForfeitWeeks, nine); !w.Forfeited(key("m11")) {
		t.Error("two members keep a former member's data for ever")
	}
}
