package peers

import (
	"math/rand/v2"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

func TestANewAddressIsNotTakenForPortsThatLapseEarly(t *testing.T) {
	tb := New(time.Hour, Config{Secret: identity.FromSeed([32]byte{1}), Trees: 1}, nil, rand.New(rand.NewPCG(1, 1)))
	p := &Peer{Locator: &wire.Locator{NAT: nat.Open}}
	p.Pause = 20 * time.Second
	tb.ForgetPorts()
	for _, want := range []time.Duration{longestPortLife, p.Pause} {
		tb.Now += 15 * time.Second
		if tb.PortChanged(p); tb.portLife() != want {
			t.Errorf("ports are taken to last %v, want %v", tb.portLife(), want)
		}
	}
}
