package netem

import (
	"maps"
	"net/netip"
	"time"
)

// A device's IPv6 address is 2001:db8:0:HOME::DEVICE+1, in the range reserved for documentation. Routers
// know it by an alias that is as short as an IPv4 address, in a range that no home has.
const (
	prefix6   = 0x2001_0db8_0000
	aliasBase = 240 << 24
	// minMTU6 is the narrowest line on which Linux speaks IPv6.
	minMTU6 = 1280
)

func aliasOf(id ID) uint32 { return aliasBase | uint32(id.Home<<8|id.Device) }

// alias returns zero for an address that is no device's.
func alias(addr []byte) uint32 {
	network, device := be.Uint64(addr), be.Uint64(addr[8:])-1
	if network>>16 != prefix6 || device >= MaxDevices {
		return 0
	}
	return aliasOf(ID{int(uint16(network)), int(device)})
}

// Addr6 is the address of a device in a home that has IPv6.
func Addr6(id ID) netip.Addr {
	var addr [16]byte
	be.PutUint64(addr[:], prefix6<<16|uint64(id.Home))
	be.PutUint64(addr[8:], uint64(id.Device+1))
	return netip.AddrFrom16(addr)
}

// device6 finds the device that has an alias. Its Home is -1 if there is none.
func (c *Config) device6(ip uint32) ID {
	home, device := (ip-aliasBase)>>8, int(byte(ip))
	if home >= uint32(len(c.Homes)) || !c.Homes[home].IPv6 || device >= len(c.Homes[home].Ports) {
		return ID{Home: -1}
	}
	return ID{int(home), device}
}

// firewall lets in only the IPv6 packets that answer one that left, from the very address and port that it went to.
// It holds when each flow last had traffic, either way.
type firewall map[flow]time.Duration

type flow struct {
	proto         byte
	local, remote endpoint
}

func (f firewall) outbound(now time.Duration, p packet) { f[flow{p.proto(), p.src(), p.dst()}] = now }

func (f firewall) inbound(now, timeout time.Duration, p packet) bool {
	key := flow{p.proto(), p.dst(), p.src()}
	if used, ok := f[key]; !ok || now-used > timeout {
		return false
	}
	f[key] = now
	return true
}

func (f firewall) sweep(now, timeout time.Duration) {
	maps.DeleteFunc(f, func(_ flow, used time.Duration) bool { return now-used > timeout })
}
