package wire

import (
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// Muster tells a host of the rescues that the caller holds, and returns that host's. See package fence.
var Muster = rpc.Typed[MusterRequest, Roll]{Method: rpc.Method{ID: 64, Name: "index.muster", Access: rpc.Members, ReadOnly: true, MaxRequest: 32 << 10, MaxReply: 64 << 10}}

// Rescues counts the rescues that lie behind a host's epoch of each partition. It leaves out those that have none.
type Rescues map[uint16]uint64

// Leases says how long each holder's lease still lasts. See package fence.
type Leases map[identity.Key]time.Duration

// MusterRequest may be only a sign of life.
type MusterRequest struct {
	Ping    bool    `cbor:"1,keyasint,omitzero"` // the reply may be empty
	Rescues Rescues `cbor:"2,keyasint,omitempty"`
	Lease   bool    `cbor:"3,keyasint,omitzero"` // the caller wants one
	Leases  bool    `cbor:"4,keyasint,omitzero"` // it wants to know whose there are
}

// Roll is what a host knows of rescues.
type Roll struct {
	Rescues Rescues      `cbor:"1,keyasint,omitempty"`
	Sure    PartitionSet `cbor:"2,keyasint,omitzero"` // those in which it cannot have missed a later one
	// Forgotten are those of which its disk may have lost a rescue.
	Forgotten PartitionSet  `cbor:"5,keyasint,omitzero"`
	Leased    PartitionSet  `cbor:"6,keyasint,omitzero"`  // those in which a later one must wait for its leases
	Lease     time.Duration `cbor:"7,keyasint,omitzero"`  // that it gives the caller
	Leases    Leases        `cbor:"8,keyasint,omitempty"` // that it has given, if it is asked or holds a rescue
	// Trusting says that it can hold no hearing, and has stopped serving on the caller's word.
	Trusting bool `cbor:"9,keyasint,omitzero"`
	// Ailing says that it can store nothing, and so neither vote nor follow a rescue. The rest is then empty.
	Ailing bool `cbor:"3,keyasint,omitzero"`
}

// PartitionSet has a bit for each partition.
type PartitionSet [record.Partitions / 8]byte

// Add adds a partition.
func (s *PartitionSet) Add(p uint16) { s[p/8] |= 1 << (p % 8) }

// Remove removes a partition.
func (s *PartitionSet) Remove(p uint16) { s[p/8] &^= 1 << (p % 8) }

// Has reports whether a partition was added.
func (s *PartitionSet) Has(p uint16) bool { return s[p/8]&(1<<(p%8)) != 0 }
