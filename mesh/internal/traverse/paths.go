// Package traverse finds the best way to each peer through the NATs: a punched or sprayed hole, or else one relay.
// It notices when a way has failed, and falls back on the trees.
package traverse

import (
	"net/netip"

	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/wire"
)

// Paths is a node's ways to its peers. What concerns one peer is in its peers.Path.
type Paths struct {
	*peers.Table
	courier Courier
	overlay Overlay

	holes      holes
	recruiting recruiting
	moving     moving
	knock      uint64 // nonce of the NAT test
}

// Courier is what Paths needs of sessions.
type Courier interface {
	// Open starts a handshake, unless one is under way. The hint, if valid, is where the peer is.
	Open(p *peers.Peer, hint netip.AddrPort)
	// SendInit sends the first message of the peer's opening.
	SendInit(p *peers.Peer)
	// FreshOffer is the handshake that the peer has just begun, or nil.
	FreshOffer(p *peers.Peer) *peers.Offer
	// Introduce adds what a handshake says of this node.
	Introduce(frames []byte) []byte
	// SendFrames seals and sends a few small frames.
	SendFrames(p *peers.Peer, w peers.Way, frames []byte)
	// Emit sends a finished packet.
	Emit(p *peers.Peer, w peers.Way, class pace.Class, packet []byte)
	// OnPacket takes a packet that a relay has brought.
	OnPacket(a *peers.Arrival, packet []byte)
}

// Overlay is what Paths needs of the links and trees.
type Overlay interface {
	// Routed is the way to a peer over the trees, and Steer takes that off its present route.
	Routed(p *peers.Peer) peers.Way
	Steer(p *peers.Peer)
	// Checked takes the answer to an end-to-end check, and ResendUnchecked follows the lack of one.
	Checked(p *peers.Peer, bypassed bool)
	ResendUnchecked(p *peers.Peer)
	// Lookup asks for a newer locator.
	Lookup(p *peers.Peer)
	// Find returns a locator that is at hand, or else nil, and then looks it up.
	Find(id wire.ID) *wire.Locator
	// SamplePunchedRelay picks a port-restricted device on an idle line, or returns nil. It asks for more to pick from.
	SamplePunchedRelay() *peers.Peer
	// Keepalive sends one to a neighbour now.
	Keepalive(p *peers.Peer, flags wire.LinkFlags)
	// HostLinks counts the links to hosts of other homes, and TreesJoined the trees that the node is in.
	HostLinks() int
	TreesJoined() int
}

// New makes the paths of a node. They cannot be used before Join.
func New(table *peers.Table) *Paths { return &Paths{Table: table, knock: table.Random.Uint64()} }

// Join gives the paths the node's other parts, which are built on them.
func (ps *Paths) Join(courier Courier, overlay Overlay) { ps.courier, ps.overlay = courier, overlay }
