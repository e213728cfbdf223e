package ledger

import (
	"testing"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/mesh/identity"
)

func (w *world) nameDeputy(keeper string, deputy identity.Key) {
	w.Helper()
	named, err := w.NameDeputy(recovery(keeper), key(keeper), deputy)
	if err != nil {
		w.Fatalf("%v", err)
	}
	w.add(named)
}

// deputised has eight homes. m9, who keeps none, is the deputy of the first three.
func deputised(t *testing.T, founded level.Level) *world {
	w := newWorldAt(t, founded, 10, 8)
	for _, keeper := range []string{"m0", "m1", "m2"} {
		w.nameDeputy(keeper, key("m9"))
	}
	return w
}

func TestADeputyRevokesOnlyTheirKeepersLaptops(t *testing.T) {
	w := deputised(t, level.Fourth)
	w.add(w.revoke("m9", "m0-host"), w.revoke("m9", "m0-pc"), w.revoke("m9", "m5-host"), w.revoke("m8", "m1-host"))
	w.want("!m0-host m0-pc m5-host m1-host")
	if tended := w.Tended(key("m9")); len(tended) != 3 {
		t.Errorf("they tend %v", tended)
	}
	w.wantSameForSleepers()

	w = deputised(t, level.Checks)
	w.add(w.revoke("m9", "m0-host"))
	w.want("m0-host")
}

func TestADeputyTakesOutOneHomeAWeekAtMost(t *testing.T) {
	w, running := deputised(t, level.Fourth), numbered("m", 3, 8)
	w.add(w.revoke("m9", "m0-host"))
	second, _ := w.Enrolled(key("m1-host"))
	if w.MayDeputyRevoke(key("m9"), second) == nil {
		t.Error("the commands would let them revoke in a second home")
	}
	greedy := w.branch(t)
	greedy.add(w.revoke("m9", "m1-host"), w.revoke("m9", "m2-host"))
	greedy.weeks(3, running)
	greedy.want("m0-host m1-host m2-host")
	greedy.wantSameForSleepers()

	w.weeks(1, running)
	w.add(w.revoke("m9", "m1-host"))
	w.want("!m0-host !m1-host")
}

func TestAFormerDeputyRevokesNothingThatIsNotRecorded(t *testing.T) {
	w := deputised(t, level.Fourth)
	w.add(w.revoke("m9", "m0-host"))
	w.weeks(1, numbered("m", 3, 8))
	w.add(w.revoke("m9", "m1-host"))
	if returning := w.RevokedByDeputy(key("m1")); len(returning) != 1 || len(w.RevokedByDeputy(key("m0"))) > 0 {
		t.Errorf("m1 is warned of %v", returning)
	}
	for _, keeper := range []string{"m0", "m1", "m2"} {
		w.nameDeputy(keeper, identity.Key{})
	}
	w.add(w.revoke("m9", "m2-host"))
	w.want("!m0-host m1-host m2-host")
	w.wantSameForSleepers()
}
