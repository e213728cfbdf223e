package meshsim

import (
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/nat"
)

// A device shows that it is admitted only over a link.
func TestEveryStrangerAtOneAddressGetsALink(t *testing.T) {
	w := NewWorld(Options{Seed: 1, Nodes: 1, Punch: true})
	open, hall := w.Hosts[0], w.AddHome(nat.PortRestricted)
	w.Run(startSpread)
	waiting := map[*Node]bool{}
	for range 14 {
		n := w.NewNode(hall)
		n.Trust, waiting[n] = nil, true
		n.Start(open.Public())
	}
	for range 180 {
		w.Run(time.Second)
		for _, neighbour := range open.Router.Neighbours() {
			for n := range waiting {
				if n.Key == neighbour.Key {
					delete(waiting, n)
				}
			}
		}
	}
	if len(waiting) > 0 {
		t.Errorf("%d strangers have had no link in three minutes", len(waiting))
	}
}
