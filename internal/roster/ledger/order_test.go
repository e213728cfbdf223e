package ledger

import (
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// order is signed even if the commands would refuse it. It reports whether they would not.
func (w *world) order(member, laptop string, retire bool) (_ statement.Statement, isAllowed bool) {
	enrolled, _ := w.Enrolled(key(laptop))
	order, err := w.NextOrder(key(member), enrolled, retire)
	return statement.NewOrder(w.State.Cooperative(), recovery(member), key(member), order), err == nil
}

func (w *world) give(member, laptop string, retire, isAllowed bool) {
	w.Helper()
	signed, allowed := w.order(member, laptop, retire)
	if allowed != isAllowed {
		w.Fatalf("whether %s may give that order to %s is %v", member, laptop, allowed)
	}
	w.add(signed)
}

func (w *world) wantRetiring(laptops string) {
	w.Helper()
	for _, node := range []interface {
		Enrolled(identity.Key) (Enrolled, bool)
	}{w, w.newNode()} {
		var retiring []string
		for keeper := range strings.FieldsSeq(numbered("m", 0, 8)) {
			if d, _ := node.Enrolled(key(keeper + "-host")); d.Retiring {
				retiring = append(retiring, keeper+"-host")
			}
		}
		if strings.Join(retiring, " ") != laptops {
			w.Fatalf("%v are retiring, want %q", retiring, laptops)
		}
	}
	w.wantSameForSleepers()
}

func TestOnlyAKeeperAndTheirDeputyRetireALaptop(t *testing.T) {
	w := deputised(t, level.Fourth)
	w.give("m8", "m0-host", true, false)
	w.give("m9", "m5-host", true, false)
	w.give("m9", "m0-pc", true, false)
	w.add(statement.NewOrder(w.State.Cooperative(), secret("m0-pc"), key("m0"),
		statement.Order{Laptop: key("m0-host"), Serial: 1, Retire: true}))
	w.wantRetiring("")
	w.give("m9", "m0-host", true, true)
	w.give("m5", "m5-host", true, true)
	w.weeks(3, numbered("m", 0, 8))
	w.wantRetiring("m0-host m5-host")
	w.give("m0", "m0-host", false, true)
	w.wantRetiring("m5-host")

	w = deputised(t, level.Checks)
	w.give("m0", "m0-host", true, true)
	w.wantRetiring("")
}

func TestADeputyRetiresInOneHomeAtATime(t *testing.T) {
	w := deputised(t, level.Fourth)
	w.give("m9", "m0-host", true, true)
	w.give("m2", "m2-host", true, true)
	greedy := w.branch(t)
	greedy.give("m9", "m1-host", true, false)
	greedy.wantRetiring("m2-host")
	greedy.give("m9", "m1-host", false, true)
	greedy.wantRetiring("m0-host m2-host")

	w.add(w.revoke("m9", "m0-host"))
	w.give("m9", "m1-host", true, true)
	w.wantRetiring("m1-host m2-host")
}

func TestAnOrderEndsWithTheOfficeOrTheLaptopsTerms(t *testing.T) {
	w := deputised(t, level.Fourth)
	signed, _ := w.order("m9", "m0-host", true)
	w.add(signed)
	w.nameDeputy("m0", identity.Key{})
	w.wantRetiring("")
	w.nameDeputy("m0", key("m9"))
	w.add(signed)
	w.wantRetiring("")

	laptop := secret("m0-host")
	w.give("m9", "m0-host", true, true)
	w.add(statement.NewTerms(w.State.Cooperative(), laptop, 1, 30e9, false))
	w.wantRetiring("")
	// Only a laptop's own retirement is recorded as finished, as an order can end and begin again under the same terms.
	w.give("m9", "m0-host", true, true)
	w.add(statement.NewDrained(w.State.Cooperative(), laptop, 1))
	w.wantRetiring("m0-host")
	if d, _ := w.Enrolled(laptop.Key()); d.Drained {
		t.Error("it counts as safe to unplug")
	}
}

func TestOrdersAreBounded(t *testing.T) {
	w := deputised(t, level.Fourth)
	for i := range statement.MaxOrders {
		w.give("m9", "m0-host", i%2 == 1, true)
	}
	if len(w.orders.latest) != 1 {
		t.Errorf("%d orders are kept", len(w.orders.latest))
	}
	if _, allowed := w.order("m0", "m0-host", false); allowed {
		t.Error("there is no bound")
	}
	w.nameDeputy("m0", identity.Key{}) // which gives the keeper back what the deputy has used up
	w.wantRetiring("")
	w.give("m0", "m0-host", true, true)
}
