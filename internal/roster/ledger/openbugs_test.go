package ledger

import (
	"fmt"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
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

func TestNobodyWhomAnInvitationHasAdmittedIsPutOutAgain(t *testing.T) {
	if knownbug.Open(t, "roster-races", `was admitted, and is out again`) {
		return
	}
	for _, users := range [][2]string{{"ann", "bob"}, {"bob", "ann"}} { // as two laptops hear of them
		w := newWorld(t, 12, 9)
		w.cast(statement.For, trio, &statement.Motion{Kind: statement.Invite, Keep: []roster.Hash{roster.Hash(key("code"))}})
		for i, name := range users {
			m := statement.NewAdmission(w.cooperative, w.admission(name).Request, secret("code"))
			w.add(statement.Statement{Motion: m}, w.claim(name, name+"-pc", ""))
			if i == 0 {
				w.want(name)
			}
		}
		if !w.IsMember(key(users[0])) {
			t.Errorf("%s was admitted, and is out again", users[0])
		}
	}
}

func TestSixSeniorsAloneRemoveNoFifthOfTheHomes(t *testing.T) {
	if knownbug.Open(t, "six-seniors", `six seniors have removed`) {
		return
	}
	const homes = 30
	w, all := newWorld(t, homes, homes), []string(nil)
	for i := range homes {
		all = append(all, fmt.Sprint("m", i))
	}
	for _, keeper := range all[homes-homes/5:] {
		w.vote(w.Propose(statement.Motion{Kind: statement.Expel, Subject: key(keeper)}), trio+" m3 m4 m5")
		w.weeks(2, strings.Join(all, " "))
	}
	if removed := homes - len(w.Hosts()); removed >= homes/5 {
		t.Errorf("six seniors have removed %d of %d homes", removed, homes)
	}
}

func TestAWithdrawalThatTheRevokingDeviceHasMissedStaysInForce(t *testing.T) {
	if knownbug.Open(t, "withdrawn-vote-below-level-3", `a withdrawn vote has expelled m4`) {
		return
	}
	w := newWorldAt(t, level.Releases, 5, 4)
	w.add(w.claim("m0", "m0-tablet", ""))
	expel := w.Propose(statement.Motion{Kind: statement.Expel, Subject: key("m4")})
	w.cast(statement.For, "m0", expel)
	sleeper := w.State
	w.addSigned(w.Cast(secret("m0-tablet"), statement.Withdrawn, expel))
	w.addSigned(sleeper.Abstaining(secret("m0-pc"), w.revoke("m0", "m0-tablet")))
	w.cast(statement.For, "m1 m2", expel)
	if w.State = w.with(sleeper.records); !w.IsMember(key("m4")) {
		t.Error("a withdrawn vote has expelled m4")
	}
}
