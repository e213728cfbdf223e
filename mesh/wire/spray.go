package wire

import (
	"encoding/binary"
	"net/netip"

	"keyroute.example/keyroute/mesh/identity"
)

// SprayFlags qualify a Spray.
type SprayFlags uint8

// The flags.
const (
	SprayOpened  SprayFlags = 1 << iota // the sender's mappings are open: try one more round of ports
	SprayRefused                        // not now
)

// ProofHomes is how many homes must vouch for an address before it is sprayed.
const ProofHomes = 2

// Spray asks for a hole between a symmetric NAT and a port-restricted one, or answers that.
type Spray struct {
	Flags SprayFlags
	From  netip.AddrPort // the sender's public endpoint
	Nonce uint64         // for the receiver's proof
	Echo  uint64         // the receiver's Nonce, once that has arrived
	Proof []Voucher      // of From's address and Echo; empty until it is whole
}

func (m *Spray) fields(c *coder) {
	number(c, &m.Flags, 1)
	c.endpoint(&m.From)
	number(c, &m.Nonce, 8)
	number(c, &m.Echo, 8)
	list(c, &m.Proof, ProofHomes, func(v *Voucher) {
		c.bytes(v.By[:])
		c.bytes(v.Sig[:])
	})
}

// Voucher is a host's signature of a node's Whereabouts.
type Voucher struct {
	By  identity.Key
	Sig identity.Signature
}

// Whereabouts says that a node received at an address after a nonce was drawn.
type Whereabouts struct {
	Key   identity.Key
	At    netip.Addr
	Nonce uint64
}

// Signed is what a Voucher's signature covers.
func (m Whereabouts) Signed() []byte {
	at := m.At.As16()
	return binary.BigEndian.AppendUint64(append(m.Key[:], at[:]...), m.Nonce)
}

// Vouch asks a host to sign the sender's Whereabouts, or answers that. The question is as long as the answer.
type Vouch struct {
	For   ID // the node whose nonce it is
	Nonce uint64
	Sig   identity.Signature
}

func (m *Vouch) fields(c *coder) {
	number(c, &m.For, 8)
	number(c, &m.Nonce, 8)
	c.bytes(m.Sig[:])
}

// MaxPunchedRelays bounds a PunchedRelays.
const MaxPunchedRelays = 24

// PunchedRelays names the nodes to which the sender keeps a sprayed hole. Each can relay to it.
type PunchedRelays []ID

func (m *PunchedRelays) fields(c *coder) {
	list(c, (*[]ID)(m), MaxPunchedRelays, func(id *ID) { number(c, id, 8) })
}
