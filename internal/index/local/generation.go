package local

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/wake"
)

// Generation is how much time awake a generation lasts. It comes from the roster, so all seats agree on when one is over.
func (h *Host) Generation() time.Duration { return h.Roster.Current().Generation() }

// AfterShare waits for one of so many parts of a generation, and for least. It follows a change in the roster's length.
// It reports whether ctx goes on.
func (h *Host) AfterShare(ctx context.Context, parts, least time.Duration) bool {
	began := clock.Now()
	for {
		left := max(h.Generation()/parts, least) - began.Awake()
		if left <= 0 {
			return ctx.Err() == nil
		}
		if !wake.After(ctx, min(left, CheckEvery)) {
			return false
		}
	}
}
