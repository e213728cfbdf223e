package status

import (
	"strings"
	"testing"

	"keyroute.example/keyroute/mesh/identity"
)

func TestStatusAsksForOneLaptopInTwentyToStayAwake(t *testing.T) {
	count := func(laptops, tireless int, ranADay bool) *Night {
		heard := map[identity.Key]reply{}
		for i := range laptops {
			var host reply
			host.Work = Work{Tireless: i < tireless, RanADay: ranADay}
			heard[identity.Key{byte(i)}] = host
		}
		return countNight(laptops, heard)
	}
	if n := count(100, 0, false); n != nil {
		t.Errorf("before the first night: %+v", n)
	}
	if n := count(100, 5, true); n.Level != Good || !strings.Contains(n.Text, "5 of 100") {
		t.Errorf("%+v", n)
	}
	for laptops, tireless := range map[int]int{100: 4, 10: 1} {
		if n := count(laptops, tireless, true); n.Level != Notice || !strings.Contains(n.Text, "1 more") {
			t.Errorf("%+v", n)
		}
	}
}
