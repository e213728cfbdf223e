package repair

import (
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The calls, for hosts only. Package verdict has 112 to 119, transfer 124, and spare 128 to 131. 122 is retired.
var (
	compareMethod  = rpc.Typed[compareRequest, compareReply]{Method: rpc.Method{ID: 120, Name: "repair.compare", MaxRequest: 512 << 10, MaxReply: 256 << 10, Patience: answerPatience}}
	listMethod     = rpc.Typed[listRequest, listReply]{Method: rpc.Method{ID: 121, Name: "repair.list", MaxRequest: 4 << 10, Patience: answerPatience}}
	proveMethod    = rpc.Typed[proveRequest, proof]{Method: rpc.Method{ID: 123, Name: "repair.prove", MaxRequest: 256, MaxReply: 256, Patience: answerPatience}}
	headerMethod   = rpc.Typed[block.Ref, block.Header]{Method: rpc.Method{ID: 127, Name: "repair.header", MaxRequest: 256, MaxReply: 512, Patience: answerPatience}}
	urgeMethod     = rpc.Typed[urgeRequest, urgeReply]{Method: rpc.Method{ID: 126, Name: "repair.urge", MaxRequest: 4 << 10, MaxReply: 256}}
	fetchedMethod  = rpc.Typed[block.Volume, struct{}]{Method: rpc.Method{ID: 132, Name: "repair.fetched", MaxRequest: 16, MaxReply: 16}}
	holdingsMethod = rpc.Typed[struct{}, holdings]{Method: rpc.Method{ID: 125, Name: "repair.holdings", MaxRequest: 64, MaxReply: 256 << 10}}
)

// digest stands for what a host has of a volume. Its Sum is zero if that is nothing.
type digest struct {
	_      struct{} `cbor:",toarray"`
	Volume block.Volume
	Sum    uint64
}

// holdings is every volume that a laptop has blocks of.
type holdings struct {
	Digests []digest `cbor:"1,keyasint,omitempty"`
	Sight   sight    `cbor:"2,keyasint,omitempty"`
}

// compareRequest tells a host what the caller has of volumes that it should hold too.
type compareRequest struct {
	Placement roster.Hash    `cbor:"1,keyasint,omitempty"`
	Verdicts  uint64         `cbor:"2,keyasint,omitempty"`
	Liars     []identity.Key `cbor:"3,keyasint,omitempty"` // hosts whose copies the caller does not count
	Digests   []digest       `cbor:"4,keyasint,omitempty"`
	Behind    []identity.Key `cbor:"5,keyasint,omitempty"` // those of the Liars that may have some of the blocks
}

type compareReply struct {
	Verdicts uint64   `cbor:"1,keyasint,omitempty"`
	Full     bool     `cbor:"2,keyasint,omitempty"`
	Sums     []uint64 `cbor:"3,keyasint,omitempty"` // one for each digest, or none if the rosters differ
	// Supplied is the volumes that differ, although this host has every block of the caller's that is not garbage.
	Supplied []block.Volume `cbor:"4,keyasint,omitempty"`
	// Waiting is those of which it lacks only blocks that may wait for an absent holder.
	Waiting []block.Volume `cbor:"5,keyasint,omitempty"`
}

// listRequest asks for a volume's blocks in the ranges whose sums differ from the caller's.
type listRequest struct {
	Volume block.Volume      `cbor:"1,keyasint,omitempty"`
	Sums   transfer.Sums     `cbor:"2,keyasint,omitempty"`
	Done   transfer.RangeSet `cbor:"3,keyasint,omitempty"` // by earlier pages
}

type listReply struct {
	Full    bool              `cbor:"1,keyasint,omitempty"`
	Differ  transfer.RangeSet `cbor:"2,keyasint,omitempty"` // all of such a range is in Entries, unless it is in More
	Entries []entry           `cbor:"3,keyasint,omitempty"`
	Sum     uint64            `cbor:"4,keyasint,omitempty"` // of the whole volume, as in a digest
	More    transfer.RangeSet `cbor:"5,keyasint,omitempty"` // for another page
	Sight   sight             `cbor:"6,keyasint,omitempty"` // only a removed laptop says
}

// entry describes a held block.
type entry struct {
	ID         block.ID `cbor:"1,keyasint,omitempty"`
	Generation uint64   `cbor:"2,keyasint,omitempty"`
	Size       uint32   `cbor:"3,keyasint,omitempty"`
	Age        age      `cbor:"4,keyasint,omitempty"`
}

// age is how long a host has had a block. It only ever puts work off or saves a call.
type age uint8

const (
	fresh   age = iota // its third copy may still be on its way
	settled            // it is too young to be garbage
	old
)

// urgeRequest has a host fetch new blocks now. The reply comes when it has.
type urgeRequest struct {
	Volume  block.Volume `cbor:"1,keyasint,omitempty"`
	Entries []entry      `cbor:"2,keyasint,omitempty"`
	Other   identity.Key `cbor:"3,keyasint"` // a host that has them besides the caller, or zero
}

type urgeReply struct {
	Done    bool `cbor:"1,keyasint,omitempty"`
	Refused bool `cbor:"2,keyasint,omitempty"` // it has no room, or takes nothing new
}

type proveRequest struct {
	Ref   block.Ref `cbor:"1,keyasint,omitempty"`
	Nonce [32]byte  `cbor:"2,keyasint,omitempty"`
}

// proof is the hash of a block's data keyed with the nonce, or zero if the host has no good copy.
type proof [32]byte
