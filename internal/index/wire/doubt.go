package wire

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// MaxDoubts is the most records that one call of Vouch asks about.
const MaxDoubts = 1024

// Vouch asks a seat whether records may have been written in the proper way.
var Vouch = rpc.Typed[VouchRequest, VouchReply]{
	Method: rpc.Method{ID: 80, Name: "index.vouch", ReadOnly: true, MaxRequest: MaxDoubts << 8, MaxReply: MaxDoubts << 5},
}

// Doubt describes a record that a revoked device or a former guest may have signed.
type Doubt struct {
	_      struct{} `cbor:",toarray"`
	Key    record.Key
	Stamp  record.Stamp
	Print  record.Print
	Writer identity.Key
	Device *identity.Key // that has countersigned it
	Spent  bool          // a seat may have dropped it
}

// VouchRequest is for the seats of one epoch.
type VouchRequest struct {
	Source Source  `cbor:"1,keyasint,omitzero"`
	Doubts []Doubt `cbor:"2,keyasint,omitempty"`
}

// VouchReply has a word on each record, if the host is in that epoch and has been its seat throughout, with a sound disk.
type VouchReply struct {
	Epoch       uint64      `cbor:"1,keyasint,omitzero"`
	Testimonies []Testimony `cbor:"2,keyasint,omitempty"`
	Diverged    bool        `cbor:"3,keyasint,omitempty"`
	Slept       bool        `cbor:"4,keyasint,omitempty"` // through some of the epoch
}

// Testimony is what a seat knows of a record.
type Testimony struct {
	_       struct{}     `cbor:",toarray"`
	Disowns bool         // it has neither stored that record or a later one, nor promised for it
	Held    record.Stamp // what it has
}
