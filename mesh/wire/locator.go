package wire

import (
	"net/netip"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/nat"
)

// Limits of a locator.
const (
	MaxLocal        = 3
	MaxPublicRelays = 3
	MaxLasting      = 80 // bytes
)

// Locator is a node's signed statement of how to reach it. It is not changed once made.
type Locator struct {
	Key          identity.Key
	Seq          uint64 // higher is newer
	NAT          nat.Kind
	Traits       Traits
	MTU          uint16           // the largest UDP payload that its line carries; zero if it carries all
	Public       netip.AddrPort   // as peers outside its home see it
	Local        []netip.AddrPort // on its own interfaces
	PublicRelays []PublicRelay
	Label        Label
	// Lasting is a "host:port" that will lead here whatever becomes of Public. It is sent only with TraitLasting.
	Lasting string
	Sig     identity.Signature
}

// Traits say how a node should be treated.
type Traits uint8

// The traits.
const (
	TraitBrief    Traits = 1 << iota // its NAT forgets holes early
	TraitRemaps                      // a packet that reaches its NAT unasked spoils the hole for that sender
	TraitHostLine                    // it is no host, but shares the uplink of one
	TraitMetered                     // it relays nothing, and forwards no bulk data
	TraitTesting                     // it will soon know whether it has TraitRemaps, so this locator is not one to keep
	TraitLasting                     // it has a fixed address, or a name
)

// PublicRelay is a neighbour with an open port, through which anyone can reach the node in two hops.
type PublicRelay struct {
	Key      identity.Key
	Endpoint netip.AddrPort // empty if a hole has to be punched to it first
}

// Signed is the part that Sig covers.
func (m *Locator) Signed() []byte { return unsigned(m) }

func (m *Locator) fields(c *coder) {
	c.bytes(m.Key[:])
	number(c, &m.Seq, 8)
	number(c, &m.NAT, 1)
	c.require(m.NAT <= nat.Symmetric)
	number(c, &m.Traits, 1)
	number(c, &m.MTU, 2)
	c.endpoint(&m.Public)
	list(c, &m.Local, MaxLocal, c.endpoint)
	list(c, &m.PublicRelays, MaxPublicRelays, func(d *PublicRelay) {
		c.bytes(d.Key[:])
		c.endpoint(&d.Endpoint)
	})
	c.label(&m.Label)
	if m.Traits&TraitLasting != 0 {
		c.text(&m.Lasting, MaxLasting)
	}
	c.bytes(m.Sig[:])
}

// Origin is zero for a member's request. For a stranger's, the first hop sets it to a hash of the
// stranger's address, so that nodes further up can tell a newcomer from a flood on the same link.
type Origin uint16

// Publish carries a locator towards the roots of some trees.
type Publish struct {
	Trees   Trees
	Hops    uint8
	Origin  Origin
	Locator Locator
}

func (m *Publish) fields(c *coder) {
	m.Trees.fields(c)
	number(c, &m.Hops, 1)
	number(c, &m.Origin, 2)
	m.Locator.fields(c)
}

// Lookup asks for a locator newer than After. A node that has none asks its parent in Tree.
type Lookup struct {
	Target ID
	After  uint64
	Tree   uint8
	Hops   uint8
	Origin Origin
}

func (m *Lookup) fields(c *coder) {
	number(c, &m.Target, 8)
	number(c, &m.After, 8)
	number(c, &m.Tree, 1)
	c.require(m.Tree < MaxTrees)
	number(c, &m.Hops, 1)
	number(c, &m.Origin, 2)
}

// Sample asks for the locators of a few nodes to link to.
type Sample uint8

// What a sample is drawn from.
const (
	SampleHosts         Sample = iota
	SamplePublicRelays         // admitted nodes with an open port that are not hosts
	SamplePunchedRelays        // likewise, but behind a port-restricted NAT
)

func (m *Sample) fields(c *coder) { number(c, m, 1) }
