package wire

import "net/netip"

// SprayFlags qualify a Spray.
type SprayFlags uint8

// The flags.
const (
	SprayOpened  SprayFlags = 1 << iota // the sender's mappings are open: try one more round of ports
	SprayRefused                        // not now
)

// Spray asks for a hole between a symmetric NAT and a port-restricted one, or answers that. It travels
// through one of the receiver's doors.
type Spray struct {
	Flags SprayFlags
	From  netip.AddrPort // the sender's public endpoint
	Echo  uint64         // the receiver's Challenge, once that has arrived
}

func (m *Spray) fields(c *coder) {
	number(c, &m.Flags, 1)
	c.endpoint(&m.From)
	number(c, &m.Echo, 8)
}

// Challenge tests whether a node receives at the address that it claims. With At set, it asks a door
// to hand the nonce to Peer at that address and no other. Without, it is the nonce, from Peer.
type Challenge struct {
	Peer  ID
	Nonce uint64
	At    netip.AddrPort
}

func (m *Challenge) fields(c *coder) {
	number(c, &m.Peer, 8)
	number(c, &m.Nonce, 8)
	c.endpoint(&m.At)
}

// MaxHatches bounds a Hatches.
const MaxHatches = 24

// Hatches names the nodes to which the sender keeps a sprayed hole. Each can relay to it.
type Hatches []ID

func (m *Hatches) fields(c *coder) {
	list(c, (*[]ID)(m), MaxHatches, func(id *ID) { number(c, id, 8) })
}
