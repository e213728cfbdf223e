package udp

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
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

// yieldEvery is how many trains are read before other goroutines get a turn. The runtime's monitor, which
// would preempt a reader whose socket never empties, may be asleep.
const yieldEvery = 64

type batching struct {
	raw     syscall.RawConn
	segment atomic.Bool // the kernel and the interface can split a train (UDP_SEGMENT)
	sources sources
}

// train is the scratch space of one send.
type train struct {
	message
	packets []byte
}

var trains = sync.Pool{New: func() any {
	t := new(train)
	t.init(unix.SYS_SENDMSG)
	return t
}}

func (c *Conn) enableBatching() {
	c.raw, _ = c.conn.SyscallConn() // it fails only for a nil socket
	_ = c.raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_GRO, 1)
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1)
		if c.LocalAddr().Addr().IsUnspecified() {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
		}
		_, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_SEGMENT)
		c.segment.Store(err == nil)
	})
}

func (c *Conn) read(handle Handler) error {
	buf, m := make([]byte, 1<<16), new(message)
	m.init(unix.SYS_RECVMSG)
	for n := 1; ; n++ {
		from, rest, control, err := m.receive(c.raw, buf)
		if err != nil {
			return err
		}
		size, arrived, local := parseControl(control, len(rest))
		c.sources.note(from, local, arrived)
		for len(rest) > 0 {
			end := min(size, len(rest))
			handle(from, rest[:end:end], arrived)
			rest = rest[end:]
		}
		if n%yieldEvery == 0 {
			runtime.Gosched()
		}
	}
}

// parseControl returns the size of each packet in a read of n bytes, and when and where they arrived.
func parseControl(control []byte, n int) (size int, arrived time.Time, local netip.Addr) {
	size, arrived = n, time.Now()
	for len(control) >= unix.CmsgLen(0) {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		switch control = rest; {
		case err != nil:
		case header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_GRO && len(data) >= 4:
			size = max(1, int(binary.NativeEndian.Uint32(data)))
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMP && len(data) >= sizeofTimeval:
			stamp := (*unix.Timeval)(unsafe.Pointer(&data[0])) // the kernel's layout
			if waited := time.Duration(arrived.UnixNano() - stamp.Nano()); waited > 0 && waited < longestWait {
				arrived = arrived.Add(-waited)
			}
		default:
			if s, ok := parseSource(header, data); ok {
				local = s
			}
		}
	}
	return size, arrived, local
}

func (c *Conn) write(to netip.AddrPort, packets [][]byte) error {
	if !to.IsValid() || to.Addr().Zone() != "" {
		return c.writeEach(to, packets)
	}
	t, from := trains.Get().(*train), c.sources.of(to)
	defer trains.Put(t)
	for len(packets) > 0 {
		n := trainLength(packets)
		if n == 1 || !c.segment.Load() || c.writeTrain(t, to, from, packets[:n]) != nil {
			for _, p := range packets[:n] {
				if err := t.send(c.raw, to, from, p, len(p)); err != nil {
					return err
				}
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
func (c *Conn) writeTrain(t *train, to netip.AddrPort, from netip.Addr, packets [][]byte) error {
	t.packets = t.packets[:0]
	for _, p := range packets {
		t.packets = append(t.packets, p...)
	}
	err := t.send(c.raw, to, from, t.packets, len(packets[0]))
	if errors.Is(err, unix.EIO) {
		c.segment.Store(false)
	}
	return err
}
