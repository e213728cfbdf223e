package meshsim

import (
	"testing"
	"time"
)

func TestADeviceStaysInATreeThoughEveryHostRestartsAgainAndAgain(t *testing.T) {
	for seed := range uint64(5) {
		w := NewWorld(Options{Seed: seed, Nodes: 3, Gateways: 1, Punch: true})
		w.Run(20 * time.Second)
		device := w.Gateways[0]
		trees := len(device.Router.Status().Trees)
		for range 6 {
			for _, h := range w.Hosts {
				h.Start()
			}
			w.Run(20 * time.Second)
		}
		if w.Run(20 * time.Second); !device.Router.Status().Routed {
			t.Errorf("seed %d: the device is in no tree", seed)
		}
		if w.Run(5 * time.Minute); len(device.Router.Status().Trees) != trees {
			t.Errorf("seed %d: five minutes later it is in %d trees of %d", seed, len(device.Router.Status().Trees), trees)
		}
	}
}
