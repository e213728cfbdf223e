package ledger

import (
	"testing"

	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

func TestOnlyThePhraseRaisesTheLimitOnLocks(t *testing.T) {
	w := newWorld(t, 4, 4)
	for _, step := range []struct {
		signer identity.Secret
		years  uint8
		want   int
	}{
		{secret("m0"), 50, 1}, {secret("m0-pc"), 50, 1}, {recovery("m1"), 50, 1},
		{recovery("m0"), 7, 7}, {recovery("m0"), 3, 7}, {recovery("m0"), 10, 10},
	} {
		w.add(statement.NewLockYears(w.cooperative, step.signer, key("m0"), step.years))
		for _, state := range []*State{w.State, w.newNode()} {
			if got := state.LockYears(key("m0")); got != step.want || state.LockYears(key("m1")) != 1 {
				t.Fatalf("after %d years were asked for, the limit is %d", step.years, got)
			}
		}
	}
}
