package status

import (
	"fmt"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

func TestStatusAsksForEnoughLaptopsToStayAwake(t *testing.T) {
	// The first laptops stay awake, and laptop i is in home i modulo homes.
	count := func(laptops, homes, tireless int, ranADay bool) *Night {
		var hosts []roster.Device
		heard := map[identity.Key]reply{}
		for i := range laptops {
			var host reply
			host.Work = Work{Tireless: i < tireless, RanADay: ranADay}
			key := identity.Key{byte(i), byte(i >> 8)}
			heard[key], hosts = host, append(hosts, roster.Device{Key: key, Home: roster.HomeID{byte(i % homes)}})
		}
		return countNight(hosts, heard)
	}
	if n := count(100, 15, 0, false); n != nil {
		t.Errorf("before the first night: %+v", n)
	}
	for _, c := range []struct{ laptops, homes, enough int }{{100, 15, 5}, {10, 10, 2}, {16, 16, 3}, {60, 30, 8}, {160, 60, 16}, {600, 220, 30}} {
		if n := count(c.laptops, c.homes, c.enough, true); n.Level != Good || !strings.Contains(n.Text, fmt.Sprintf("%d of %d", c.enough, c.laptops)) {
			t.Errorf("%+v: %+v", c, n)
		}
		if n := count(c.laptops, c.homes, c.enough-1, true); n.Level != Notice || !strings.Contains(n.Text, " 1 more") {
			t.Errorf("%+v, less one: %+v", c, n)
		}
	}
	if n := count(10, 1, 2, true); n.Level != Notice {
		t.Errorf("two in one home: %+v", n)
	}
}
