package meshsim

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/router"
)

// relayedBy has a port-restricted host that never sprays send to a symmetric device, while all doors have some
// load. It returns who relayed the last of that, and how many holes the device made.
func relayedBy(t *testing.T, doorLoad float64) (bytes map[nat.Kind]uint64, holes uint64) {
	w := settled(t, Options{Seed: 1, Nodes: 20, Gateways: 30, NAT: true, Punch: true})
	first := func(nodes []*Node, kind nat.Kind) *Node {
		return nodes[slices.IndexFunc(nodes, func(n *Node) bool { return n.Home.NAT == kind })]
	}
	host, device := first(w.Hosts, nat.PortRestricted), first(w.Gateways, nat.Symmetric)
	host.NoSpray = true
	host.Start()
	w.Run(20 * time.Second)
	for _, n := range w.Nodes() {
		if n.Home.NAT < nat.PortRestricted {
			n.Load = doorLoad
		}
	}
	download := func(span time.Duration) {
		live := router.SendOptions{Class: pace.Live}
		for end := w.Now() + span; w.Now() < end; w.Run(10 * time.Millisecond) {
			device.Send(host, live, []byte("ack"))
			host.Send(device, live, make([]byte, router.MaxBulkPayload))
		}
	}
	for range 90 { // a pair changes its relay only between transfers
		download(1500 * time.Millisecond)
		w.Run(500 * time.Millisecond)
	}
	bytes = map[nat.Kind]uint64{}
	for _, n := range w.Gateways {
		bytes[n.Home.NAT] -= n.Router.Status().RelayedBytes
	}
	download(time.Second)
	for _, n := range w.Gateways {
		bytes[n.Home.NAT] += n.Router.Status().RelayedBytes
	}
	return bytes, device.Router.Status().Holes
}

func TestIdleDevicesTakeOverFromBusyDoors(t *testing.T) {
	bytes, holes := relayedBy(t, 0.7)
	if bytes[nat.PortRestricted] < 95*router.MaxBulkPayload || holes != 3 {
		t.Errorf("with %d holes, members' devices relayed %v", holes, bytes)
	}
}

func TestNoHatchIsSoughtWhileDoorsAreIdle(t *testing.T) {
	if _, holes := relayedBy(t, 0); holes != 0 {
		t.Errorf("it made %d holes", holes)
	}
}
