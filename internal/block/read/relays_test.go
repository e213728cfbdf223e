package read

import (
	"testing"

	"keyroute.example/keyroute/mesh"
)

func TestAFullerRelayCostsMore(t *testing.T) {
	var r relays
	cost := func(load float64) int64 {
		return r.costOf(mesh.Path{Kind: mesh.Relayed, Load: load}, pieceSize).Milliseconds()
	}
	if idle, half, full := cost(0), cost(0.5), cost(1); idle <= 0 || half < idle+50 || full < half+300 || full > mostRelayCost.Milliseconds() {
		t.Errorf("a piece costs %d, %d and %d ms", idle, half, full)
	}
}
