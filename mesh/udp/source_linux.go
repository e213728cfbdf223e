package udp

import (
	"net/netip"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// sourceLife outlasts the pauses of a standing link. It is also how long an interface that has died is still used.
	sourceLife = 30 * time.Second
	maxSources = 8192
)

// source is the address and interface of this machine at which a packet arrived.
type source struct {
	addr  netip.Addr
	index uint32
}

// sources has answers leave from where the peer's last packet arrived. The kernel would choose by the default route,
// and with a cable beside Wi-Fi that need not be the address to which the router forwards, or that a firewall expects.
type sources struct {
	mu     sync.Mutex
	byPeer map[netip.AddrPort]arrival
}

type arrival struct {
	source
	at time.Time
}

func (s *sources) note(peer netip.AddrPort, local source, now time.Time) {
	if !local.addr.IsGlobalUnicast() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byPeer == nil || len(s.byPeer) >= maxSources { // each peer's next packet brings its entry back
		s.byPeer = map[netip.AddrPort]arrival{}
	}
	s.byPeer[peer] = arrival{local, now}
}

// of is zero if the kernel is to choose.
func (s *sources) of(peer netip.AddrPort) source {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a, ok := s.byPeer[peer]; ok && time.Since(a.at) < sourceLife {
		return a.source
	}
	return source{}
}

// parseSource reads a control message, if it says where a packet arrived.
func parseSource(header unix.Cmsghdr, data []byte) (s source, ok bool) {
	switch {
	case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO && len(data) >= unix.SizeofInet4Pktinfo:
		info := (*unix.Inet4Pktinfo)(unsafe.Pointer(&data[0]))                    //nolint:gosec // the kernel's layout
		return source{netip.AddrFrom4(info.Spec_dst), uint32(info.Ifindex)}, true //nolint:gosec // an index
	case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO && len(data) >= unix.SizeofInet6Pktinfo:
		info := (*unix.Inet6Pktinfo)(unsafe.Pointer(&data[0])) //nolint:gosec // the kernel's layout
		addr := netip.AddrFrom16(info.Addr)
		return source{addr, info.Ifindex}, !addr.Is4In6()
	}
	return s, false
}

// setSource adds the control message that makes a packet leave from s.
func (m *message) setSource(s source) {
	switch {
	case s.addr.Is4():
		data := m.addControl(unix.IPPROTO_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo)
		*(*unix.Inet4Pktinfo)(data) = unix.Inet4Pktinfo{Ifindex: int32(s.index), Spec_dst: s.addr.As4()} //nolint:gosec // an index
	case s.addr.Is6():
		data := m.addControl(unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.SizeofInet6Pktinfo)
		*(*unix.Inet6Pktinfo)(data) = unix.Inet6Pktinfo{Ifindex: s.index, Addr: s.addr.As16()}
	}
}
