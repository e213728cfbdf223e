package attempt_test

import (
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/bucket/attempt"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/index"
)

// The first client no longer waits, and its request has yet to end. It may have read its answer, or have given up.
func TestALikeRequestIsARepeatOnlyIfTheFirstEndsUnanswered(t *testing.T) {
	for _, answered := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var slept time.Duration
			wall := clock.Wall(func() time.Time { return time.Now().Add(slept) })
			log := attempt.NewLog("")
			first := log.Unnamed("request", &admit.Client{Asked: wall.Now()})
			sent, _ := first.Write("write")
			sent.MayFollow(index.Stamp{})
			slept = time.Hour
			time.AfterFunc(time.Millisecond, func() { first.End(index.Applied, answered) })

			second := log.Unnamed("request", nil)
			if _, err := second.Write("write"); err != nil || second.MayHaveEffect() == answered {
				t.Errorf("answered: %t, taken for a repeat: %t, %v", answered, second.MayHaveEffect(), err)
			}
		})
	}
}
