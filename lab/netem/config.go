// Package netem emulates a neighbourhood of homes, each with one shaped line
// and one NAT, for unmodified programs.
//
// Every device is an anonymous network namespace holding only a loopback and
// a TUN interface, so the only way out of it is a router of this package, and
// routers deliver only to other devices. The namespaces are kept alive by file
// descriptors and vanish with the process.
//
// The routers carry UDP and TCP. Their logic takes the time as an
// argument and does no I/O; network_linux.go connects it to the kernel.
package netem

import (
	"errors"
	"fmt"
	"net/netip"
	"time"
)

// NAT is how a home's router maps and filters.
type NAT string

// The kinds of NAT. None hairpins, and none preserves ports.
const (
	// None gives each device of the home a public address of its own.
	None NAT = "none"
	// Forwarded opens each device's Port, and is otherwise PortRestricted.
	Forwarded NAT = "forwarded"
	// AddressRestricted keeps one mapping per socket and admits addresses it has sent to.
	AddressRestricted NAT = "address_restricted"
	// PortRestricted keeps one mapping per socket and admits the address and port it has sent to.
	PortRestricted NAT = "port_restricted"
	// Remapping is PortRestricted as a Linux router that does not filter its own input is. It remembers a packet that
	// came unasked, and meanwhile a new flow to that sender gets a port of its own.
	Remapping NAT = "remapping"
	// Symmetric draws a mapping per destination and admits only that destination.
	Symmetric NAT = "symmetric"
	// NoUDP is an office's firewall. It drops all UDP, and is PortRestricted for TCP.
	NoUDP NAT = "no_udp"
)

// Home is one line, its NAT and the devices behind it.
type Home struct {
	NAT        NAT
	NATTimeout time.Duration
	UpMbit     float64       // IP headers included
	DownMbit   float64       // IP headers included
	AccessRTT  time.Duration // a round trip between two homes is the sum of their values
	Jitter     time.Duration // most extra delay of a packet that leaves this home
	Loss       float64       // share of packets lost, in each direction
	Buffer     time.Duration // depth of each direction's queue
	MTU        int           // the largest packet that the line carries
	// IPv6 gives each device a public IPv6 address too, behind a stateful firewall that forgets a flow
	// after NATTimeout.
	IPv6 bool
	// PortMapping has the router open ports on request, by NAT-PMP.
	PortMapping bool
	// Ports has one entry per device: the port that a Forwarded home opens to
	// it, the same inside and outside.
	Ports []uint16
	// Machine says where the home is emulated; see Config.Machine.
	Machine int
}

// Config describes the whole neighbourhood.
type Config struct {
	Homes []Home
	Seed  uint64
	// Routers is the number of router threads; zero chooses by the number of devices.
	Routers int
	// Machine is this process's number. Only homes with the same number get
	// devices here, and packets for the rest are passed to Export.
	Machine int
	// Export receives whole frames for another machine's Import, and the time left until they are due.
	// It is called on router threads, so it must not block, and it must copy the frames.
	Export func(machine int, frames []byte, due time.Duration)
}

// ID names a device by its home's index and its index in that home.
type ID struct{ Home, Device int }

// Public addresses come from 198.18.0.0/15, which is reserved for benchmarks.
// Each home owns one aligned block of it, so that any machine can tell a
// packet's home from its address alone.
const (
	publicBase = 198<<24 | 18<<16
	homeBlock  = 16
	// MaxHomes is how many homes the public range holds.
	MaxHomes = (1 << 17) / homeBlock
	// MaxPublic is how many devices a home without NAT can hold.
	MaxPublic = homeBlock - 2
	// MaxDevices is how many devices a home behind NAT can hold.
	MaxDevices = 240

	// Every home uses the same private range, as real ones do: a private
	// address learnt from another home leads to the wrong laptop.
	lanBase      = 192<<24 | 168<<16 | 1<<8
	lanRouter    = lanBase + 1
	lanFirst     = lanBase + 10
	lanBroadcast = lanBase + 255
)

func publicIP(home, slot int) uint32 {
	return publicBase + uint32(home*homeBlock+1+slot%MaxPublic)
}

// homeOf returns the home that owns a public address, or -1.
func (c *Config) homeOf(ip uint32) int {
	if home := (ip - publicBase) / homeBlock; home < uint32(len(c.Homes)) {
		return int(home)
	}
	return -1
}

// destination returns the home that a packet is addressed to, or -1.
func (c *Config) destination(p packet) int {
	if p.is6() {
		return c.device6(p.dst().ip).Home
	}
	return c.homeOf(p.dst().ip)
}

// ownIP is a device's address in the family of a packet.
func (c *Config) ownIP(id ID, p packet) uint32 {
	if p.is6() {
		return aliasOf(id)
	}
	return c.localIP(id)
}

func (c *Config) localIP(id ID) uint32 {
	if c.Homes[id.Home].NAT == None {
		return publicIP(id.Home, id.Device)
	}
	return lanFirst + uint32(id.Device)
}

// LocalAddr is the address on a device's own interface.
func (c *Config) LocalAddr(id ID) netip.Addr { return toAddr(c.localIP(id)) }

// PublicAddr is a device's public address before any NAT reset, with its
// entry of Ports. Only Forwarded and None homes admit strangers there.
func (c *Config) PublicAddr(id ID) netip.AddrPort {
	h := c.Homes[id.Home]
	ip := publicIP(id.Home, 0)
	if h.NAT == None {
		ip = publicIP(id.Home, id.Device)
	}
	return netip.AddrPortFrom(toAddr(ip), h.Ports[id.Device])
}

func toAddr(ip uint32) netip.Addr {
	return netip.AddrFrom4([4]byte{byte(ip >> 24), byte(ip >> 16), byte(ip >> 8), byte(ip)})
}

func (c *Config) validate() error {
	if len(c.Homes) > MaxHomes {
		return fmt.Errorf("%d homes: at most %d fit", len(c.Homes), MaxHomes)
	}
	for i, h := range c.Homes {
		if err := h.validate(); err != nil {
			return fmt.Errorf("home %d: %w", i, err)
		}
		if h.Machine != c.Machine && c.Export == nil {
			return fmt.Errorf("home %d is on another machine, but there is no Export", i)
		}
	}
	return nil
}

func (h Home) validate() error {
	most := MaxDevices
	switch h.NAT {
	case None:
		most = MaxPublic
		if h.IPv6 || h.PortMapping {
			return errors.New("IPv6 and port mapping need a home with a router")
		}
	case Forwarded, AddressRestricted, PortRestricted, Remapping, Symmetric, NoUDP:
		if h.NATTimeout <= 0 {
			return errors.New("a NAT needs a timeout")
		}
	default:
		return fmt.Errorf("unknown NAT %q", h.NAT)
	}
	if len(h.Ports) > most {
		return fmt.Errorf("%d devices: at most %d fit", len(h.Ports), most)
	}
	if h.MTU < 576 || h.MTU > maxPacket {
		return fmt.Errorf("MTU %d is not between 576 and %d", h.MTU, maxPacket)
	}
	if h.IPv6 && h.MTU < minMTU6 {
		return fmt.Errorf("MTU %d is below the %d that IPv6 needs", h.MTU, minMTU6)
	}
	if h.UpMbit <= 0 || h.DownMbit <= 0 {
		return errors.New("line rates must be positive")
	}
	return nil
}
