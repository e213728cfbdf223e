package meshsim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/router"
)

func TestADownloadFromThreeRelayedHostsTakesThreeRelays(t *testing.T) {
	w := settled(t, Options{Seed: 15, Nodes: 80, Gateways: 20, NAT: true, Punch: true})
	symmetric := func(nodes []*Node) []*Node {
		return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return n.Home.NAT != nat.Symmetric })
	}
	live, downloads := router.SendOptions{Class: pace.Live, Punch: true}, 0
	for _, g := range symmetric(w.Gateways) {
		for hosts := range slices.Chunk(symmetric(w.Hosts), 3) {
			if len(hosts) < 3 {
				continue
			}
			download := func(span time.Duration, size int) {
				for end := w.Now() + span; w.Now() < end; w.Run(10 * time.Millisecond) {
					for _, h := range hosts {
						g.Send(h, live, []byte("ack"))
						h.Send(g, live, make([]byte, size))
					}
				}
			}
			download(300*time.Millisecond, 10)
			download(3*time.Second, router.MaxBulkPayload)
			before := map[*Node]uint64{}
			for _, n := range w.Nodes() {
				before[n] = n.Router.Status().RelayedBytes
			}
			download(time.Second, router.MaxBulkPayload)
			for n, was := range before {
				if senders := float64(n.Router.Status().RelayedBytes-was) / 100 / router.MaxBulkPayload; senders > 1.5 {
					t.Errorf("one relay carries %.1f senders to %s", senders, g.Key.Short())
				}
			}
			downloads++
			w.Run(time.Second)
		}
	}
	if downloads < 10 {
		t.Fatalf("only %d downloads", downloads)
	}
}

func TestALoneDownloadKeepsItsRelay(t *testing.T) {
	w := settled(t, Options{Seed: 1, Nodes: 20, Gateways: 20, NAT: true, Punch: true})
	host, device := firstBehind(w.Hosts, nat.Symmetric), firstBehind(w.Gateways, nat.Symmetric)
	w.download(device, host, time.Second)
	relays := map[netip.AddrPort]bool{}
	w.Tap = func(from *Device, to netip.AddrPort, class pace.Class, _ []byte) {
		if from == host.Device && class == pace.Live {
			relays[to] = true
		}
	}
	if w.download(device, host, 10*time.Second); len(relays) != 1 {
		t.Errorf("it went by %v", relays)
	}
}
