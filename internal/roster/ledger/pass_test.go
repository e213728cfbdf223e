package ledger

import (
	"fmt"
	"testing"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
)

// Whoever is refused with a used code still holds an admission by it, which spreads once members have vouched for them.
func TestVouchingForACodesLaterUsersLeavesItsFirstIn(t *testing.T) {
	for i := range 8 { // the order of the motions' IDs varies
		for _, settledFirst := range []bool{false, true} {
			w, first := newWorld(t, 12, 9), fmt.Sprint("first", i)
			invite := &statement.Motion{Kind: statement.Invite, Keep: []roster.Hash{roster.Hash(key("code"))}}
			arrive := func(name string) {
				w.add(statement.Statement{Motion: statement.NewAdmission(w.cooperative, w.admission(name).Request, secret("code"))}, w.claim(name, name+"-pc", ""))
			}
			w.cast(statement.For, trio, invite)
			arrive(first)
			w.add(w.claim(first, "stolen", ""), w.revoke(first, "stolen"))
			for _, name := range []string{"second", "third", "fourth"} {
				w.cast(statement.For, "m3 m4 m5", w.admission(name))
				if settledFirst {
					w.vote(&statement.Motion{Kind: statement.Settle, Parent: w.settled.head, Keep: []roster.Hash{w.admission(name).ID()}}, majority)
				}
				arrive(name)
				w.want(first + " " + first + "-pc " + name)
			}
			w.add(w.revoke("m3", "m3-pc")) // the later users' votes lapse
			w.want(first)
			w.cast(statement.Withdrawn, "m0", invite)
			w.cast(statement.For, "m0", invite)
			w.weeks(4, nine)
			if w.want(first + "-pc"); !w.member(first).Established || w.RevokedOwn(key(first)) != 1 {
				t.Fatalf("%+v has %d revoked devices", w.member(first), w.RevokedOwn(key(first)))
			}
			w.wantSameForSleepers()
		}
	}
}
