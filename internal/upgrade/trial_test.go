package upgrade

import (
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh/identity"
)

// A program whose check lasts for ten minutes takes itself for hung.
func TestADeviceWithoutANetworkSoonFindsThatItReachesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer, network := rostertest.NewSigner(200, 200), rpctest.New()
		defer network.Close()
		store, err := ledger.Create(t.TempDir(), signer.Cooperative, signer.Charter)
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		self := identity.Key{1}
		s := New(Config{
			Dir: t.TempDir(), Roster: store, Endpoint: network.Add(self, nil), Laptop: func() Laptop { return nil },
			Asleep: func(identity.Key) bool { return false }, // nobody tells it
		})
		for _, host := range store.State().Hosts() {
			network.Add(host.Key, nil)
		}
		network.Isolate(self)
		began := time.Now()
		if err := s.Well(t.Context()); err == nil || time.Since(began) > 5*time.Minute {
			t.Errorf("after %v it says %v", time.Since(began), err)
		}
	})
}
