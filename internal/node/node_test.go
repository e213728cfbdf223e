package node

import (
	"context"
	"fmt"
	"testing"
)

func TestOnlyAStopEndsANodeQuietly(t *testing.T) {
	waits := func(ctx context.Context) error { <-ctx.Done(); return fmt.Errorf("a part: %w", ctx.Err()) }
	fails := func(context.Context) error { return fmt.Errorf("a call: %w", context.Canceled) }
	if runParts(t.Context(), waits, fails) == nil {
		t.Error("a part's failure passes for a stop")
	}
	stopped, stop := context.WithCancel(t.Context())
	if stop(); runParts(stopped, waits, waits) != nil {
		t.Error("a stop passes for a failure")
	}
}
