package stripe

import (
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
)

// RowMethod takes a RowQuery. A bearer keeps at most one row of a stripe, and the reader cannot know which. So the
// reply is one byte with the row's number, and then its bytes. It is empty if the bearer has none.
var RowMethod = rpc.Method{
	ID: 100, Name: "rows.read", Access: rpc.Members, ReadOnly: true, Level: level.Fourth,
	MaxRequest: block.SmallRequest, MaxReply: block.SmallReply + block.MaxSize,
}

// RowQuery asks for a run of bytes in a row. With no length it asks only whether there is one.
type RowQuery struct {
	Manifest block.Ref `cbor:"1,keyasint"`
	Offset   uint32    `cbor:"2,keyasint,omitempty"`
	Length   uint32    `cbor:"3,keyasint,omitempty"`
}
