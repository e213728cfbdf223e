package wire

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/rpc"
)

// Leave shows a host the records of a laptop that retires. The host sets aside those that it lacks and that have a
// body. It returns the positions of those that it still lacks.
var Leave = rpc.Typed[LeaveRequest, []uint16]{Method: rpc.Method{
	ID: 252, Name: "index.leave", MaxRequest: 2 * record.MaxSize, MaxReply: 4 * MaxFiled,
}}

// LeaveRequest has up to MaxFiled items.
type LeaveRequest struct {
	Partition uint16        `cbor:"1,keyasint,omitzero"`
	Items     []record.Item `cbor:"2,keyasint"`
}
