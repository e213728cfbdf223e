package udp

import (
	"encoding/binary"
	"net/netip"
	"os"
	"strconv"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// message is one recvmsg or sendmsg that the Go scheduler is not told of.
//
// An ordinary system call wakes the runtime's monitor thread in case it blocks, and the monitor then
// polls until the process is idle. At rest that is two thirds of a node's wake-ups. These calls cannot
// block: the socket is non-blocking, and waiting is left to the poller.
type message struct {
	header  unix.Msghdr
	data    unix.Iovec
	peer    unix.RawSockaddrInet6 // or the shorter RawSockaddrInet4
	control struct {
		unix.Cmsghdr
		data [160]byte // with room for further messages
	}

	trap  uintptr
	n     uintptr
	errno syscall.Errno
	try   func(fd uintptr) (done bool) // made once, so that a call allocates nothing
}

func (m *message) init(trap uintptr) {
	m.trap, m.try = trap, m.call
	m.header.Name = (*byte)(unsafe.Pointer(&m.peer))       // the kernel's layout
	m.header.Control = (*byte)(unsafe.Pointer(&m.control)) // the kernel's layout
	m.header.Iov = &m.data
	m.header.SetIovlen(1)
}

func (m *message) call(fd uintptr) bool {
	m.n, _, m.errno = unix.RawSyscall(m.trap, fd, uintptr(unsafe.Pointer(&m.header)), 0) // the kernel's layout
	return m.errno != unix.EAGAIN
}

// receive waits for a train, and returns it with its control messages.
func (m *message) receive(socket syscall.RawConn, buf []byte) (from netip.AddrPort, train, control []byte, err error) {
	m.setData(buf)
	m.header.Namelen = unix.SizeofSockaddrInet6
	m.header.SetControllen(int(unsafe.Sizeof(m.control)))
	if err := socket.Read(m.try); err != nil {
		return from, nil, nil, err
	} else if m.errno != 0 {
		return from, nil, nil, os.NewSyscallError("recvmsg", m.errno)
	}
	control = unsafe.Slice(m.header.Control, m.header.Controllen) // the kernel's layout
	return m.from(), buf[:m.n], control, nil
}

// send sends data, in packets of the given size if that is less. The address must have no zone.
func (m *message) send(socket syscall.RawConn, to netip.AddrPort, from netip.Addr, data []byte, size int) error {
	m.setData(data)
	m.setPeer(to)
	m.header.SetControllen(0)
	if size < len(data) {
		*(*uint16)(m.addControl(unix.IPPROTO_UDP, unix.UDP_SEGMENT, 2)) = uint16(size) // at most maxTrain
	}
	m.setSource(from)
	err := socket.Write(m.try)
	if err == nil && m.errno != 0 && m.errno != unix.EMSGSIZE && from.IsValid() { // the address may be gone
		return m.send(socket, to, netip.Addr{}, data, size)
	}
	m.setData(nil)
	if err == nil && m.errno != 0 {
		err = os.NewSyscallError("sendmsg", m.errno)
	}
	return err
}

// addControl appends a control message, and returns the place for its data.
func (m *message) addControl(level, kind int32, size int) unsafe.Pointer {
	used := int(m.header.Controllen)
	header := (*unix.Cmsghdr)(unsafe.Add(unsafe.Pointer(&m.control), used)) // the kernel's layout
	header.Level, header.Type = level, kind
	header.SetLen(unix.CmsgLen(size))
	m.header.SetControllen(used + unix.CmsgSpace(size))
	return unsafe.Add(unsafe.Pointer(header), unix.CmsgLen(0)) // the kernel's layout
}

func (m *message) setData(data []byte) {
	m.data.Base = unsafe.SliceData(data) // the kernel's layout
	m.data.SetLen(len(data))
}

func (m *message) peer4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(&m.peer)) // the kernel's layout
}

// port is in the same place in both families, in network order.
func (m *message) port() []byte {
	return (*[2]byte)(unsafe.Pointer(&m.peer.Port))[:] // the kernel's layout
}

// setPeer relies on Linux taking an IPv4 address on a socket that serves both families.
func (m *message) setPeer(to netip.AddrPort) {
	if addr := to.Addr().Unmap(); addr.Is4() {
		m.peer, m.header.Namelen = unix.RawSockaddrInet6{Family: unix.AF_INET}, unix.SizeofSockaddrInet4
		m.peer4().Addr = addr.As4()
	} else {
		m.peer, m.header.Namelen = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: addr.As16()}, unix.SizeofSockaddrInet6
	}
	binary.BigEndian.PutUint16(m.port(), to.Port())
}

func (m *message) from() netip.AddrPort {
	addr := netip.AddrFrom16(m.peer.Addr).Unmap()
	if m.peer.Family == unix.AF_INET {
		addr = netip.AddrFrom4(m.peer4().Addr)
	} else if m.peer.Scope_id != 0 {
		addr = addr.WithZone(strconv.FormatUint(uint64(m.peer.Scope_id), 10))
	}
	return netip.AddrPortFrom(addr, binary.BigEndian.Uint16(m.port()))
}
