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
	ID: 225, Name: "index.marks", Level: level.Checks, ReadOnly: true, MaxRequest: 128, MaxReply: MaxMarks << 6,
}}

// MarksRequest selects the stamps of an epoch and of all later ones.
type MarksRequest struct {
	Successor roster.Hash `cbor:"1,keyasint,omitzero"`
	Partition uint16      `cbor:"2,keyasint,omitzero"`
	Epoch     uint64      `cbor:"3,keyasint,omitzero"`
}

// Mark is a stamp of one name.
type Mark struct {
	_     struct{} `cbor:",toarray"`
	Key   record.Key
	Stamp record.Stamp
}
