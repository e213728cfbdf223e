package object

import (
	"context"
	"time"
)

type slowClockKey struct{}

// WithSlowClock marks a request whose client's clock is so far behind the gateway's. An object is then dated by the
// client's, as a sync would skip a file that seems older than its backup. A client that is ahead changes nothing.
func WithSlowClock(ctx context.Context, behind time.Duration) context.Context {
	if behind <= 0 {
		return ctx
	}
	return context.WithValue(ctx, slowClockKey{}, behind)
}

func clientLag(ctx context.Context) time.Duration {
	behind, _ := ctx.Value(slowClockKey{}).(time.Duration)
	return behind
}
