package netem

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Namespace is an anonymous network namespace with its loopback up.
type Namespace struct{ fd int }

// NewNamespace makes a namespace, which lasts until Close or the process's end.
func NewNamespace() (*Namespace, error) {
	ns := &Namespace{fd: -1}
	err := away(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, func() (err error) {
		if ns.fd, err = unix.Open(ownNamespace, unix.O_RDONLY|unix.O_CLOEXEC, 0); err != nil {
			return err
		}
		return netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}})
	})
	if err != nil {
		ns.Close()
		return nil, fmt.Errorf("making a network namespace, which needs root: %w", err)
	}
	return ns, nil
}

const ownNamespace = "/proc/thread-self/ns/net"

// away runs f on this thread between enter and a return to the thread's own namespace.
func away(enter, f func() error) error {
	runtime.LockOSThread()
	own, err := unix.Open(ownNamespace, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		runtime.UnlockOSThread()
		return err
	}
	defer func() { _ = unix.Close(own) }()
	if err = enter(); err == nil {
		err = f()
	}
	if err := unix.Setns(own, unix.CLONE_NEWNET); err != nil {
		// The thread stays locked, so that nothing else runs in the wrong namespace.
		return fmt.Errorf("leaving a namespace: %w", err)
	}
	runtime.UnlockOSThread()
	return err
}

// Do runs f inside the namespace. Sockets that f opens and processes that it
// starts stay there; goroutines that it starts are outside.
func (ns *Namespace) Do(f func() error) error {
	return away(func() error { return unix.Setns(ns.fd, unix.CLONE_NEWNET) }, f)
}

// DialContext connects from inside the namespace to a literal address and port.
func (ns *Namespace) DialContext(ctx context.Context, network, address string) (conn net.Conn, err error) {
	// A name would be resolved and dialled on other goroutines, outside.
	if _, err := netip.ParseAddrPort(address); err != nil {
		return nil, err
	}
	err = ns.Do(func() error {
		conn, err = (&net.Dialer{KeepAlive: -1}).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}

// ListenUDP opens a socket inside the namespace, on all its addresses.
func (ns *Namespace) ListenUDP(port uint16) (conn *net.UDPConn, err error) {
	err = ns.Do(func() error {
		conn, err = net.ListenUDP("udp4", &net.UDPAddr{Port: int(port)})
		return err
	})
	return conn, err
}

// Path names the namespace to other programs, as in nsenter --net=PATH.
func (ns *Namespace) Path() string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), ns.fd) }

// Close lets the namespace go once its last socket and process have.
func (ns *Namespace) Close() { _ = unix.Close(ns.fd) }

const (
	tunName = "eth0"
	// tunQueue holds what a device sends between two polls of its router, with room for a late one.
	tunQueue = 2048
)

// settings are what a device learns from its router.
type settings struct {
	addr          netip.Prefix
	addr6, router netip.Addr // both optional
	mtu           int
}

// addTUN gives the namespace its only route, and returns the other end.
func (ns *Namespace) addTUN(s settings) (fd int, err error) {
	fd = -1
	err = ns.Do(func() error {
		if fd, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0); err != nil {
			return err
		}
		req, err := unix.NewIfreq(tunName)
		if err != nil {
			return err
		}
		req.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
		if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, req); err != nil {
			return err
		}
		offloads := unix.TUN_F_CSUM | unix.TUN_F_TSO4 | unix.TUN_F_USO4 | unix.TUN_F_USO6
		if err := unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, offloads); err != nil {
			return fmt.Errorf("UDP segmentation offload, which needs Linux 6.2: %w", err)
		}
		return configureTUN(s)
	})
	if err != nil {
		_ = unix.Close(fd)
		return -1, fmt.Errorf("making a TUN: %w", err)
	}
	return fd, nil
}

func configureTUN(s settings) error {
	quiet := "disable_ipv6"
	if s.addr6.IsValid() {
		quiet = "addr_gen_mode" // no link-local address, and so no search for routers
	}
	if err := os.WriteFile("/proc/sys/net/ipv6/conf/"+tunName+"/"+quiet, []byte("1"), 0); err != nil && !os.IsNotExist(err) {
		return err
	}
	// The connections of a killed process would otherwise hold their buffers, and the namespace, for minutes.
	if err := os.WriteFile("/proc/sys/net/ipv4/tcp_orphan_retries", []byte("1"), 0); err != nil {
		return err
	}
	link, err := netlink.LinkByName(tunName)
	if err != nil {
		return err
	}
	index := link.Attrs().Index
	local := &net.IPNet{IP: s.addr.Addr().AsSlice(), Mask: net.CIDRMask(s.addr.Bits(), 32)}
	anywhere := &netlink.Route{LinkIndex: index, Dst: &net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 32)}, Scope: netlink.SCOPE_LINK}
	if s.router.IsValid() {
		anywhere.Gw, anywhere.Scope = s.router.AsSlice(), netlink.SCOPE_UNIVERSE
	}
	noQueue := &netlink.GenericQdisc{QdiscType: "noqueue", QdiscAttrs: netlink.QdiscAttrs{LinkIndex: index, Parent: netlink.HANDLE_ROOT}}
	for _, step := range []func() error{
		func() error { return netlink.LinkSetMTU(link, s.mtu) },
		func() error { return netlink.LinkSetTxQLen(link, tunQueue) },
		func() error { return netlink.QdiscReplace(noQueue) },
		func() error { return netlink.AddrAdd(link, &netlink.Addr{IPNet: local}) },
		func() error { return netlink.LinkSetUp(link) },
		func() error { return netlink.RouteAdd(anywhere) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	if !s.addr6.IsValid() {
		return nil
	}
	local6 := &net.IPNet{IP: s.addr6.AsSlice(), Mask: net.CIDRMask(64, 128)}
	if err := netlink.AddrAdd(link, &netlink.Addr{IPNet: local6, Flags: unix.IFA_F_NODAD}); err != nil {
		return err
	}
	return netlink.RouteAdd(&netlink.Route{LinkIndex: index, Dst: &net.IPNet{IP: net.IPv6zero, Mask: net.CIDRMask(0, 128)}})
}
