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

// joinedInTurn is three founding homes and then one more in each round, with one laptop each.
func joinedInTurn(offers ...int64) (hosts []Device) {
	for i, offer := range offers {
		hosts = append(hosts, Device{Home: HomeID{byte(i + 1)}, Capacity: offer, Seniority: max(i-2, 0)})
	}
	Weigh(hosts)
	return hosts
}

func TestAHomeThatJoinsTakesNoSpaceAway(t *testing.T) {
	for _, offers := range [][]int64{{300, 300, 300, 40}, {300, 300, 300, 10, 10, 10, 10}, {300, 300, 25, 300, 40, 300}, {100, 800, 800, 800, 100, 30}} {
		for n := Copies; n < len(offers); n++ {
			if before, after := Space(joinedInTurn(offers[:n]...)), Space(joinedInTurn(offers[:n+1]...)); after < before {
				t.Errorf("%v: the space falls from %d to %d", offers[:n+1], before, after)
			}
		}
	}
}

func TestThreeHomesPromiseNoMoreThanFitsInThreeCopies(t *testing.T) {
	for _, offers := range [][]int64{{300, 300, 25}, {25, 300, 300}} {
		if space := Space(joinedInTurn(offers...)); space > 25 {
			t.Errorf("%v: the space is %d, and the smallest home has 25", offers, space)
		}
	}
}
