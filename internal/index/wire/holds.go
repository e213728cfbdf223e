package wire

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// MaxProof bounds a proof that is kept or checked, as a writer can pad its ticket. That of a whole batch has about 10 KB.
const MaxProof = 32 << 10

// ProofBudget is the size at which a HoldsReply takes no more proofs.
const ProofBudget = 2 << 20

// Holds asks a seat whether it has records that another host has shown.
var Holds = rpc.Typed[HoldsRequest, HoldsReply]{Method: rpc.Method{
	ID: 194, Name: "index.holds", Level: level.Fourth, ReadOnly: true, MaxRequest: MaxDoubts << 7, MaxReply: 2 * ProofBudget,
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
	Proofs  bool    `cbor:"3,keyasint,omitempty"` // the seat is to send the proofs that it has of them
}

// HoldsReply has a word on as many of the records, from the first, as the seat could look up in time. It has none unless
// the host is a seat of the epoch. A Testimony disowns a record that the seat has neither as current nor as kept.
type HoldsReply struct {
	VouchReply
	// Forgetful says that the seat's disk has lost records, so it may lack true ones.
	Forgetful bool `cbor:"5,keyasint,omitempty"`
	// Rebooted says that the seat cannot show that its disk is no old one.
	Rebooted bool     `cbor:"6,keyasint,omitempty"`
	Proofs   [][]byte `cbor:"7,keyasint,omitempty"` // each an encoded Proof
}

// Proof is what a seat was sent with a record, or with a batch of them. Any host that knows the epoch can check it.
type Proof struct {
	Device  identity.Key `cbor:"1,keyasint"` // that was given the promises
	Ticket  Ticket       `cbor:"2,keyasint"` // of a batch, only the epoch
	Earlier []Attempt    `cbor:"3,keyasint,omitempty"`
	// Claims and Pledges are as in a PutBatchRequest.
	Claims  []StampClaim          `cbor:"4,keyasint,omitempty"`
	Pledges map[uint8]BatchPledge `cbor:"5,keyasint,omitempty"`
	// Stamps are those of the records that it is for. They only help to find it.
	Stamps []record.Stamp `cbor:"6,keyasint,omitempty"`
}
