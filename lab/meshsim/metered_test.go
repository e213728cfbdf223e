package meshsim

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/router"
	"keyroute.example/keyroute/mesh/trust"
)

func TestAMeteredHostThatIsTheOnlyWayPassesNothingOn(t *testing.T) {
	if knownbug.Open(t, "metered-forwards", `it passed on`) {
		return
	}
	w := NewWorld(Options{Seed: 1, Nodes: 1, Punch: true})
	w.Run(startSpread)
	host := w.Hosts[0]
	cfg := w.RouterConfig(host.Secret, host.Trust)
	cfg.Metered = true
	host.StartWith(cfg)
	var members [2]*Node
	for i := range members {
		members[i] = w.NewNode(w.AddHome(nat.Symmetric))
		w.Roster.Admit(members[i].Key, trust.Standing{Admitted: true})
		members[i].Start(host.Public())
	}
	w.Run(2 * time.Minute)
	members[0].Send(members[1], router.SendOptions{}, []byte("hello"))
	if w.Run(5 * time.Second); host.Router.Status().Forwarded > 0 {
		t.Errorf("it passed on %d packets", host.Router.Status().Forwarded)
	}
}
