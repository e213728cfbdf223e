package rpc

import (
	"fmt"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/pace"
)

func TestASenderKnowsWhetherTheHouseholdContestsItsLine(t *testing.T) {
	for _, contested := range []bool{false, true} {
		scenario(t, fmt.Sprint(contested), func(s *sim) {
			h := s.home()
			a := s.laptops(h, 1)[0]
			if contested {
				s.household(&h.Up, 0)
			}
			time.Sleep(3 * time.Second)
			defer a.upload(pace.Live, s.fresh)()
			time.Sleep(3 * time.Second)
			got := a.pacer.Contested(time.Now())
			s.expect(got == contested, "contested: %t", got)
		})
	}
}
