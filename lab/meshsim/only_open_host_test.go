package meshsim

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/trust"
)

func TestTheOnlyOpenHostReturnsFromANewAddress(t *testing.T) {
	if knownbug.Open(t, "open-host-renumbered", `has no neighbour`) {
		return
	}
	w := NewWorld(Options{Seed: 1, Nodes: 1, Punch: true})
	open := w.Hosts[0]
	w.Run(startSpread)
	for i := range byte(3) {
		n := w.NewNode(w.AddHome(nat.PortRestricted))
		w.Roster.Admit(n.Key, trust.Standing{Admitted: true, Host: true, Home: [16]byte{0xff, i}})
		n.Start(open.Public())
	}
	if w.Run(time.Minute); len(open.Router.Neighbours()) != 3 {
		t.Fatal("the mesh has not formed")
	}
	w.Renumber(open.Home)
	if w.Run(2 * time.Minute); len(open.Router.Neighbours()) == 0 {
		t.Error("two minutes after its router got a new address, the open host has no neighbour")
	}
}
