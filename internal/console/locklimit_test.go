package console

import (
	"testing"

	"keyroute.example/keyroute/internal/roster/rostertest"
)

func TestTheLimitOnLocksOnlyRisesAndTakesThePhrase(t *testing.T) {
	o, ctx := newOffice(t, 3, 3, "m0-pc"), t.Context()
	wantError(t, o.desk().LockLimit(ctx, 50, phraseOf("m1")), "phrase")
	wantError(t, o.desk().LockLimit(ctx, 263, phraseOf("m0")), "100 years at most")
	must(t, o.desk().LockLimit(ctx, 7, phraseOf("m0")))
	wantError(t, o.desk().LockLimit(ctx, 3, phraseOf("m0")), "only be raised")
	must(t, o.desk().LockLimit(ctx, 0, nil))
	if got := o.desk().state.LockYears(rostertest.Key("m0")); got != 7 {
		t.Fatalf("the limit is %d years", got)
	}
}
