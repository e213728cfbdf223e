package meshsim

import (
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/nat"
)

const firstMappedPort = 16384

// natTable is a home's mappings. None keeps its port, and only packets going out keep one alive,
// which is the harsher of the two behaviours that routers have.
type natTable struct {
	inside  map[mappingKey]*mapping
	outside map[uint16]*mapping
	unasked map[unasked]time.Duration // when each last came, if the NAT remaps
}

// unaskedLife is how long Linux remembers a packet that nothing has answered.
const unaskedLife = 30 * time.Second

type unasked struct {
	from netip.AddrPort
	port uint16
}

type mappingKey struct {
	socket socket
	remote netip.AddrPort // only in a symmetric NAT
}

type mapping struct {
	socket socket
	port   uint16
	used   time.Duration
	flows  map[netip.AddrPort]time.Duration
}

func newNATTable() natTable {
	return natTable{map[mappingKey]*mapping{}, map[uint16]*mapping{}, map[unasked]time.Duration{}}
}

func (h *Home) flow(remote netip.AddrPort) netip.AddrPort {
	if h.NAT == nat.AddressRestricted {
		return netip.AddrPortFrom(remote.Addr(), 0)
	}
	return remote
}

func (h *Home) outbound(n *Network, s socket, to netip.AddrPort) netip.AddrPort {
	if h.NAT == nat.Open {
		return s.device.Public()
	}
	key := mappingKey{socket: s}
	if h.NAT == nat.Symmetric {
		key.remote = to
	}
	if usual := h.inside[key]; h.Remaps && usual != nil {
		other := h.inside[mappingKey{s, to}]
		if other != nil && n.now-other.used <= unaskedLife || n.now-h.unasked[unasked{to, usual.port}] <= unaskedLife {
			key.remote = to
		}
	}
	m := h.inside[key]
	if m == nil || n.now-m.used > h.Timeout {
		m = &mapping{socket: s, flows: map[netip.AddrPort]time.Duration{}}
		for m.port == 0 || h.outside[m.port] != nil && n.now-h.outside[m.port].used <= h.Timeout {
			m.port = uint16(firstMappedPort + n.Random.IntN(1<<16-firstMappedPort))
		}
		h.inside[key], h.outside[m.port] = m, m
	}
	m.used, m.flows[h.flow(to)] = n.now, n.now
	return netip.AddrPortFrom(h.address, m.port)
}

func (h *Home) inbound(now time.Duration, from, to netip.AddrPort) socket {
	if nat.Private(to) || h.NAT == nat.Open {
		if i := int(to.Port()) - port; i >= 0 && i < len(h.Devices) && (to == h.Devices[i].Local || to.Addr() == h.address) {
			return socket{device: h.Devices[i]}
		}
		return socket{}
	}
	if m := h.outside[to.Port()]; m != nil && now-m.flows[h.flow(from)] <= h.Timeout {
		return m.socket
	}
	if h.Remaps {
		h.unasked[unasked{from, to.Port()}] = now
	}
	return socket{}
}

// Ports counts the public ports that the home's NAT holds.
func (h *Home) Ports(now time.Duration) (held int) {
	for _, m := range h.outside {
		if now-m.used <= h.Timeout {
			held++
		}
	}
	return held
}
