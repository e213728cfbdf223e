package audit

import (
	"slices"
	"testing"

	"keyroute.example/keyroute/lab/workload"
)

func TestEachAwakeRowMakesUpForOneBlock(t *testing.T) {
	blocks := []string{"a", "b", "c"}
	e := Merge()
	for device, c := range []Copy{{ID: "a"}, {ID: "b"}, {ID: "c"}, {ID: "1", Stripe: blocks}, {ID: "2", Stripe: blocks}} {
		e.Hosts[device] = Host{Copies: []Copy{c}}
	}
	found := findSources(&workload.Plan{Devices: make([]workload.Device, 5)}, e)
	for _, test := range []struct {
		asleep   []int
		readable bool
	}{{[]int{1, 2, 3, 4}, true}, {[]int{0, 3}, true}, {[]int{0, 1}, true}, {[]int{0, 1, 3}, false}, {[]int{0, 3, 4}, false}} {
		if found.readable("a", func(device int) bool { return !slices.Contains(test.asleep, device) }) != test.readable {
			t.Errorf("%+v", test)
		}
	}
}
