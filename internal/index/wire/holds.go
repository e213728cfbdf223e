package wire

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
)

// Holds asks a seat whether it has records that another host has shown.
var Holds = rpc.Typed[HoldsRequest, HoldsReply]{Method: rpc.Method{
	ID: 194, Name: "index.holds", Level: level.Fourth, ReadOnly: true, MaxRequest: MaxDoubts << 7, MaxReply: MaxDoubts << 5,
}}

// Shown names one body of a record. A kept record goes by the key and stamp that it had while it was current.
type Shown struct {
	_     struct{} `cbor:",toarray"`
	Key   record.Key
	Stamp record.Stamp
	Print record.Print
	Spent bool // a seat may have dropped it
}

// HoldsRequest asks about up to MaxDoubts records.
type HoldsRequest struct {
	Source  Source  `cbor:"1,keyasint,omitzero"`
	Records []Shown `cbor:"2,keyasint,omitempty"`
}

// HoldsReply has a word on as many of the records, from the first, as the seat could look up in time. It has none unless
// the host is a seat of the epoch, or that is parked. A Testimony disowns a record that the seat has neither as current nor as kept.
type HoldsReply struct {
	VouchReply
	// Forgetful says that the seat's disk has lost records, so it may lack true ones.
	Forgetful bool `cbor:"5,keyasint,omitempty"`
	// Rebooted says that the seat cannot show that its disk is no old one.
	Rebooted bool `cbor:"6,keyasint,omitempty"`
}
