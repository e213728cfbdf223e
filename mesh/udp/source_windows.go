package udp

import (
	"net"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/windows"
)

// packetInfo is the control message that says at which IPv4 address a packet arrived, or is to leave.
type packetInfo struct {
	header windows.WSACMSGHDR
	info   windows.IN_PKTINFO
}

const packetInfoSize = unsafe.Sizeof(packetInfo{})

func (p *packetInfo) bytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(p)), packetInfoSize) // the system's layout
}

func askForSources(conn *net.UDPConn) (ok bool) {
	raw, _ := conn.SyscallConn() // it fails only for a nil socket
	_ = raw.Control(func(fd uintptr) {
		ok = windows.SetsockoptInt(windows.Handle(fd), windows.IPPROTO_IP, windows.IP_PKTINFO, 1) == nil
	})
	return ok
}

// parseSource is zero unless the control message, of which no other kind was asked for, says at which address a packet
// arrived.
func parseSource(control []byte) netip.Addr {
	var p packetInfo
	if copy(p.bytes(), control) < int(packetInfoSize) || p.header.Level != windows.IPPROTO_IP ||
		p.header.Type != windows.IP_PKTINFO {
		return netip.Addr{}
	}
	return netip.AddrFrom4(p.info.Addr)
}

// sourceMessage makes a packet leave from an IPv4 address.
func sourceMessage(local netip.Addr) []byte {
	header := windows.WSACMSGHDR{Len: packetInfoSize, Level: windows.IPPROTO_IP, Type: windows.IP_PKTINFO}
	return (&packetInfo{header, windows.IN_PKTINFO{Addr: local.As4()}}).bytes()
}
