// Package wake is how background loops wait for their next turn, and are called early.
package wake

import (
	"context"
	"time"
)

// Signal leaves a wake-up in c, unless one is there already. It never blocks.
func Signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// After waits for d, and reports whether ctx is still live.
func After(ctx context.Context, d time.Duration) bool { return AfterOr(ctx, d, nil) }

// AfterOr is After, but also ends on a wake-up in early.
func AfterOr(ctx context.Context, d time.Duration, early <-chan struct{}) bool {
	if d <= 0 { // a timer that is already due seems to crash the race detector under synctest
		return ctx.Err() == nil
	}
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-early:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
