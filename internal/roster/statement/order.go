package statement

import (
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// MaxOrders bounds the orders about one laptop, each of which moves blocks.
const MaxOrders = 16

// Order retires a laptop from afar, or calls that off. Its keeper signs it, or their deputy. Of the orders about a
// laptop, that with the highest Serial counts.
type Order struct {
	Laptop identity.Key `cbor:"1,keyasint"`
	Serial uint8        `cbor:"2,keyasint"`
	Retire bool         `cbor:"3,keyasint,omitempty"`
	// Terms is the number of the laptop's own terms. The order ends when the laptop signs others.
	Terms uint8 `cbor:"4,keyasint,omitempty"`
	// Office is the Serial of the statement that named the deputy who signs, and zero for a keeper.
	Office uint8 `cbor:"5,keyasint,omitempty"`
}

// NewOrder takes the recovery key, as a revocation does.
func NewOrder(cooperative roster.Hash, recovery identity.Secret, member identity.Key, o Order) Statement {
	return newSigned(cooperative, recovery, Act{Member: member, Order: &o})
}
