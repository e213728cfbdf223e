package udp

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

// This is for a real laptop with both a cable and Wi-Fi. It sends only to the laptop's own addresses.
func TestALaptopWithTwoAddressesAnswersFromTheSecond(t *testing.T) {
	var first, second netip.Addr
	addrs, _ := net.InterfaceAddrs() // without them it is skipped
	for _, a := range addrs {
		if network, err := netip.ParsePrefix(a.String()); err == nil && network.Addr().Is4() && network.Addr().IsPrivate() {
			if own, beside := besideDefaultRoute(network.Addr()); own {
				first = network.Addr()
			} else if beside {
				second = network.Addr()
			}
		}
	}
	if !first.IsValid() || !second.IsValid() {
		t.Skip("needs two addresses on the network of the default route")
	}
	laptop, peer, answers := listen(t, ":0"), listen(t, netip.AddrPortFrom(first, 0).String()), make(chan netip.AddrPort, 1)
	go laptop.Read(func(from netip.AddrPort, _ []byte, _ time.Time) { _ = laptop.Write(from, []byte{1}) })
	go peer.Read(func(from netip.AddrPort, _ []byte, _ time.Time) { answers <- from })
	asked := netip.AddrPortFrom(second, laptop.LocalAddr().Port())
	if err := peer.Write(asked, []byte{1}); err != nil {
		t.Fatal(err)
	}
	select {
	case from := <-answers:
		if from != asked {
			t.Errorf("asked at %v, it answers from %v", asked, from)
		}
	case <-time.After(time.Minute):
		t.Error("no answer from", asked)
	}
}
