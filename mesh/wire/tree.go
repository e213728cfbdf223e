package wire

import (
	"net/netip"

	"keyroute.example/keyroute/mesh/identity"
)

// MaxTrees is the most trees that a mesh can have.
const MaxTrees = 8

// What signatures are for.
const (
	PurposeClaim   = "keyroute root claim v1"
	PurposeGrant   = "keyroute link grant v1" // the message is the neighbour's key
	PurposeLocator = "keyroute locator v1"
)

// Trees is a set of trees, one bit each.
type Trees uint8

// Has reports whether tree t is in the set.
func (m Trees) Has(t int) bool { return m>>t&1 != 0 }

func (m *Trees) fields(c *coder) { number(c, m, 1) }

// ChainValue is a link of a root's hash chain.
type ChainValue [16]byte

// Claim is a node's bid to be the root of a tree.
type Claim struct {
	Tree   uint8
	Root   identity.Key
	Epoch  uint32
	Anchor ChainValue // beat 0 of its heartbeat
	Sig    identity.Signature
}

// Signed is the part that Sig covers.
func (m *Claim) Signed() []byte { return unsigned(m) }

func (m *Claim) fields(c *coder) {
	number(c, &m.Tree, 1)
	c.require(m.Tree < MaxTrees)
	c.bytes(m.Root[:])
	number(c, &m.Epoch, 4)
	c.bytes(m.Anchor[:])
	c.bytes(m.Sig[:])
}

// unsigned encodes a message that ends in a signature, without it.
func unsigned(m Message) []byte {
	b := Append(make([]byte, 0, 512), m)
	return b[:len(b)-len(identity.Signature{})]
}

// Hop is a node on a path from a root, with the grant that the node before it signed.
type Hop struct {
	Key   identity.Key
	Grant identity.Signature
}

// Beat is the newest heartbeat that has reached a node down one tree.
type Beat struct {
	Tree    uint8
	Version uint16 // of the node's path in that tree
	Count   uint16
	Value   ChainValue // hashing it Count times gives the claim's anchor
}

func (m *Beat) fields(c *coder) {
	number(c, &m.Tree, 1)
	c.require(m.Tree < MaxTrees)
	number(c, &m.Version, 2)
	number(c, &m.Count, 2)
	c.bytes(m.Value[:])
}

// Announce is the sender's path in one tree.
type Announce struct {
	Claim Claim
	Hops  []Hop              // from the root's child down to the sender
	Grant identity.Signature // lets the receiver extend the path
	Beat  Beat
}

func (m *Announce) fields(c *coder) {
	m.Claim.fields(c)
	list(c, &m.Hops, MaxDepth, func(h *Hop) {
		c.bytes(h.Key[:])
		c.bytes(h.Grant[:])
	})
	c.bytes(m.Grant[:])
	m.Beat.fields(c)
	c.require(m.Beat.Tree == m.Claim.Tree)
}

// LinkFlags qualify a Keepalive.
type LinkFlags uint8

// The flags.
const (
	LinkProbe    LinkFlags = 1 << iota // answer at once
	LinkFollow                         // the sender wants the receiver's paths
	LinkNeedy                          // the sender has hardly any other links
	LinkSurplus                        // the sender has more links than it wants
	LinkStranger                       // the sender does not know the receiver as admitted
	LinkParent                         // the receiver is the sender's parent in some tree, or its public relay
	LinkTransit                        // the sender forwards for others
	LinkRootless                       // the sender is in no tree
)

// Keepalive asks for a standing link and keeps it up. Times are milliseconds on the clock of whoever
// made the stamp, so the two clocks need not agree.
type Keepalive struct {
	Flags    LinkFlags
	Stamp    uint32
	Echo     uint32         // the last Stamp received; zero if none
	Held     uint16         // since that was received
	Next     uint16         // until the next keepalive, at most
	Clients  uint8          // of the sender as a public relay; a symmetric node counts as several
	Observed netip.AddrPort // the receiver, as the sender sees it
	Beats    []Beat
}

func (m *Keepalive) fields(c *coder) {
	number(c, &m.Flags, 1)
	number(c, &m.Stamp, 4)
	number(c, &m.Echo, 4)
	number(c, &m.Held, 2)
	number(c, &m.Next, 2)
	number(c, &m.Clients, 1)
	c.endpoint(&m.Observed)
	list(c, &m.Beats, MaxTrees, func(b *Beat) { b.fields(c) })
}
