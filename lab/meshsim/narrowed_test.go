package meshsim

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/router"
)

// The device asks with a small packet or a full one, as in a download or an upload, and the host answers with the other.
func TestALineThatNarrowsInUseCarriesBulkDataAgain(t *testing.T) {
	for seed := range uint64(8) {
		w := NewWorld(Options{Seed: seed, Nodes: 16, Gateways: 1, NAT: true, Punch: true})
		device, host := w.Gateways[0], w.Hosts[seed]
		if w.Run(30 * time.Second); seed%4 < 2 {
			device, host = host, device
		}
		sizes := [2]int{100, router.MaxBulkPayload}
		question, answer, answered := make([]byte, sizes[seed%2]), make([]byte, sizes[1-seed%2]), 0
		host.OnDatagram = func(router.Datagram) { _ = host.Send(device, router.SendOptions{Class: pace.Live}, answer) }
		device.OnDatagram = func(router.Datagram) { answered++ }
		call := func(times int) int {
			answered = 0
			for range times {
				device.Router.Connect(w.Now(), host.Key)
				_ = device.Send(host, router.SendOptions{Class: pace.Live, Punch: true}, question)
				w.Run(time.Second)
			}
			return answered
		}
		for _, mtu := range []int{0, 1420, 1280} {
			device.Home.MTU = mtu
			if call(20); call(10) != 10 {
				t.Errorf("seed %d: 20 s after the line narrowed to %d, %d calls of 10 are answered", seed, mtu, answered)
			}
		}
	}
}

// downloads counts how many of ten full packets get from a host to a device.
func downloads(narrow func(host, device *Home)) (arrived int) {
	w := NewWorld(Options{Seed: 1, Nodes: 8, Gateways: 1, NAT: true, Punch: true})
	device, host := w.Gateways[0], w.Hosts[0]
	narrow(host.Home, device.Home)
	device.OnDatagram = func(router.Datagram) { arrived++ }
	w.Run(30 * time.Second)
	host.Router.Connect(w.Now(), device.Key) // a full packet does not wait for a path
	w.Run(3 * time.Second)
	for range 10 {
		_ = host.Send(device, router.SendOptions{Class: pace.Live, Punch: true}, make([]byte, router.MaxBulkPayload))
		w.Run(time.Second)
	}
	return arrived
}

func TestALineThatIsNarrowerInwardsCarriesDownloads(t *testing.T) {
	for _, line := range [][2]int{{1500, 1400}, {1420, 1280}, {1420, 576}, {1280, 1420}} {
		if arrived := downloads(func(_, device *Home) { device.MTU, device.InwardMTU = line[0], line[1] }); arrived != 10 {
			t.Errorf("with %d bytes outwards and %d inwards, %d full packets of 10 arrive", line[0], line[1], arrived)
		}
	}
}

func TestANarrowLinkBetweenTwoHomesCarriesDownloads(t *testing.T) {
	if knownbug.Open(t, "narrow-link", `full packets of 10 arrive`) {
		return
	}
	if arrived := downloads(func(host, device *Home) { host.NarrowTo = map[*Home]int{device: 1400} }); arrived == 0 {
		t.Error("no full packets of 10 arrive")
	}
}
