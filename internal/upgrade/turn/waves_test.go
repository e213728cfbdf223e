package turn

import (
	"testing"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

func TestAReleaseSpreadsInThreeWaves(t *testing.T) {
	first := func(n int) map[roster.HomeID]bool {
		homes := map[roster.HomeID]bool{}
		for i := range n {
			homes[roster.HomeID{byte(i + 1)}] = true
		}
		return homes
	}
	for _, c := range []struct {
		homes, entered, proved int
		lastIsBusy             bool
		want                   Obstacle
	}{
		{homes: 3, want: None},
		{homes: 3, entered: 1, want: Unproved},
		{homes: 3, entered: 1, proved: 1, want: None},
		{homes: 220, lastIsBusy: true, want: Crowded},
		{homes: 220, entered: 1, want: Unproved},
		{homes: 220, entered: 21, proved: 1, want: None},
		{homes: 220, entered: 21, proved: 1, lastIsBusy: true, want: Crowded},
		{homes: 220, entered: 22, proved: 11, want: Unproved},
		{homes: 220, entered: 200, proved: 12, want: None},
	} {
		s := street(make([]Answer, c.homes-1)...)
		s.Answers[identity.Key{byte(c.homes - 1)}] = Answer{Busy: c.lastIsBusy}
		if got := s.AmongWaves(Waves{Entered: first(c.entered), Proved: first(c.proved)}); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func TestAHomeThatGoesForGoodGivesUpItsPlaceInTheWave(t *testing.T) {
	home := func(i byte) roster.HomeID { return roster.HomeID{i} }
	for name, c := range map[string]struct {
		entrants []Entrant
		want     Obstacle
	}{
		"it is only silent":     {[]Entrant{{Home: home(1)}}, Unproved},
		"it is gone":            {[]Entrant{{Home: home(1), Gone: true}}, None},
		"one laptop of it is":   {[]Entrant{{Home: home(1), Gone: true}, {Home: home(1)}}, Unproved},
		"the next is on trial":  {[]Entrant{{Home: home(1), Gone: true}, {Home: home(2)}}, Unproved},
		"its proof goes too":    {[]Entrant{{Home: home(1), Gone: true, Proved: true}, {Home: home(2)}}, Unproved},
		"two have gone":         {[]Entrant{{Home: home(1), Gone: true}, {Home: home(2), Gone: true}}, None},
		"three are no accident": {[]Entrant{{Home: home(1), Gone: true}, {Home: home(2), Gone: true}, {Home: home(3), Gone: true}}, Unproved},
	} {
		if got := street(make([]Answer, 219)...).AmongWaves(WavesOf(c.entrants)); got != c.want {
			t.Errorf("%s: got %q", name, got)
		}
	}
}
