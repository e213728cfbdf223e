package block

import (
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// PieceSize is how much of a block travels in one piece.
const PieceSize = 32 << 10

// PieceMethod sends part of a block ahead of its StoreRequest, so that a holder can pass it on while the rest arrives.
var PieceMethod = rpc.Method{ID: 97, Name: "block.piece", Access: rpc.Members, MaxRequest: SmallRequest + PieceSize}

// Piece is followed by its bytes.
type Piece struct {
	Nonce Nonce        `cbor:"1,keyasint"`
	Index int          `cbor:"2,keyasint,omitempty"`
	Next  identity.Key `cbor:"3,keyasint"` // to pass it on to, unless zero
}
