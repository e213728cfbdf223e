package lid

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestLoggingOutKeepsTheHoldOnTheLid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var releasedAfter time.Duration
		loggedIn := true
		take := func(context.Context, Hold) (Hold, func(), error) {
			if !loggedIn {
				return Idle, func() {}, nil
			}
			loggedIn = false
			return Always, func() { releasedAfter = time.Since(began) }, nil
		}
		onMains := func(context.Context) bool { return time.Since(began) < time.Hour }
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
		defer cancel()
		system{onMains, take}.keepAwake(ctx, func() Hold { return Always }, func(Hold, error) {})
		if releasedAfter != time.Hour {
			t.Fatalf("the hold ended after %v, and the laptop was unplugged after an hour", releasedAfter)
		}
	})
}
