package roster

import "testing"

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
