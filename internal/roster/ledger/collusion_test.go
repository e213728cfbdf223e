package ledger

import (
	"fmt"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// Laptops' weeks end at different times, so each proposal is for a while a few signatures short. The three keep
// two such proposals up their sleeves, and show them when that leaves two nodes on different chains.
func TestColludersCannotSplitTheChainForGood(t *testing.T) {
	const early, honest = "m3 m4", "m3 m4 m5 m6 m7 m8"
	w := newWorld(t, 12, 9)
	w.weeks(1, nine)
	// hold has two honest laptops sign, and returns all that would complete their settlement.
	hold := func() (*statement.Motion, []statement.Statement) {
		m := w.Weekly(key("m3"))
		w.work(early, true)
		return m, w.votes(m, "m3-host m4-host m0-host m1-host m2-host") // the first two are copies of what was just signed
	}
	rival, heldRival := hold()
	for i := 0; ; i++ { // any news changes the proposal, and they pick one that loses a tie
		try := *w
		if try.admit(fmt.Sprint("fake", i), trio); try.Weekly(key("m3")).ID().Compare(rival.ID()) > 0 {
			*w = try
			break
		}
	}
	w.weeks(1, honest)
	sleeper := *w
	_, heldNext := hold()
	w.add(heldRival...)
	w.weeks(1, honest)

	sleeper.add(heldNext...) // it wakes, and hears from them first
	for range 3 {
		w.weeks(1, honest)
		sleeper.add(w.all...)
		w.add(heldNext...)
	}
	if sleeper.settled.head != w.settled.head {
		t.Errorf("a node that has heard everything stays in week %d of %d", sleeper.Week(), w.Week())
	}
}

func TestAHandOverTouchesOnlyItsOwnHomesLaptops(t *testing.T) {
	t.Run("while it is open", func(t *testing.T) {
		w := newWorld(t, 12, 9)
		w.add(w.claim("m8", "kept", "m8"), w.claim("m8", "stolen", "m8"))
		w.cast(statement.For, "m8 m10 m3 m4 m5 m6", handOver("m8", "m10", "m8-host kept stolen"))
		w.weeks(3, nine)
		w.add(w.revoke("m10", "stolen"))
		w.want("kept !stolen")
		gangs := handOver("m0", "m11", "m0-host kept stolen")
		w.cast(statement.For, trio+" m11", gangs)
		if _, admitted := w.Device(key("kept")); !admitted {
			t.Error("three members threw another home's laptop out")
		}
		w.cast(statement.Withdrawn, trio, gangs)
		w.want("kept !stolen")
	})
	t.Run("once it is settled", func(t *testing.T) {
		w := newWorld(t, 12, 9)
		w.cast(statement.For, trio+" m11 m3 m4", handOver("m0", "m11", "m0-host m3-host m4-host m5-host m6-host m7-host m8-host"))
		w.weeks(2, nine)
		week := w.Week()
		if w.weeks(1, majority+" m8"); w.Week() == week {
			t.Error("the other homes' laptops can no longer settle")
		}
	})
}

func TestARevocationOutlastsASecondHandOver(t *testing.T) {
	w := newWorld(t, 12, 9)
	transfer := func(keeper, heir string, laptops ...identity.Key) {
		m := &statement.Motion{Kind: statement.HandOver, Subject: key(keeper), Transfer: &statement.Transfer{Heir: key(heir), Home: statement.HomeOf(key("m8")), Laptops: laptops}}
		w.cast(statement.For, keeper+" "+heir+" m2 m3 m4 m5 m6", m)
		w.weeks(3, nine)
	}
	transfer("m8", "m10", key("m8-host"))
	w.add(w.revoke("m10", "m8-host"))
	transfer("m10", "m11")
	if w.want("!m8-host"); !w.KeepsSettledHome(key("m11")) {
		t.Error("the home was not handed over")
	}
}

func TestAPastMajorityCannotReplaceHistory(t *testing.T) {
	const founders, later = "m0 m1 m2", "m3 m4 m5 m6"
	w := newWorld(t, 7, 3)
	forged := *w
	for _, keeper := range strings.Fields(later) {
		w.add(w.claim(keeper, keeper+"-host", keeper))
		w.cast(statement.For, founders, &statement.Motion{Kind: statement.AdmitHome, Subject: key(keeper)})
		w.settleAll(founders+" "+later, nil, nil)
	}
	w.weeks(2, later)
	forged.weeks(w.Round()+3, founders)
	head := w.settled.head
	if w.add(forged.all...); w.settled.head != head || len(w.Hosts()) != 7 {
		t.Errorf("the founders' longer chain left %d hosts", len(w.Hosts()))
	}
}

// Every laptop runs, and nobody but the six is ever at a keyboard.
func TestSixSeniorsCannotRemoveMostHomes(t *testing.T) {
	w, all := newWorld(t, 20, 20), []string(nil)
	for i := range 20 {
		all = append(all, fmt.Sprint("m", i))
	}
	for _, keeper := range all[6:] {
		w.vote(w.Propose(statement.Motion{Kind: statement.Expel, Subject: key(keeper)}), trio+" m3 m4 m5")
		w.weeks(2, strings.Join(all, " "))
	}
	if len(w.Hosts()) <= 10 {
		t.Errorf("by week %d, %d of 20 homes are left", w.Week(), len(w.Hosts()))
	}
}
