package ledger

import (
	"fmt"
	"testing"

	"keyroute.example/keyroute/internal/roster/statement"
)

func TestPeakQuotaCoversEveryQuotaSinceAMemberJoined(t *testing.T) {
	w, seen := newWorld(t, 5, 3), map[string]int64{"m0": 0}
	for n := range 200 {
		name := fmt.Sprint("new", n)
		w.admit(name, trio)
		if seen[name] = 0; n%10 == 9 {
			w.settleAll(trio, nil, nil)
		}
		if n == 100 {
			w.add(w.revoke("m2", "m2-host"))
		}
		for name := range seen {
			if seen[name] = max(seen[name], w.Quota()); w.PeakQuota(key(name)) < seen[name] {
				t.Fatalf("%s had a quota of %d, above its peak of %d", name, seen[name], w.PeakQuota(key(name)))
			}
		}
	}
	if late, early := w.PeakQuota(key("new199")), w.PeakQuota(key("m0")); late > 2*w.Quota() || early > seen["m0"]*5/4 {
		t.Errorf("the quota is %d; the last member's peak is %d and a founder's %d", w.Quota(), late, early)
	}
}

func TestPeakQuotaOutlastsLowerOffers(t *testing.T) {
	for _, offers := range [][]int64{{100}, {900, 600, 100}} {
		w, peak := newWorld(t, 4, 3), int64(0)
		for i, offer := range offers {
			peak = max(peak, w.Quota())
			for _, laptop := range []string{"m0-host", "m1-host", "m2-host"} {
				w.add(statement.NewTerms(w.cooperative, secret(laptop), uint64(i+1), offer*gb, false))
			}
		}
		if got := w.newNode().PeakQuota(key("m3")); got != peak {
			t.Errorf("after offers of %v the peak is %d, and the quota has been %d", offers, got, peak)
		}
	}
}
