package peers

import (
	"errors"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/tree"
	"keyroute.example/keyroute/mesh/trust"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// DefaultDegree is how many standing links a host keeps to other homes.
	DefaultDegree = 16
	// TickInterval paces housekeeping. Whatever cannot wait that long has a timer of its own.
	TickInterval = 250 * time.Millisecond
	// Nothing at all for SleepGap means that the node was frozen or suspended.
	SleepGap = 3 * time.Second
	// A node whose ticks come starvedLag late is short of CPU. Its neighbours' answers are then waiting
	// unread, so it gives up no link, and starts no work that can wait.
	starvedLag    = 150 * time.Millisecond
	SweepInterval = 5 * time.Second
)

// Config describes a router.
type Config struct {
	Secret identity.Secret
	Trust  trust.Source
	Degree int  // zero means DefaultDegree
	Trees  int  // zero means wire.MaxTrees; every node of a mesh must agree
	Punch  bool // open direct and relayed paths
	// Metered spares the line: the node passes on no bulk data, and keeps no hole open.
	Metered bool
	// Lasting is a "host:port" that always leads to this node, or empty. The router only tells it to others.
	Lasting string
	// Protocol numbers the format of the datagrams, and is stated to every peer. Zero means wire.FirstProtocol.
	Protocol wire.Protocol
	// Sockets, if not nil, lets the node spray holes, at either end.
	Sockets  Sockets
	Seed     [32]byte      // secret, and never used twice: session keys come from it
	Sequence uint64        // the wall clock in milliseconds, which puts locators and claims above those of an earlier run
	NAT      nat.Result    // of an earlier run, if any
	Verify   tree.Verifier // nil means identity.Key.Verify
}

// Environment is what a router acts on. Its methods must not call the router.
type Environment interface {
	// Transmit sends a packet, which is valid until it returns.
	Transmit(to netip.AddrPort, class pace.Class, packet []byte)
	// Deliver passes on a datagram. The payload stays valid as long as the packet given to Receive.
	Deliver(Datagram)
	// Notify reports an event.
	Notify(Event)
	// Uplink gives the line's rate in bytes a second, and the share of it in use.
	Uplink() (rate, load float64)
	// Paces reports whether the bulk data that this node passes on waits its turn for the line.
	Paces() bool
}

// Datagram is a payload from a peer that has proved its key.
type Datagram struct {
	From    identity.Key
	Payload []byte
	Early   bool // it came inside an Init, so it may be a replay
	Opened  bool // of an Early one: the session is in use all the same, so an answer of any size may follow
	Via     link.Kind
	Hops    int
	Source  uint64 // see Table.StrangerAt
}

// EventKind is a kind of event.
type EventKind uint8

// The kinds of event.
const (
	LinkLost EventKind = iota // Key has gone silent
	Located                   // Key has been found
	Ponged                    // Key has answered the ping Nonce, by way of Via and Hops
	Traced                    // the trace Nonce has come back with Steps
)

// Event is something that has happened.
type Event struct {
	Kind  EventKind
	Key   identity.Key
	Nonce uint32
	Via   link.Kind
	Hops  int
	Steps []wire.TraceStep
}

// Payload limits.
const (
	MaxPayload     = 1000
	MaxBulkPayload = MaxRelayedPacket - session.Overhead - 1

	// The largest packets that fit inside another, when relayed and when routed with any label.
	MaxRelayedPacket = wire.MaxPacket - session.Overhead - wire.RelayOverhead
	MaxRoutedPacket  = wire.MaxPacket - session.Overhead - wire.RoutedOverhead - wire.MaxLabel
)

// Errors of Send.
var (
	ErrTooLarge = errors.New("payload is too large for the path")
	ErrNoRoom   = errors.New("no room for another peer")
)

// SendOptions describes a batch of datagrams.
type SendOptions struct {
	Class    pace.Class
	Early    bool // harmless if replayed, so it may ride in an Init
	Punch    bool // Connect as well
	Unlikely bool // the peer is thought to sleep, so it is not worth a search
}

// Sockets lets a router behind a symmetric NAT open mappings from further sockets. Its methods must not
// call the router.
type Sockets interface {
	// Spray sends a packet to an endpoint from each of n new sockets. The first of them to hear from
	// there is kept: what it receives goes to the router, and it carries all packets to that endpoint.
	Spray(to netip.AddrPort, n int, packet []byte)
	// Release closes the sockets for an endpoint.
	Release(to netip.AddrPort)
}
