package udp

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel's limits on one segmented send.
const (
	maxSegments = 64
	maxTrain    = 65000
)

const (
	sizeofTimeval = int(unsafe.Sizeof(unix.Timeval{}))
	// The kernel stamps packets by the wall clock. A wait beyond longestWait is taken for a step of that.
	longestWait = 2 * time.Second
)

type batching struct {
	segment atomic.Bool // the kernel and the interface can split a train (UDP_SEGMENT)
}

// train is the scratch space of one segmented send.
type train struct {
	control struct {
		unix.Cmsghdr
		size uint16
	}
	data [maxTrain]byte
}

var trains = sync.Pool{New: func() any { return new(train) }}

func (c *Conn) enableBatching() {
	raw, err := c.conn.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_GRO, 1)
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1)
		_, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_SEGMENT)
		c.segment.Store(err == nil)
	})
}

func (c *Conn) read(handle Handler) error {
	buf, control := make([]byte, 1<<16), make([]byte, unix.CmsgSpace(4)+unix.CmsgSpace(sizeofTimeval))
	for {
		n, controlLen, _, from, err := c.conn.ReadMsgUDPAddrPort(buf, control)
		if err != nil {
			return err
		}
		size, arrived := parseControl(control[:controlLen], n)
		for rest := buf[:n]; len(rest) > 0; {
			end := min(size, len(rest))
			handle(unmap(from), rest[:end:end], arrived)
			rest = rest[end:]
		}
	}
}

// parseControl returns the size of each packet in a read of n bytes, and when they arrived.
func parseControl(control []byte, n int) (size int, arrived time.Time) {
	size, arrived = n, time.Now()
	for len(control) >= unix.CmsgLen(0) {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		switch control = rest; {
		case err != nil:
		case header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_GRO && len(data) >= 4:
			size = max(1, int(binary.NativeEndian.Uint32(data)))
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMP && len(data) >= sizeofTimeval:
			stamp := (*unix.Timeval)(unsafe.Pointer(&data[0])) //nolint:gosec // the kernel's layout
			if waited := time.Duration(arrived.UnixNano() - stamp.Nano()); waited > 0 && waited < longestWait {
				arrived = arrived.Add(-waited)
			}
		}
	}
	return size, arrived
}

func (c *Conn) write(to netip.AddrPort, packets [][]byte) error {
	for len(packets) > 0 {
		n := trainLength(packets)
		if n == 1 || !c.segment.Load() || c.writeTrain(to, packets[:n]) != nil {
			if err := c.writeEach(to, packets[:n]); err != nil {
				return err
			}
		}
		packets = packets[n:]
	}
	return nil
}

// trainLength counts the leading packets that can leave as one train: equal in length, but for a
// shorter last one.
func trainLength(packets [][]byte) int {
	size, n := len(packets[0]), 1
	for n < min(len(packets), maxSegments) && (n+1)*size <= maxTrain &&
		len(packets[n-1]) == size && len(packets[n]) <= size && len(packets[n]) > 0 {
		n++
	}
	return n
}

// writeTrain fails on a path whose MTU is below the packets' size, where single packets are fragmented
// instead, and for good on an interface without checksum offload.
func (c *Conn) writeTrain(to netip.AddrPort, packets [][]byte) error {
	t := trains.Get().(*train)
	defer trains.Put(t)
	data := t.data[:0]
	for _, p := range packets {
		data = append(data, p...)
	}
	t.control.Level, t.control.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
	t.control.SetLen(unix.CmsgLen(2))
	t.control.size = uint16(len(packets[0]))                                               //nolint:gosec // at most maxTrain
	control := unsafe.Slice((*byte)(unsafe.Pointer(&t.control)), unsafe.Sizeof(t.control)) //nolint:gosec // the kernel's layout
	_, _, err := c.conn.WriteMsgUDPAddrPort(data, control, to)
	if errors.Is(err, unix.EIO) {
		c.segment.Store(false)
	}
	return err
}
