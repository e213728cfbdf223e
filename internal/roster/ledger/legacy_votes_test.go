package ledger

import (
	"testing"

	"keyroute.example/keyroute/internal/roster/statement"
)

// upgraded is a cooperative whose decisions were made under the first releases, and never settled.
func upgraded(t *testing.T, revoked string) *world {
	w := newWorld(t, 12, 9)
	w.add(w.claim("m0", "m0-old", ""), w.claim("m0", "m0-dead", "m0"))
	if revoked != "" {
		w.add(w.revoke("m0", revoked))
	}
	w.add(w.memberVotes(&statement.Motion{Kind: statement.AdmitHome, Subject: key("m10")}, trio)...)
	w.add(w.memberVotes(&statement.Motion{Kind: statement.Expel, Subject: key("m11")}, trio)...)
	w.add(w.memberVotes(w.admission("ann"), trio)...)
	w.add(w.claim("m10", "m10-host", "m10"))
	return w
}

func (w *world) era(member string) statement.Statement {
	number, _ := w.Era(key(member))
	return statement.NewEra(w.cooperative, recovery(member), key(member), statement.Era{Number: number + 1, Revoked: w.RevokedOwn(key(member))})
}

func TestNeitherAnUpgradeNorNewKeysUndoADecision(t *testing.T) {
	for _, revoked := range []string{"", "m0-dead", "m0-old"} {
		for rekeyIn := range 5 {
			w := upgraded(t, revoked)
			for week := range 4 {
				if week == rekeyIn {
					statements, err := w.Upholding(secret("m0-pc"), append(w.Recast(secret("m0-pc")), w.era("m0"))...)
					must(t, err)
					w.add(statements...)
				}
				if w.weeks(1, nine); !w.IsMember(key("ann")) || w.IsMember(key("m11")) || len(w.HomesOf(key("m10"))) == 0 {
					t.Fatalf("with %q revoked and new keys in week %d, a decision lapses in week %d", revoked, rekeyIn, w.Week())
				}
			}
			w.wantSameForSleepers()
		}
	}
}

func TestAThiefVotesNoMoreWithTheMembersKey(t *testing.T) {
	for name, end := range map[string]func(w *world){
		"after two weeks": func(w *world) { w.weeks(2, nine) },
		"after new keys":  func(w *world) { w.add(w.era("m0")) },
	} {
		t.Run(name, func(t *testing.T) {
			w := upgraded(t, "m0-old")
			end(w)
			w.admit("bob", "m1 m2")
			w.add(w.memberVotes(w.admission("bob"), "m0")...)
			w.want("!bob")
		})
	}
}
