package wire

import (
	"keyroute.example/keyroute/internal/index/acks"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// Confirm asks a member's device what it has noted of a partition. Devices run no successors, so the call goes through no
// tunnel.
var Confirm = rpc.Typed[ConfirmRequest, ConfirmReply]{Method: rpc.Method{
	ID: 200, Name: "index.confirm", Level: level.Fourth, ReadOnly: true, MaxRequest: maxChain, MaxReply: 16 * briefReply,
}}

// ConfirmRequest has a chain if the device is to confirm the open leaps of its last epoch. Without one, it binds the device
// to nothing.
type ConfirmRequest struct {
	Key   acks.Key   `cbor:"1,keyasint,omitzero"`
	Chain seat.Chain `cbor:"2,keyasint,omitzero"`
}

// ConfirmReply also says what the device knows of its member, as an old disk has an old roster.
type ConfirmReply struct {
	Entry   acks.Entry     `cbor:"1,keyasint,omitzero"`
	Era     int            `cbor:"2,keyasint,omitzero"`
	Devices []identity.Key `cbor:"3,keyasint,omitzero"`
}
