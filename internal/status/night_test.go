package status

import (
	"fmt"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
)

func TestStatusAsksForEnoughLaptopsToStayAwake(t *testing.T) {
	// The first laptops stay awake, and laptop i is in home i modulo homes.
	count := func(laptops, homes, tireless int, ranADay bool) *Night {
		var hosts []roster.Device
		heard := map[identity.Key]reply{}
		for i := range laptops {
			var host reply
			host.Work = Work{RanADay: ranADay}
			key := identity.Key{byte(i), byte(i >> 8)}
			heard[key], hosts = host, append(hosts, roster.Device{Key: key, Home: rostertest.Home(i % homes)})
		}
		source := rostertest.New(hosts...)
		for _, host := range hosts[:tireless] {
			source.SetHabit(host.Key, roster.UpLastNight)
		}
		return countNight(source.Current(), heard)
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

func TestStatusSaysHowMuchWillBeReadableTonight(t *testing.T) {
	// The first three laptops have everything, the fourth has spare copies, and the fifth nothing.
	has := func(i int) (Copy, bool) {
		return []Copy{CountedCopy, CountedCopy, CountedCopy, SpareCopy, NoCopy}[i], true
	}
	for awake, want := range map[int]int{0: sampleObjects, 3: sampleObjects, 4: 0} {
		if d := search(t, 5, nil, has, awake); d.Nightly != want {
			t.Errorf("if laptop %d stays awake, %d objects are readable", awake, d.Nightly)
		}
	}
	view := rostertest.New(roster.Device{Key: identity.Key{1}, Home: rostertest.Home(1)}).Current()
	var n Night
	n.noteData(view, &Data{Checked: 300, Nightly: 299})
	if !strings.Contains(n.Text, "99% of your objects") || !strings.Contains(n.Text, "about 1 more") {
		t.Error(n.Text)
	}
}
