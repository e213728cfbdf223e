package meshsim

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/router"
)

func firstBehind(nodes []*Node, kind nat.Kind) *Node {
	return nodes[slices.IndexFunc(nodes, func(n *Node) bool { return n.Home.NAT == kind })]
}

// download sends a hundred full packets a second, and as many acknowledgements.
func (w *World) download(to, from *Node, span time.Duration) {
	live := router.SendOptions{Class: pace.Live}
	for end := w.Now() + span; w.Now() < end; w.Run(10 * time.Millisecond) {
		to.Send(from, live, []byte("ack"))
		from.Send(to, live, make([]byte, router.MaxBulkPayload))
	}
}

// relayedBy has a port-restricted host that never sprays send to a symmetric device, while all public relays have some
// load. It returns who relayed the last of that, and how many holes the device made.
func relayedBy(t *testing.T, publicRelayLoad float64) (bytes map[nat.Kind]uint64, holes uint64) {
	w := settled(t, Options{Seed: 1, Nodes: 20, Gateways: 30, NAT: true, Punch: true})
	host, device := firstBehind(w.Hosts, nat.PortRestricted), firstBehind(w.Gateways, nat.Symmetric)
	host.NoSpray = true
	host.Start()
	w.Run(20 * time.Second)
	for _, n := range w.Nodes() {
		if n.Home.NAT < nat.PortRestricted {
			n.Load = publicRelayLoad
		}
	}
	for range 90 { // a pair changes its relay only between transfers
		w.download(device, host, 1500*time.Millisecond)
		w.Run(500 * time.Millisecond)
	}
	bytes = map[nat.Kind]uint64{}
	for _, n := range w.Gateways {
		bytes[n.Home.NAT] -= n.Router.Status().RelayedBytes
	}
	w.download(device, host, time.Second)
	for _, n := range w.Gateways {
		bytes[n.Home.NAT] += n.Router.Status().RelayedBytes
	}
	return bytes, device.Router.Status().Holes
}

func TestIdleDevicesTakeOverFromBusyDoors(t *testing.T) {
	bytes, holes := relayedBy(t, 0.7)
	if bytes[nat.PortRestricted] < 95*router.MaxBulkPayload || holes > 3 {
		t.Errorf("with %d holes, members' devices relayed %v", holes, bytes)
	}
}

func TestNoHatchIsSoughtWhileDoorsAreIdle(t *testing.T) {
	if _, holes := relayedBy(t, 0); holes != 0 {
		t.Errorf("it made %d holes", holes)
	}
}
