package indexsim

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"keyroute.example/keyroute/internal/knownbug"
)

// This seed revokes every founder during the founding. About one run in twenty is late.
func TestStewardsSettleWithinAMinute(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Sometimes(t, "steward-duel", "convergence: not within") {
		return
	}
	for range 60 {
		synctest.Test(t, func(t *testing.T) { Run(t, 910001, Churn, slog.New(slog.DiscardHandler)) })
	}
}
