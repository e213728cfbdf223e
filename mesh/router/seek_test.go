package router_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/lab/meshsim"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/router"
)

// pester has a node call others once a second, as the layer above does when it gets no answers.
func (w homes) pester(from *meshsim.Node, silent []*meshsim.Node, seconds int) {
	for range seconds {
		for _, to := range silent {
			from.Router.Suspect(w.Now(), to.Key)
			from.Send(to, router.SendOptions{Class: pace.Index}, []byte("question"))
		}
		w.Run(time.Second)
	}
}

// darken freezes the gateways that a host has been talking to, all but one.
func darken(t *testing.T, seed uint64) (w homes, caller, spared *meshsim.Node, silent []*meshsim.Node) {
	t.Parallel()
	w = homes{meshsim.NewWorld(meshsim.Options{Seed: seed, Nodes: 60, Gateways: 100, NAT: true, Punch: true})}
	w.Run(20 * time.Second)
	caller, spared, silent = w.Hosts[0], w.Gateways[0], w.Gateways[1:]
	for _, n := range w.Gateways {
		caller.Send(n, router.SendOptions{Class: pace.Index}, []byte("hello"))
	}
	w.Run(2 * time.Second)
	for _, n := range silent {
		n.Freeze()
	}
	w.Run(time.Minute)
	return w, caller, spared, silent
}

func TestSeekingManySilentPeersCostsOthersLittle(t *testing.T) {
	w, caller, _, silent := darken(t, 21)
	hops := func() (n uint64) {
		for _, host := range w.Hosts {
			n += host.Router.Status().Forwarded
		}
		return n
	}
	const seconds = 10
	before := hops()
	w.pester(caller, silent, seconds)
	if hops, calls := hops()-before, seconds*len(silent); hops > 2*uint64(calls) {
		t.Errorf("%d calls were forwarded %d times", calls, hops)
	}
}

func TestAPeerThatMovedIsFoundAmongManyThatAreGone(t *testing.T) {
	w, caller, spared, silent := darken(t, 22)
	w.Renumber(spared.Home)
	w.pester(caller, silent, 15)
	heard := false
	spared.OnDatagram = func(router.Datagram) { heard = true }
	if w.pester(caller, append(silent, spared), 3); !heard {
		t.Error("it was not reached in 3 s")
	}
}
