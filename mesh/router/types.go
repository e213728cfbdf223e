package router

import "keyroute.example/keyroute/mesh/internal/peers"

// These are defined beside the state that they describe.
type (
	// Config describes a router.
	Config = peers.Config
	// Environment is what a router acts on. Its methods must not call the router.
	Environment = peers.Environment
	// Unfragmenting is an Environment that can keep a probe in one piece.
	Unfragmenting = peers.Unfragmenting
	// Sockets lets a router behind a symmetric NAT open mappings from further sockets.
	Sockets = peers.Sockets
	// SendOptions describes a batch of datagrams.
	SendOptions = peers.SendOptions
	// Datagram is a payload from a peer that has proved its key.
	Datagram = peers.Datagram
	// Event is something that has happened.
	Event = peers.Event
	// EventKind is a kind of event.
	EventKind = peers.EventKind
	// Counters only rise.
	Counters = peers.Counters
	// Drop is a reason for dropping a packet.
	Drop = peers.Drop
)

// DefaultDegree is how many standing links a host keeps to other homes.
const DefaultDegree = peers.DefaultDegree

// Payload limits: on any path, and on one that is not routed.
const (
	MaxPayload     = peers.MaxPayload
	MaxBulkPayload = peers.MaxBulkPayload
)

// Errors of Send.
var (
	ErrTooLarge = peers.ErrTooLarge
	ErrNoRoom   = peers.ErrNoRoom
)

// The kinds of event.
const (
	LinkLost = peers.LinkLost
	Located  = peers.Located
	Ponged   = peers.Ponged
	Traced   = peers.Traced
)

// The reasons for dropping a packet, and their number.
const (
	DropMalformed     = peers.DropMalformed
	DropForgedSource  = peers.DropForgedSource
	DropBadHandshake  = peers.DropBadHandshake
	DropBadPacket     = peers.DropBadPacket
	DropBadSignature  = peers.DropBadSignature
	DropUntrustedPath = peers.DropUntrustedPath
	DropDuplicate     = peers.DropDuplicate
	DropNoSession     = peers.DropNoSession
	DropNoRoute       = peers.DropNoRoute
	DropUnreachable   = peers.DropUnreachable
	DropOverBudget    = peers.DropOverBudget
	DropNoRoom        = peers.DropNoRoom
	DropTooLarge      = peers.DropTooLarge
	DropCongested     = peers.DropCongested
	Drops             = peers.Drops
)
