package roster

import (
	"testing"

	"keyroute.example/keyroute/internal/knownbug"
)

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

func spaceOf(weights ...int64) int64 {
	var hosts []Device
	for i, weight := range weights {
		hosts = append(hosts, Device{Home: HomeID{byte(i + 1)}, Weight: weight})
	}
	return Space(hosts)
}

func TestAHomeThatJoinsTakesNoSpaceAway(t *testing.T) {
	if knownbug.Open(t, "small-fourth-home", `the space falls`) {
		return
	}
	if before, after := spaceOf(300, 300, 300), spaceOf(300, 300, 300, 40); after < before {
		t.Errorf("the space falls from %d to %d", before, after)
	}
}

func TestThreeHomesPromiseNoMoreThanFitsInThreeCopies(t *testing.T) {
	if knownbug.Open(t, "tiny-home", `the smallest home has`) {
		return
	}
	if space := spaceOf(300, 300, 25); space > 25 {
		t.Errorf("the space is %d, and the smallest home has 25", space)
	}
}
