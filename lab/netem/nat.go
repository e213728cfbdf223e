package netem

import (
	"maps"
	"math/rand/v2"
	"time"
)

// Mappings get ports from this one up, clear of the low ports that homes forward.
const firstMappedPort = 16384

// nat is one home's translation table. Traffic in either direction keeps a
// flow alive, and a mapping lives as long as any of its flows.
type nat struct {
	kind     NAT
	timeout  time.Duration
	rng      *rand.Rand
	forwards map[uint16]endpoint
	leases   map[uint16]lease
	inside   map[mappingKey]*mapping
	outside  map[portKey]*mapping
	unasked  map[unasked]time.Duration // when each last came, in a remapping NAT
}

// unaskedLife is how long Linux tracks a flow that has had no answer: nf_conntrack_udp_timeout.
const unaskedLife = 30 * time.Second

type unasked struct {
	to   portKey
	from endpoint
}

type mappingKey struct {
	proto         byte
	local, remote endpoint // remote is set only in a symmetric NAT, or for a remapped flow
}

type portKey struct {
	proto byte
	port  uint16
}

type mapping struct {
	key   mappingKey
	port  uint16
	used  time.Duration
	flows map[endpoint]time.Duration // whom it admits, and when each last had traffic
}

func newNAT(h Home, rng *rand.Rand) *nat {
	n := &nat{
		kind: h.NAT, timeout: h.NATTimeout, rng: rng,
		forwards: map[uint16]endpoint{},
		leases:   map[uint16]lease{},
		inside:   map[mappingKey]*mapping{},
		outside:  map[portKey]*mapping{},
		unasked:  map[unasked]time.Duration{},
	}
	if h.NAT == Forwarded {
		for i, port := range h.Ports {
			n.forwards[port] = endpoint{lanFirst + uint32(i), port}
		}
	}
	return n
}

func (n *nat) flow(remote endpoint) endpoint {
	if n.kind == AddressRestricted {
		remote.port = 0
	}
	return remote
}

// outbound returns the public port of a packet from local to remote. It
// fails when the table is full.
func (n *nat) outbound(now time.Duration, proto byte, local, remote endpoint) (uint16, bool) {
	if to, open := n.opened(now, local.port); open && to == local {
		return local.port, true
	}
	key := mappingKey{proto: proto, local: local}
	if n.kind == Symmetric || n.kind == Remapping && n.remaps(now, key, remote) {
		key.remote = remote
	}
	m := n.inside[key]
	if m != nil && now-m.used > n.timeout {
		n.remove(m)
		m = nil
	}
	if m == nil {
		if m = n.add(now, key); m == nil {
			return 0, false
		}
	}
	m.used = now
	m.flows[n.flow(remote)] = now
	return m.port, true
}

// remaps reports whether a flow has a port of its own, or needs one because its usual port is taken by an unasked flow.
func (n *nat) remaps(now time.Duration, key mappingKey, remote endpoint) bool {
	usual := n.inside[key]
	if key.remote = remote; n.inside[key] != nil && now-n.inside[key].used <= unaskedLife {
		return true
	}
	if usual == nil {
		return false
	}
	came, ok := n.unasked[unasked{portKey{key.proto, usual.port}, remote}]
	return ok && now-came <= unaskedLife
}

// inbound returns the socket that a packet from remote to a public port may reach.
func (n *nat) inbound(now time.Duration, proto byte, remote endpoint, port uint16) (endpoint, bool) {
	if local, ok := n.opened(now, port); ok {
		return local, true
	}
	m := n.outside[portKey{proto, port}]
	if m == nil {
		return endpoint{}, false
	}
	flow := n.flow(remote)
	if used, ok := m.flows[flow]; !ok || now-used > n.timeout {
		if n.kind == Remapping {
			n.unasked[unasked{portKey{proto, port}, remote}] = now
		}
		return endpoint{}, false
	}
	m.used, m.flows[flow] = now, now
	return m.key.local, true
}

func (n *nat) add(now time.Duration, key mappingKey) *mapping {
	const tries = 64 // enough until the table is nine tenths full
	for range tries {
		port := portKey{key.proto, uint16(firstMappedPort + n.rng.IntN(1<<16-firstMappedPort))}
		if _, open := n.opened(now, port.port); open || n.outside[port] != nil {
			continue
		}
		m := &mapping{key: key, port: port.port, flows: map[endpoint]time.Duration{}}
		n.inside[key], n.outside[port] = m, m
		return m
	}
	return nil
}

func (n *nat) remove(m *mapping) {
	delete(n.inside, m.key)
	delete(n.outside, portKey{m.key.proto, m.port})
}

// sweep frees what has expired. Lookups do not depend on it.
func (n *nat) sweep(now time.Duration) {
	maps.DeleteFunc(n.unasked, func(_ unasked, came time.Duration) bool { return now-came > unaskedLife })
	for _, m := range n.inside {
		maps.DeleteFunc(m.flows, func(_ endpoint, used time.Duration) bool { return now-used > n.timeout })
		if len(m.flows) == 0 {
			n.remove(m)
		}
	}
}

func (n *nat) reset() {
	clear(n.leases)
	clear(n.unasked)
	clear(n.inside)
	clear(n.outside)
}
