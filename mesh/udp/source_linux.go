package udp

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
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
		usable = besideDefaultRoute(local)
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

// besideDefaultRoute reports whether an address is on the network that the default route leaves by, if there is one.
// Another network, such as a VPN, would drop packets from it. Connecting a UDP socket sends nothing.
func besideDefaultRoute(local netip.Addr) bool {
	far := "192.0.2.255:9"
	if local.Is6() {
		far = "[2001:db8:ffff::]:9"
	}
	conn, err := net.Dial("udp", far)
	if err != nil {
		return true
	}
	defer conn.Close()
	chosen := conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
	if chosen == local {
		return true
	}
	addrs, _ := net.InterfaceAddrs() // without them, the kernel chooses
	return slices.ContainsFunc(addrs, func(a net.Addr) bool {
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

// parseSource reads a control message, if it says at which address a packet arrived.
func parseSource(header unix.Cmsghdr, data []byte) (local netip.Addr, ok bool) {
	switch {
	case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO && len(data) >= unix.SizeofInet4Pktinfo:
		return netip.AddrFrom4((*unix.Inet4Pktinfo)(unsafe.Pointer(&data[0])).Spec_dst), true //nolint:gosec // the kernel's layout
	case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO && len(data) >= unix.SizeofInet6Pktinfo:
		local = netip.AddrFrom16((*unix.Inet6Pktinfo)(unsafe.Pointer(&data[0])).Addr) //nolint:gosec // the kernel's layout
		return local, !local.Is4In6()
	}
	return local, false
}

// setSource adds the control message that makes a packet leave from an address, unless that is zero.
func (m *message) setSource(local netip.Addr) {
	switch {
	case local.Is4():
		*(*unix.Inet4Pktinfo)(m.addControl(unix.IPPROTO_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo)) = unix.Inet4Pktinfo{Spec_dst: local.As4()}
	case local.Is6():
		*(*unix.Inet6Pktinfo)(m.addControl(unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.SizeofInet6Pktinfo)) = unix.Inet6Pktinfo{Addr: local.As16()}
	}
}
