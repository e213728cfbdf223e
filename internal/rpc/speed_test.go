package rpc

import (
	"fmt"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/rpc/simnet"
)

func TestPreviewsShowTheSpeedOfALine(t *testing.T) {
	for _, mbit := range []float64{3, 5, 10, 20, 35} {
		for _, laptops := range []int{1, 3} {
			scenario(t, fmt.Sprint(mbit, laptops), func(s *sim) {
				h := s.home(func(h *simnet.Home) { h.Up.Mbit, h.Up.Jitter, h.Up.Buffer = mbit, 2*ms, 100*ms })
				devices := s.laptops(h, laptops)
				previews, _ := s.readers(devices, 0.3*mbit/20, time.Duration(800/mbit)*time.Second)
				for _, d := range devices {
					estimate := d.Uplink.Rate() * 8 / 1e6
					s.expect(estimate > 0.7*mbit && estimate < 1.25*mbit, "estimate %.1f; previews p50 %v p99 %v", estimate, quantile(previews, 0.5), quantile(previews, 0.99))
				}
			})
		}
	}
}
