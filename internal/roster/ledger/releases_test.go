package ledger

import (
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/roster/statement"
)

var (
	sixth   = release.ID{Version: release.Version{0, 6, 0}, Hash: release.Hash{9}}
	seventh = release.ID{Version: release.Version{0, 7, 0}, Hash: release.Hash{1}}
)

func (w *world) endorse(id release.ID, withdraw bool, voters string) {
	w.Helper()
	for _, voter := range strings.Fields(voters) {
		s, err := w.Endorse(secret(voter+"-pc"), id, withdraw)
		if err != nil {
			w.Fatalf("%s: %v", voter, err)
		}
		w.add(s)
	}
}

func (w *world) wantChosen(want release.ID) {
	w.Helper()
	for _, state := range []*State{w.State, w.newNode()} {
		if got := state.ChosenRelease().ID; got != want {
			w.Fatalf("%v is chosen, and not %v", got.Version, want.Version)
		}
	}
}

func TestAReleaseTakesTheKeepersOfMostHomesInPerson(t *testing.T) {
	w := newWorld(t, 20, 9)
	w.admit("junior", "m0 m1 m2")
	w.weeks(3, "m0 m1 m2 m3 m4 m5 m6 m7 m8")
	w.endorse(sixth, false, "m0 m1 m2 m3 m10 m11 m12")
	forged := statement.Endorsement{Sequence: 1, Releases: []release.ID{sixth}}
	for signer, member := range map[string]string{"m4-host": "m4", "m5": "m5", "m0-pc": "m6", "junior-pc": "junior"} {
		w.add(w.claim("junior", "junior-pc", ""))
		w.add(statement.NewEndorsement(w.cooperative, secret(signer), key(member), forged))
	}
	twice := statement.Endorsement{Sequence: 2, Releases: []release.ID{sixth, sixth}}
	w.add(statement.NewEndorsement(w.cooperative, secret("m0-pc"), key("m0"), twice))
	if vote := w.ReleaseVotes()[0]; len(vote.Voters) != 7 || vote.Homes != 4 || vote.Needed != 5 {
		t.Fatalf("%d voters keep %d of %d homes", len(vote.Voters), vote.Homes, vote.Needed)
	}
	w.wantChosen(release.ID{})

	w.endorse(sixth, false, "m4")
	w.weeks(3, "m0 m1 m2 m3 m4 m5 m6 m7 m8")
	w.wantChosen(sixth)
	w.add(w.revoke("m4", "m4-pc"))
	w.wantChosen(release.ID{})
}

func TestOldVotesOnReleasesCannotBeReplayed(t *testing.T) {
	w := newWorld(t, 3, 3)
	w.endorse(sixth, false, "m0 m1 m2")
	old := w.all
	w.endorse(seventh, false, "m0 m1")
	w.wantChosen(sixth)
	w.endorse(seventh, false, "m2")
	w.add(old...)
	w.wantChosen(seventh)

	w.endorse(seventh, true, "m2")
	w.endorse(sixth, true, "m2")
	w.add(w.all...)
	w.wantChosen(release.ID{})
	if len(w.records) != 3 {
		t.Fatalf("three members' votes take %d statements", len(w.records))
	}
}
