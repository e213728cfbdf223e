package gossip

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/rpc"
)

// expelled has three laptops expel m12, who has a second device. It returns the laptops' stores, and then m12-pc's.
func (v *village) expelled() (laptops []*ledger.Store, own *ledger.Store, undo statement.Statement) {
	for _, names := range [][]string{{"m0-host", "m1-host", "m2-host", "m12-pc"}, {"m1-host", "m0-host"}, {"m2-host", "m0-host"}} {
		store, _ := v.start(names[0], v.Charter, names[1:]...)
		laptops = append(laptops, store)
	}
	own, endpoint := v.start("m12-pc", v.Charter, "m0-host")
	v.endpoints = append(v.endpoints, endpoint)
	v.tell(own, v.Claim("m12", "stolen", ""))
	v.wantEverywhere(time.Minute, "stolen", laptops...)
	expel := &statement.Motion{Kind: statement.Expel, Subject: key("m12")}
	v.tell(laptops[0], v.Votes(expel, trio)...)
	v.wantEverywhere(time.Minute, "!m12-pc", laptops...)
	withdrawal := statement.Ballot{Motion: expel.ID(), Stance: statement.Withdrawn, Sequence: 1}
	return laptops, own, statement.NewBallot(v.Cooperative, rostertest.Secret("m0-pc"), key("m0"), withdrawal)
}

func (v *village) spreads(g *Service) bool {
	ctx, cancel := context.WithTimeout(v.t.Context(), 5*time.Second)
	defer cancel()
	return g.Spread(ctx)
}

func TestARevocationByAMemberWhoIsOutOutlastsTheirReturn(t *testing.T) {
	for name, awaited := range map[string]bool{"awaited": true, "left to the node": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v := emptyVillage(t, 20)
				laptops, own, undo := v.expelled()
				v.tell(own, v.Revoke("m12", "stolen"))
				if !awaited {
					time.Sleep(2 * restInterval)
				} else if !v.spreads(v.services[3]) {
					t.Error("no laptop confirms the revocation")
				}
				v.net.Isolate(key("m12-pc"))
				v.tell(laptops[0], undo)
				v.wantEverywhere(time.Minute, "m12-pc !stolen", laptops...)
			})
		})
	}
}

func TestARevocationThatNoLaptopTakesIsNotConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := emptyVillage(t, 20)
		_, own, _ := v.expelled()
		if !v.spreads(v.services[3]) {
			t.Error("a member who leaves is not told that the laptops have heard")
		}
		v.tell(own, v.Claim("m12", "unheard of", ""), v.Revoke("m12", "unheard of"))
		if v.spreads(v.services[3]) {
			t.Error("it is confirmed")
		}
	})
}

func TestAMemberWhoIsOutHandsInNothingElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := emptyVillage(t, 20)
		laptops, _, undo := v.expelled()
		before := laptops[0].State().Digest()
		for _, s := range []statement.Statement{undo, v.Claim("m12", "another", ""), v.Revoke("m12", "m1-pc"), v.Revoke("m13", "m13-pc")} {
			_, _ = disownMethod.Call(t.Context(), v.endpoints[0], rpc.Call{To: key("m0-host")}, [][]byte{codec.Marshal(s)})
		}
		if laptops[0].State().Digest() != before {
			t.Error("the roster changed")
		}
	})
}

// A revoked device has its member's phrase, and a device of that member has cast a deciding vote.
func TestADeviceThatIsOutUndoesNoDecision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := emptyVillage(t, 20)
		laptop, _ := v.start("m0-host", v.Charter)
		v.tell(laptop, append(v.Votes(v.Admission("ann"), trio), v.Claim("m1", "old", ""), v.Revoke("m1", "old"))...)
		held, err := disownMethod.Call(t.Context(), v.net.Add(key("old"), nil), rpc.Call{To: key("m0-host")}, [][]byte{codec.Marshal(v.Revoke("m1", "m1-pc"))})
		if v.wantEverywhere(0, "ann", laptop); held || err != nil {
			t.Error(held, err)
		}
	})
}
