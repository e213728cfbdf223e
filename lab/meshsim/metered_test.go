package meshsim

import (
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/router"
	"keyroute.example/keyroute/mesh/trust"
)

// meteredStar is two members' devices whose only neighbour is a metered host.
func meteredStar(kind nat.Kind) (w *World, host *Node, members [2]*Node) {
	w = NewWorld(Options{Seed: 1, Nodes: 1, Punch: true})
	w.Run(startSpread)
	host = w.Hosts[0]
	cfg := w.RouterConfig(host.Secret, host.Trust)
	cfg.Metered = true
	host.StartWith(cfg)
	for i := range members {
		members[i] = w.NewNode(w.AddHome(kind))
		w.Roster.Admit(members[i].Key, trust.Standing{Admitted: true})
		members[i].Start(host.Public())
	}
	w.Run(2 * time.Minute)
	return w, host, members
}

func TestAMeteredHostThatIsTheOnlyWayPassesNoDataOn(t *testing.T) {
	t.Parallel()
	w, host, members := meteredStar(nat.Symmetric)
	members[0].Send(members[1], router.SendOptions{}, []byte("hello"))
	w.Run(5 * time.Second)
	arrived := 0
	members[1].OnDatagram = func(d router.Datagram) { arrived += len(d.Payload) }
	flood := func(class pace.Class) {
		for range 3000 {
			members[0].Send(members[1], router.SendOptions{Class: class}, make([]byte, router.MaxPayload))
			w.Run(10 * time.Millisecond)
		}
	}
	if flood(pace.Live); arrived > 0 {
		t.Errorf("it passed on %d bytes of bulk data", arrived)
	}
	if flood(pace.Index); arrived == 0 || host.Home.Sent[pace.Index] > 1<<20 {
		t.Errorf("of 3 MB in small calls, %d bytes arrived and it sent %d", arrived, host.Home.Sent[pace.Index])
	}
}

func TestNodesStillMeetThroughAMeteredHost(t *testing.T) {
	t.Parallel()
	w, _, members := meteredStar(nat.PortRestricted)
	var via link.Kind
	members[1].OnDatagram = func(d router.Datagram) { via = d.Via }
	for range 3 {
		members[0].Send(members[1], router.SendOptions{Class: pace.Live, Punch: true}, make([]byte, router.MaxPayload))
		w.Run(time.Second)
	}
	if via != link.Direct {
		t.Errorf("bulk data came by %v", via)
	}
}
