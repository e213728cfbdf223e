package wire

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
)

// MaxMarks is the most that one reply has.
const MaxMarks = 256

// Marks asks a member's device for the latest stamps that it has seen on a majority of a partition's seats. They are
// not signed. Devices run no successors, so the call goes through no tunnel.
var Marks = rpc.Typed[MarksRequest, []Mark]{Method: rpc.Method{
	ID: 225, Name: "index.marks", Level: level.Checks, ReadOnly: true, MaxRequest: 256, MaxReply: MaxMarks << 7,
}}

// Grants asks a guest's device for the record behind the mark that After names, and for that bucket's policy.
var Grants = rpc.Typed[MarksRequest, []record.Item]{Method: rpc.Method{
	ID: 169, Name: "index.grants", Level: level.Fourth, ReadOnly: true, MaxRequest: 128, MaxReply: 2 * record.MaxSize,
}}

// Hail answers a summons with up to MaxMarks marks. A seat that serves replies once it has them all, or the epoch lists the
// device's objection with all that it can prove. Any other host notes the device, for its change of seats to ask.
var Hail = quorum[[]Mark, struct{}](rpc.Method{
	ID: 170, Name: "index.hail", Access: rpc.Members, Level: level.Fourth, ReadOnly: true, MaxRequest: MaxMarks << 7,
})

// MarksRequest selects the stamps of an epoch and of all later ones. They come in the order of their keys.
type MarksRequest struct {
	Successor roster.Hash `cbor:"1,keyasint,omitzero"`
	Partition uint16      `cbor:"2,keyasint,omitzero"`
	Epoch     uint64      `cbor:"3,keyasint,omitzero"`
	After     record.Key  `cbor:"4,keyasint,omitzero"`
	// Generation is the partition's. A mark counts only while no tombstone that follows it can have expired.
	Generation uint64 `cbor:"5,keyasint,omitzero"`
}

// Mark is a stamp of one name.
type Mark struct {
	_     struct{} `cbor:",toarray"`
	Key   record.Key
	Stamp record.Stamp
}
