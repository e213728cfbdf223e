// Package courier opens sessions, seals what a node sends, and hands each frame that arrives to the part that it is
// for.
package courier

import (
	"keyroute.example/keyroute/mesh/internal/overlay"
	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/internal/traverse"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/wire"
)

// Courier is a node's sessions.
type Courier struct {
	*peers.Table
	paths   *traverse.Paths
	overlay *overlay.Overlay

	local    *session.Local
	byIndex  map[uint32]*peers.Peer // by the index on packets to this node
	byRemote map[uint32]*peers.Peer // by the index on packets from it
	byInit   map[session.InitID]*peers.Peer

	dormant   map[wire.ID]*dormant
	dormantAt map[uint32]wire.ID // by the index on packets to this node
}

// New makes a courier without sessions.
func New(table *peers.Table, paths *traverse.Paths, overlay *overlay.Overlay, local *session.Local) *Courier {
	return &Courier{
		Table: table, paths: paths, overlay: overlay, local: local,
		byIndex: map[uint32]*peers.Peer{}, byRemote: map[uint32]*peers.Peer{}, byInit: map[session.InitID]*peers.Peer{},
		dormant: map[wire.ID]*dormant{}, dormantAt: map[uint32]wire.ID{},
	}
}
