package indexsim

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"

	"keyroute.example/keyroute/internal/knownbug"
)

// About one seed in five hundred shows the bug.
func TestNoVersionLeavesTheHistoryAtDusk(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "version-leaves-history", "has left the history") {
		return
	}
	const batch, most = 100, 3000
	for from := uint64(1); from < most && !t.Failed(); from += batch {
		t.Run(fmt.Sprint("from ", from), func(t *testing.T) {
			for seed := from; seed < from+batch; seed++ {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					synctest.Test(t, func(t *testing.T) { Run(t, seed, Dusk, slog.New(slog.DiscardHandler)) })
				})
			}
		})
	}
}
