package wake

import (
	"context"
	"time"
)

const (
	resumePoll = time.Second
	// leastSleep is longer than any pause of a busy machine that keeps running.
	leastSleep = 8 * time.Second
)

// OnResume calls resumed after each sleep of the machine, until ctx ends. The monotonic clock stops in a sleep on
// some systems, so the wall clock is read too; setting it forward looks like a sleep.
func OnResume(ctx context.Context, resumed func()) {
	for last := time.Now(); After(ctx, resumePoll); {
		now := time.Now()
		if max(now.Sub(last), now.Round(0).Sub(last.Round(0))) >= leastSleep {
			resumed()
		}
		last = now
	}
}
