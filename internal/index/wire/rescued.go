package wire

import "keyroute.example/keyroute/internal/rpc"

// PastRescues asks a host which rescues by releases up to 0.4 it holds. See chains/rescued.go.
var PastRescues = rpc.Typed[struct{}, PastRescuesReply]{Method: rpc.Method{
	ID: 159, Name: "index.pastrescues", ReadOnly: true, MaxReply: 32 << 10,
}}

// PastRescuesReply is what a host's index file says.
type PastRescuesReply struct {
	Rescues Rescues `cbor:"1,keyasint,omitempty"`
	NewFile bool    `cbor:"2,keyasint,omitzero"` // no earlier release made it, so it may replace one that held a rescue
}

// Rescues has the number of the last rescue of each partition. It leaves out those that have had none.
type Rescues map[uint16]uint64
