package wire

import "keyroute.example/keyroute/internal/rpc"

// PastRescues asks a host which rescues by releases up to 0.4 it holds. See chains/legacy_rescued.go.
var PastRescues = rpc.Typed[struct{}, PastRescuesReply]{Method: rpc.Method{
	ID: 159, Name: "index.pastrescues", ReadOnly: true, MaxReply: 32 << 10,
}}

// PastRescuesReply is what a host's index file says. 0.5 and 0.6 also send the key 2.
type PastRescuesReply struct {
	Rescues Rescues `cbor:"1,keyasint,omitempty"`
}

// Rescues has the number of the last rescue of each partition. It leaves out those that have had none.
type Rescues map[uint16]uint64
