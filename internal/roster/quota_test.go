package roster

import (
	"fmt"
	"testing"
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

func TestOneHomesOfferAddsNoSpaceThatOthersCannotCopy(t *testing.T) {
	for _, test := range []struct {
		weights []int64
		space   int64
	}{{[]int64{60, 60, 60}, 60}, {[]int64{300, 60, 60}, 60}, {[]int64{300, 60, 60, 60}, 60}, {[]int64{60, 60, 0}, 60},
		{[]int64{60, 60, 60, 60, 60}, 80}, {[]int64{300, 60, 60, 60, 60}, 80}, {[]int64{300, 300, 300, 60}, 60}, {[]int64{60, 60, 60, 1}, 60}} {
		var hosts []Device
		for i, weight := range test.weights {
			hosts = append(hosts, Device{Home: HomeID{1, byte(i)}, Weight: weight})
		}
		if got := Space(hosts); got != test.space {
			t.Errorf("%v: %d, want %d", test.weights, got, test.space)
		}
	}
}
