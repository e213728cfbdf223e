// Package mesh carries encrypted datagrams between nodes that are addressed by key.
package mesh

import (
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/router"
	"keyroute.example/keyroute/mesh/trust"
)

// Payload limits. A first contact carries a handshake and a routed packet carries coordinates, so
// both hold less than a packet on a direct or relayed path.
const (
	MaxPayload     = router.MaxPayload     // on any path, first contact included
	MaxBulkPayload = router.MaxBulkPayload // on a LAN, direct or relayed path
)

// Network is a node as the layers above it see it. No method blocks, and all may be called from any
// goroutine, handlers included.
type Network interface {
	// Self is this node's key.
	Self() identity.Key
	// Handle sets the one receiver of datagrams. It runs on the socket's goroutine and must not block.
	Handle(func(Datagram))
	// Send sends each payload as one unreliable datagram, at once and in one system call where it can.
	// It finds the peer and opens a session if it must, holding a few payloads meanwhile. It keeps no
	// reference to them. Pacing is the caller's duty.
	Send(to identity.Key, opts SendOptions, payloads ...[]byte) error
	// Connect starts opening a path fit for bulk data: over the LAN, through a punched hole, or else
	// through one relay. Both ends can then use it. Calling it again is cheap.
	Connect(to identity.Key)
	// Path says how a datagram to the peer would travel now.
	Path(to identity.Key) Path
	// Suspect reports that the peer's answers have stopped, so that the next datagram tries another way.
	Suspect(to identity.Key)
	// Refer tells a peer where a third node is, if this node knows, so that the peer need not look it up.
	Refer(to, third identity.Key)
	// Links lists the standing neighbours.
	Links() []Link
	// OnLinkLost adds a function to call, without blocking, when a standing neighbour goes silent.
	OnLinkLost(func(identity.Key))
	// Pacer is the device's one pacer. Every byte that leaves for the uplink is charged to it.
	Pacer() *pace.Pacer
}

// Datagram is a payload from a peer that has proved its key.
type Datagram struct {
	From    identity.Key
	Payload []byte // valid until the handler returns
	Early   bool   // it came inside a first handshake message, so it may be a replay
	Opened  bool   // of an Early one: an answer of any size may follow. Otherwise one of three times its size may.
	Via     PathKind
	Source  uint64    // of a stranger, whose keys are free: who controls the address that it came from
	Arrived time.Time // when it reached the device, which is earlier than now if the process is short of CPU
}

// SendOptions describes a batch of datagrams.
type SendOptions struct {
	Class pace.Class
	Early bool // harmless if replayed, so it may ride in a first handshake message
	Punch bool // Connect as well, in the same packet where that saves a round trip
	// Unlikely says that the peer is thought to be asleep. The datagrams take the way last known, and until the peer is
	// heard it is seldom searched for, which spares other nodes the work.
	Unlikely bool
}

// PathKind is a way to reach a peer. Higher is better.
type PathKind = link.Kind

// The kinds of path.
const (
	NoPath  = link.None    // no session yet
	Routed  = link.Routed  // greedy routing over the trees
	Relayed = link.Relayed // one chosen relay
	Direct  = link.Direct  // an open port or a punched hole
	LAN     = link.LAN     // inside the home, which costs no uplink
)

// Path describes the way to a peer.
type Path struct {
	Kind PathKind
	Best PathKind      // what Connect is expected to reach, given both NATs; NoPath if unknown
	RTT  time.Duration // zero if unknown
	// Delay is how long a large answer to a datagram sent now should take to begin arriving. It allows for a first
	// contact, a punch and a relay's queue, but not for the peer's own queue. It is never zero.
	Delay time.Duration
	Way   uint64  // changes when the path does but its kind does not, as with another relay
	Load  float64 // of a relayed path: the share of the relay's uplink in use, as far as is known
	// Protocol is the peer's Config.Protocol, or zero if there is no session yet.
	Protocol uint8
}

// ExpectedDirect reports whether bulk data is expected to need no relay.
func (p Path) ExpectedDirect() bool {
	return p.Kind >= Direct || p.Kind != Relayed && p.Best != Relayed
}

// Link is a standing neighbour.
type Link struct {
	Key      identity.Key
	Endpoint netip.AddrPort
	Kind     PathKind
	RTT      time.Duration
	Protocol uint8 // see Config.Protocol
}

// Trust tells the mesh who is admitted. A nil Trust, or one without hosts, makes everyone equal.
type Trust = trust.Source

// Standing is what Trust knows of a key. The zero value is a stranger.
type Standing = trust.Standing
