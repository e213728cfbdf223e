package ledger

import (
	"testing"

	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/roster/statement"
)

func TestThoseWhoStaySettleAfterHalfTheKeepersLeaveAtOnce(t *testing.T) {
	if knownbug.Open(t, "half-keepers-leave", `nothing can be settled`) {
		return
	}
	w := newWorld(t, 6, 6)
	for _, name := range []string{"m3", "m4", "m5"} {
		m := &statement.Motion{Kind: statement.Leave, Subject: key(name)}
		w.add(w.revoke(name, name+"-host"), statement.Statement{Motion: m},
			statement.NewBallot(w.cooperative, recovery(name), key(name), statement.Ballot{Motion: m.ID()}))
	}
	round := w.Round()
	w.cast(statement.For, trio, w.settlement(nil, nil))
	if w.Round() == round {
		t.Error("nothing can be settled by all who stay")
	}
}
