package console

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// proposedHandOver is the hand-over that has m0's vote.
func (o *office) proposedHandOver() ledger.Standing {
	o.t.Helper()
	for _, open := range o.desk().state.Open() {
		if open.Motion.Kind == statement.HandOver && slices.Contains(open.Voters, rostertest.Key("m0")) {
			return open
		}
	}
	o.t.Fatal("there is none")
	return ledger.Standing{}
}

func TestALaptopAddedDuringAHandOverGoesWithTheHome(t *testing.T) {
	o, ctx := newOffice(t, 8, 7, "m0-pc"), t.Context()
	must(t, o.desk().HandOver(ctx, "m7"))
	first := o.proposedHandOver()
	o.hear(o.Votes(first.Motion, "m1")...)
	offer := statement.NewOffer(o.Cooperative, rostertest.Secret("new"), rostertest.Key("m0"), "new", 1e9)
	must(t, o.desk().AddLaptops(ctx, paste.Encode(paste.Offer, offer), phraseOf("m0")))
	wantError(t, o.desk().Vouch(ctx, first.ID.Short()), "leaves out new")
	o.hear(o.Votes(first.Motion, "m2 m7")...)
	if _, admitted := o.desk().state.Device(rostertest.Key("new")); !admitted {
		t.Fatal("the hand-over has put the new laptop out")
	}
	o.hear(o.Votes(o.proposedHandOver().Motion, "m1 m7")...)
	if d, _ := o.desk().state.Device(rostertest.Key("new")); d.Member != rostertest.Key("m7") {
		t.Errorf("the heir does not keep it: %+v", d)
	}
}

func TestANewKeeperTakesInALaptopThatTheHandOverLacks(t *testing.T) {
	o, ctx := newOffice(t, 8, 7, "m7-pc"), t.Context()
	transfer := &statement.Transfer{
		Heir: rostertest.Key("m7"), Home: statement.HomeOf(rostertest.Key("m0")), Laptops: []identity.Key{rostertest.Key("m0-host")},
	}
	o.hear(o.Votes(&statement.Motion{Kind: statement.HandOver, Subject: rostertest.Key("m0"), Transfer: transfer}, "m0 m1 m2 m7")...)
	o.hear(o.Claim("m0", "late", "m0"))
	must(t, o.desk().Devices())
	if want := "keyroute device add " + rostertest.Key("late").Short(); !strings.Contains(o.out.String(), want) {
		t.Errorf("the new keeper is not told to run %s:\n%s", want, o.out.String())
	}
	must(t, o.desk().AddLaptops(ctx, rostertest.Key("late").Short(), phraseOf("m7")))
	if d, _ := o.desk().state.Device(rostertest.Key("late")); d.Member != rostertest.Key("m7") {
		t.Errorf("the new keeper does not keep it: %+v", d)
	}
}

// Revoking devices is for ever, and does not help a member who only has to wait.
func TestALaptopThatHasNoRoomIsRefusedWithTheRostersReason(t *testing.T) {
	o := newOffice(t, 3, 3, "m0-pc")
	var claims []statement.Statement
	for i := range statement.MaxDevices {
		claims = append(claims, o.Claim("m0", fmt.Sprint("phone", i), ""))
	}
	o.hear(claims...)
	offer := statement.NewOffer(o.Cooperative, rostertest.Secret("new"), rostertest.Key("m0"), "new", 1e9)
	if err := o.desk().AddLaptops(t.Context(), paste.Encode(paste.Offer, offer), phraseOf("m0")); !errors.Is(err, ledger.ErrManyDevices) {
		t.Error(err)
	}
}

// Six homes settle with four. Until a departure is settled, its home still counts.
func TestKeepersCannotLeaveTooFewToSettle(t *testing.T) {
	o := newOffice(t, 6, 6, "m5-pc")
	for _, name := range []string{"m3", "m4"} {
		m := &statement.Motion{Kind: statement.Leave, Subject: rostertest.Key(name)}
		o.hear(o.Revoke(name, name+"-host"), statement.Statement{Motion: m},
			statement.NewBallot(o.Cooperative, rostertest.Phrase(name).Recovery(), m.Subject, statement.Ballot{Motion: m.ID()}))
	}
	o.hear(o.Revoke("m5", "m5-host"))
	wantError(t, o.desk().Leave(t.Context(), phraseOf("m5")), "keyroute settle")
	settle := func(voters string) {
		t.Helper()
		round := o.desk().state.Round()
		proposals, err := o.desk().state.Settlements(nil, nil)
		must(t, err)
		if len(proposals) > 0 {
			o.hear(o.Votes(proposals[0], voters)...)
		}
		if o.desk().state.Round() == round {
			t.Fatalf("%s cannot settle", voters)
		}
	}
	settle("m0 m1 m2 m5")
	must(t, o.desk().Leave(t.Context(), phraseOf("m5")))
	settle("m0 m1 m2")
}

func TestAHomeClosesOnlyOnceItsLaptopsHaveHandedAllOn(t *testing.T) {
	o, laptop := newOffice(t, 4, 4, "m0-pc"), rostertest.Secret("m0-host")
	terms := func(sequence uint64, retiring bool) {
		o.hear(statement.NewTerms(o.Cooperative, laptop, sequence, 300e9, retiring))
	}
	closing := func() error { return o.desk().CloseHome(t.Context(), phraseOf("m0")) }
	terms(1, true)
	wantError(t, closing(), "keyroute retire")
	o.hear(statement.NewDrained(o.Cooperative, laptop, 1))
	terms(2, false) // it takes blocks again
	terms(3, true)
	o.hear(statement.NewDrained(o.Cooperative, laptop, 1))
	wantError(t, closing(), "keyroute retire")
	o.hear(statement.NewDrained(o.Cooperative, laptop, 3))
	if must(t, closing()); !o.revoked("m0-host") {
		t.Error("the laptop is not revoked")
	}
}

func TestCommandsAboutAFormerKeeperAllowForTheOpenHandOver(t *testing.T) {
	o, ctx := newOffice(t, 10, 9, "m1-pc"), t.Context()
	o.hear(o.Votes(&statement.Motion{Kind: statement.HandOver, Subject: rostertest.Key("m0"), Transfer: &statement.Transfer{
		Heir: rostertest.Key("m9"), Home: statement.HomeOf(rostertest.Key("m0")), Laptops: []identity.Key{rostertest.Key("m0-host")},
	}}, "m0 m9 m2")...)
	if len(o.desk().state.HomesOf(rostertest.Key("m9"))) == 0 {
		t.Fatal("the hand-over is not in force")
	}
	t.Run("a new home would do nothing", func(t *testing.T) { wantError(t, o.desk().AddHome(ctx, "m0"), "not settled yet") })
	if must(t, o.desk().Expel(ctx, "m0")); !strings.Contains(o.out.String(), "m0-host") {
		t.Errorf("the heir's laptop would go, and the command says:\n%s", &o.out)
	}
}
