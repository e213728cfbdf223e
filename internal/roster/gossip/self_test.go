package gossip

import (
	"errors"
	"testing"
	"testing/synctest"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
)

func TestALaptopThatAHandOverLacksIsToldWhatItWaitsFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := emptyVillage(t, 9)
		store, _ := v.start("late", v.Charter)
		transfer := &statement.Transfer{Heir: key("ann"), Home: statement.HomeOf(key("m0"))}
		admission := v.Admission("ann")
		settle := &statement.Motion{Kind: statement.Settle, Keep: []roster.Hash{admission.ID()}}
		v.tell(store, append(v.Votes(admission, trio), v.Votes(settle, trio+" m3 m4")...)...)
		v.tell(store, v.Claim("ann", "ann-pc", ""), v.Claim("m0", "late", "m0"))
		v.tell(store, v.Votes(&statement.Motion{Kind: statement.HandOver, Subject: key("m0"), Transfer: transfer}, trio+" ann")...)
		if err := v.services[0].ShutOut(); !errors.Is(err, ErrUnadopted) {
			t.Errorf("it says: %v", err)
		}
	})
}
