package ledger

import (
	"testing"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
)

func (w *world) wantQuota(want int64) {
	w.Helper()
	if w.Quota() != want || w.newNode().Quota() != want {
		w.Fatalf("the quota is %d, and %d for a new node; want %d", w.Quota(), w.newNode().Quota(), want)
	}
	w.wantSameForSleepers()
}

func TestOnlyMostHomesChangeTheQuota(t *testing.T) {
	const half, rest = "m0 m1 m2 m3 m4 m5 m6", " m7 m8 m9 m10 m11 m12 m13"
	w := newWorld(t, 16, 14)
	fair, tiny := w.Quota(), w.ProposeQuota(1e6)
	w.cast(statement.For, half+" m14", tiny)
	w.weeks(4, half+rest)
	w.wantQuota(fair)
	if open := w.Open(); len(open) != 1 || open[0].Homes != 7 || open[0].HomesNeeded != 8 {
		t.Fatalf("%+v", open)
	}
	w.cast(statement.For, "m7", tiny)
	w.wantQuota(1e6)
	w.cast(statement.Withdrawn, "m7", tiny)
	w.wantQuota(fair)

	w.cast(statement.For, "m8", tiny)
	w.weeks(4, half+rest)
	w.add(w.revoke("m8", "m8-pc"))
	w.wantQuota(1e6)
	if open := w.Open(); len(open) > 0 || w.PeakQuota(key("m0")) < fair {
		t.Fatalf("the peak is %d, and these are open: %+v", w.PeakQuota(key("m0")), open)
	}
}

func TestTheLatestQuotaCountsWhetherOrNotItIsSettled(t *testing.T) {
	for _, homes := range []int{5, 9} { // with five, each vote also settles
		for weeks := range 4 {
			w := newWorld(t, 9, homes)
			fair := w.Quota()
			for _, bytes := range []int64{9000 * gb, 2 * gb, 0, 2 * gb} {
				w.cast(statement.For, nine[:3*(homes/2+1)-1], w.ProposeQuota(bytes))
				w.weeks(weeks, nine)
				if bytes == 0 {
					bytes = fair
				}
				w.wantQuota(bytes)
			}
			w.weeks(4, nine)
			w.wantQuota(2 * gb)
			if peak := w.newNode().PeakQuota(key("m8")); peak != 9000*gb {
				t.Errorf("%d homes, %d weeks: the peak is %d", homes, weeks, peak)
			}
		}
	}
}

func TestADroppedQuotaGivesWayToTheOneBefore(t *testing.T) {
	w := newWorld(t, 9, 9)
	w.cast(statement.For, majority, w.ProposeQuota(5*gb))
	second := w.ProposeQuota(7 * gb)
	w.cast(statement.For, majority, second)
	w.settleAll(majority, nil, []roster.Hash{second.ID()})
	w.wantQuota(5 * gb)
}

func TestARivalProposalLapsesOnceAQuotaIsFinal(t *testing.T) {
	w := newWorld(t, 9, 9)
	w.cast(statement.For, "m8", w.ProposeQuota(9*gb), w.ProposeQuota(gb))
	w.cast(statement.For, majority, w.ProposeQuota(5*gb))
	w.weeks(4, nine)
	if open := w.Open(); len(open) > 0 {
		t.Fatalf("%+v", open)
	}
}
