package udp

import (
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// parseSource reads a control message, if it says at which address a packet arrived.
func parseSource(header unix.Cmsghdr, data []byte) (local netip.Addr, ok bool) {
	switch {
	case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO && len(data) >= unix.SizeofInet4Pktinfo:
		return netip.AddrFrom4((*unix.Inet4Pktinfo)(unsafe.Pointer(&data[0])).Spec_dst), true // the kernel's layout
	case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO && len(data) >= unix.SizeofInet6Pktinfo:
		local = netip.AddrFrom16((*unix.Inet6Pktinfo)(unsafe.Pointer(&data[0])).Addr) // the kernel's layout
		return local, !local.Is4In6()
	}
	return local, false
}

// setSource adds the control message that makes a packet leave from an address, unless that is zero.
func (m *message) setSource(local netip.Addr) {
	switch {
	case local.Is4():
		*(*unix.Inet4Pktinfo)(m.addControl(unix.IPPROTO_IP, unix.IP_PKTINFO,
			unix.SizeofInet4Pktinfo)) = unix.Inet4Pktinfo{Spec_dst: local.As4()}
	case local.Is6():
		*(*unix.Inet6Pktinfo)(m.addControl(unix.IPPROTO_IPV6, unix.IPV6_PKTINFO,
			unix.SizeofInet6Pktinfo)) = unix.Inet6Pktinfo{Addr: local.As16()}
	}
}
