package rpc

import (
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

func TestAResidentIsNotOneOfFourteen(t *testing.T) {
	scenario(t, "13 busy laptops", func(s *sim) {
		h := s.home()
		var member identity.Key
		gate := func(key identity.Key) Access {
			if key == member {
				return Members
			}
			return Hosts
		}
		resident := s.node(h, gate)
		member = resident.Self()
		for range 13 {
			defer s.node(h, gate).upload(pace.Live, s.fresh)()
		}
		time.Sleep(10 * time.Second)
		var took []time.Duration
		for range 20 {
			took = append(took, resident.put(s.fresh(), pace.Live, 120_000))
			time.Sleep(500 * ms)
		}
		s.expect(quantile(took, 0.9) < 250*ms, "120 KB took %v at p50 and %v at p90", quantile(took, 0.5), quantile(took, 0.9))
	})
}
