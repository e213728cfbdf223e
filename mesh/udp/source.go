package udp

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// sourceLife outlasts the pauses of a standing link.
	sourceLife = 30 * time.Second
	maxSources = 8192
	// routeLife is how long the default route is taken to stay as it is.
	routeLife = 5 * time.Second
)

// sources has answers leave from where the peer's last packet arrived. The kernel would choose by the default route,
// and with a cable beside Wi-Fi that need not be the address to which the router forwards, or that a firewall expects.
// Only the address is set: the interface at which a packet arrived may have no route back.
type sources struct {
	// sparing leaves the default route's own address to the system, so that a device with one address never sets any.
	sparing bool

	mu     sync.Mutex
	byPeer map[netip.AddrPort]arrival

	// The reader's own.
	usable  map[netip.Addr]bool
	checked time.Time
}

type arrival struct {
	local netip.Addr
	at    time.Time
}

func (s *sources) note(peer netip.AddrPort, local netip.Addr, now time.Time) {
	if !local.IsGlobalUnicast() {
		return
	}
	if s.usable == nil || now.Sub(s.checked) > routeLife {
		s.usable, s.checked = map[netip.Addr]bool{}, now
	}
	usable, known := s.usable[local]
	if !known {
		own, beside := besideDefaultRoute(local)
		usable = beside && (!own || !s.sparing)
		s.usable[local] = usable
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !usable {
		delete(s.byPeer, peer)
		return
	}
	if s.byPeer == nil || len(s.byPeer) >= maxSources { // each peer's next packet brings its entry back
		s.byPeer = map[netip.AddrPort]arrival{}
	}
	s.byPeer[peer] = arrival{local, now}
}

// besideDefaultRoute reports whether an address is on the network that the default route leaves by, if there is one,
// and whether it is that route's own. Another network, such as a VPN, would drop packets from it.
// Connecting a UDP socket sends nothing.
func besideDefaultRoute(local netip.Addr) (own, beside bool) {
	far := "192.0.2.255:9"
	if local.Is6() {
		far = "[2001:db8:ffff::]:9"
	}
	conn, err := net.Dial("udp", far)
	if err != nil {
		return true, true
	}
	defer conn.Close()
	chosen := conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
	if chosen == local {
		return true, true
	}
	addrs, _ := net.InterfaceAddrs() // without them, the kernel chooses
	return false, slices.ContainsFunc(addrs, func(a net.Addr) bool {
		network, err := netip.ParsePrefix(a.String())
		return err == nil && network.Contains(local) && network.Contains(chosen)
	})
}

// of is zero if the kernel is to choose.
func (s *sources) of(peer netip.AddrPort) netip.Addr {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a, ok := s.byPeer[peer]; ok && time.Since(a.at) < sourceLife {
		return a.local
	}
	return netip.Addr{}
}
