package indexsim

import (
	"flag"
	"log/slog"
	"testing"
	"testing/synctest"
)

// outsideProposerRuns is zero because each takes two seconds, and a duel showed in only one of 25. Set it after a change to how
// promises are rationed (journal/bug-steward-duel.md).
var outsideProposerRuns = flag.Int("stewards", 0, "how often to run the seed in which many stewards compete")

// In this seed all three seats are revoked within two seconds, in the middle of a change, and one keeps restarting.
func TestStewardsSettleWithinAMinute(t *testing.T) {
	if *outsideProposerRuns == 0 {
		t.Skip("it needs -stewards")
	}
	for range *outsideProposerRuns {
		synctest.Test(t, func(t *testing.T) { Run(t, 910001, Churn, slog.New(slog.DiscardHandler)) })
	}
}
