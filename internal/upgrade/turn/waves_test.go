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
