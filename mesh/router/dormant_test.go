package router_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/lab/meshsim"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/router"
	"keyroute.example/keyroute/mesh/trust"
)

// dormantPair is a host, and a gateway that called it once and has since gone dormant there.
func dormantPair(t *testing.T, seed uint64) (w homes, host, gateway *meshsim.Node) {
	w = homesThatForgetIn(t, seed, time.Minute)
	gateway = w.behind(nat.Symmetric)[0] // it has no hole to renew
	host = w.Hosts[slices.IndexFunc(w.Hosts, func(n *meshsim.Node) bool { return n.Home.NAT == nat.PortRestricted && !n.Router.InTable(gateway.Key) })]
	if w.arrives(gateway, host); !host.Router.InTable(gateway.Key) {
		t.Fatal("the first call fails")
	}
	if w.Run(50 * time.Second); host.Router.InTable(gateway.Key) {
		t.Fatal("the host keeps a whole peer for an idle gateway")
	}
	return w, host, gateway
}

// arrives reports whether a datagram arrives in a session that was there already.
func (w homes) arrives(from, to *meshsim.Node) (arrived bool) {
	to.OnDatagram = func(d router.Datagram) { arrived = d.From == from.Key && !d.Early }
	from.Send(to, router.SendOptions{Class: pace.Index, Early: true}, []byte("call"))
	w.Run(500 * time.Millisecond)
	return arrived
}

func TestADormantSessionGoesOnFromEitherEndWithoutAHandshake(t *testing.T) {
	w, host, gateway := dormantPair(t, 1)
	if !w.arrives(gateway, host) || !w.arrives(host, gateway) {
		t.Fatal("the gateway's next call fails")
	}
	if w.Run(50 * time.Second); host.Router.InTable(gateway.Key) || host.Router.Protocol(gateway.Key) == 0 || !w.arrives(host, gateway) {
		t.Fatal("the host cannot go on with the session")
	}
}

func TestADeviceRevokedWhileDormantHasNoSession(t *testing.T) {
	w, host, gateway := dormantPair(t, 2)
	w.Roster.Admit(gateway.Key, trust.Standing{})
	if w.Run(time.Second); host.Router.Protocol(gateway.Key) != 0 {
		t.Fatal("the session outlives the admission")
	}
}

// BenchmarkBytesPerCaller has 600 gateways call one host, and weighs its router against that of a host that nobody called.
func BenchmarkBytesPerCaller(b *testing.B) {
	w := meshsim.NewWorld(meshsim.Options{Seed: 1, Nodes: 60, Gateways: 600, NAT: true, Punch: true})
	w.Run(20 * time.Second)
	hosts := slices.DeleteFunc(slices.Clone(w.Hosts), func(n *meshsim.Node) bool { return n.Home.NAT != nat.PortRestricted })
	for _, gateway := range w.Gateways {
		for _, host := range hosts[:2] {
			w.After(w.Between(0, 5*time.Second), func() { gateway.Send(host, router.SendOptions{Class: pace.Index, Early: true}, make([]byte, 150)) })
		}
	}
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc)
	}
	weigh := func(n *meshsim.Node) (bytes, sessions float64) {
		bytes, sessions = heap(), float64(n.Router.Status().Sessions)
		n.Freeze()
		n.Router, n.Program = nil, nil
		return bytes - heap(), sessions
	}
	for i, unit := range []string{"B/recent", "B/idle"} {
		w.Run(time.Duration(12+i*80) * time.Second)
		called, more := weigh(hosts[i])
		other, fewer := weigh(hosts[2+i])
		b.ReportMetric((called-other)/(more-fewer), unit)
		for _, gateway := range w.Gateways {
			gateway.Freeze() // they would renew their holes
		}
	}
	runtime.KeepAlive(w)
}
