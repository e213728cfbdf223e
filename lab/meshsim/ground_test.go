package meshsim

import (
	"encoding/binary"
	"testing"
	"time"

	"keyroute.example/keyroute/lab/hostile"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/router"
	"keyroute.example/keyroute/mesh/trust"
	"keyroute.example/keyroute/mesh/wire"
)

// twins have addresses that share 32 bits. Finding a pair takes a second, where matching a given key takes a day.
func twins(t *testing.T) (secrets [2]identity.Secret) {
	for i, n := range []uint32{22474, 61112} {
		var seed [32]byte
		binary.BigEndian.PutUint32(seed[:], n)
		secrets[i] = identity.FromSeed(seed)
	}
	if wire.IDOf(secrets[0].Key()).Hub() != wire.IDOf(secrets[1].Key()).Hub() {
		t.Fatal("the addresses differ")
	}
	return secrets
}

// The twin links to every host, and drops what it acknowledges. Nobody punches, so packets take the trees.
func TestAHostWithAGroundAddressDrawsNoPacketsOfItsTwin(t *testing.T) {
	w, secrets := NewWorld(Options{Seed: 1, Nodes: 40, Degree: 6, NAT: true}), twins(t)
	victim := w.NewNode(w.AddHome(nat.PortRestricted))
	victim.Secret, victim.Key = secrets[0], secrets[0].Key()
	w.Roster.Admit(victim.Key, trust.Standing{Admitted: true})
	w.Roster.Admit(secrets[1].Key(), trust.Standing{Admitted: true, Host: true, Home: [16]byte{1}})
	victim.Start(w.KnownPeers()...)
	w.Run(20 * time.Second)
	w.attack(hostile.Config{Conduct: hostile.Conduct{Acknowledge: true, Patience: 20 * time.Second}, Secrets: secrets[1:], Trust: w.Roster, Links: len(w.Hosts)})
	w.Run(30 * time.Second)
	const rounds = 20
	arrived := 0
	victim.OnDatagram = func(router.Datagram) { arrived++ }
	for range rounds {
		for _, h := range w.Hosts {
			_ = h.Send(victim, router.SendOptions{Class: pace.Index}, []byte{1})
		}
		w.Run(500 * time.Millisecond)
	}
	if w.Run(3 * time.Second); arrived < rounds*len(w.Hosts)*95/100 {
		t.Errorf("%d of %d packets arrived", arrived, rounds*len(w.Hosts))
	}
}
