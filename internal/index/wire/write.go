package wire

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The rounds of a write. Each is harmless if replayed.
var (
	// Reserve is the first. It claims a stamp above all that the seat has stored or reserved.
	Reserve = quorum[ReserveRequest, ReserveReply](rpc.Method{ID: 45, Name: "index.reserve", Access: rpc.Members, ReadOnly: true, MaxReply: record.MaxSize})
	// Put is the second. A stamp never replaces a higher one.
	Put = quorum[PutRequest, PutReply](rpc.Method{
		ID: 34, Name: "index.put", Access: rpc.Members, ReadOnly: true, MaxRequest: record.MaxSize + 32<<10,
	})
)

// Lift ends the barrier of a reservation under which no record has been sent.
var Lift = quorum[LiftRequest, struct{}](rpc.Method{ID: 216, Name: "index.lift", Access: rpc.Members, ReadOnly: true})

// LiftRequest names a reservation by the tie-break of its stamp.
type LiftRequest struct {
	Bucket record.Bucket `cbor:"1,keyasint,omitzero"`
	Name   record.Name   `cbor:"2,keyasint,omitzero"`
	Tie    uint64        `cbor:"3,keyasint,omitzero"`
	Stays  bool          `cbor:"4,keyasint,omitzero"` // the update will reserve again, and keeps its place in the queue
}

// ReserveRequest asks for a stamp of one name.
type ReserveRequest struct {
	Bucket  record.Bucket `cbor:"1,keyasint,omitzero"`
	Name    record.Name   `cbor:"2,keyasint,omitzero"`
	Stamp   record.Stamp  `cbor:"3,keyasint,omitzero"` // with a zero counter, the seat chooses one
	Deletes bool          `cbor:"4,keyasint,omitzero"` // it is for an outcome that the bucket is deleted
	// Countersigns says that the record will bear the sender's own signature too.
	Countersigns bool `cbor:"7,keyasint,omitzero"`
	// Barriers has the seat show its record, and take no other below the stamp. It always does so for a guarded name.
	Barriers bool `cbor:"8,keyasint,omitzero"`
	// Began is when an update did, in Unix nanoseconds. Seats serve the updates of one name in that order.
	Began int64 `cbor:"9,keyasint,omitzero"`
	// Sought, with Barriers, has the seat search the name's past for a write.
	Sought Sought `cbor:"10,keyasint,omitzero"`
}

// ReserveReply is a seat's promise to reserve only higher stamps for the rest of its epoch.
type ReserveReply struct {
	Counter   uint64             `cbor:"1,keyasint,omitzero"`
	Signature identity.Signature `cbor:"2,keyasint,omitzero"` // of the Promise
	Held      GetReply           `cbor:"3,keyasint,omitzero"` // with a barrier: what the seat held once it had set that
	Entry     record.Entry       `cbor:"4,keyasint,omitzero"` // without: that of the record which it holds
	// Eras are those of the bucket's owner, the caller and the named guests, as the seat knows them. It leaves out era 0.
	Eras map[identity.Key]int `cbor:"6,keyasint,omitempty"`
	Seen Seen                 `cbor:"7,keyasint,omitzero"` // as in the Promise
	// Queued says that the seat has promised nothing yet, as an older update is under way.
	Queued bool  `cbor:"8,keyasint,omitzero"`
	Trace  Trace `cbor:"9,keyasint,omitzero"` // of the write that is Sought
}

// PutRequest stores a signed record. Its writer sends a Cert, and a reader who writes it back a Holder.
type PutRequest struct {
	Bucket record.Bucket `cbor:"1,keyasint,omitzero"`
	Body   []byte        `cbor:"2,keyasint,omitzero"`
	Holder *identity.Key `cbor:"3,keyasint,omitzero"` // a seat that has the record
	Cert   Cert          `cbor:"4,keyasint,omitzero"`
	// Earlier lists, from the first on, the stamps under which a conditional record has been sent before. It keeps the parent
	// that it had then, which their certificates bear out.
	Earlier []Attempt `cbor:"5,keyasint,omitempty"`
	// Secures says that the writer stores a locked record again if that may yet lose. Release 0.5 does not.
	Secures bool `cbor:"10,keyasint,omitzero"`
}

// MaxEarlier bounds a PutRequest's Earlier.
const MaxEarlier = 8

// Attempt is a stamp with its certificate.
type Attempt struct {
	_     struct{} `cbor:",toarray"`
	Stamp record.Stamp
	Cert  Cert
}

// PutReply says that the seat has the record or a higher one, unless it is Outranked or Disowned.
type PutReply struct {
	Outranked bool `cbor:"1,keyasint,omitzero"` // it met a barrier, or is locked and may yet lose to a rival
	Disowned  bool `cbor:"2,keyasint,omitzero"` // it is being written back, and was never written in the proper way
}

// MaxLooked is the most records that a seat looks through for one reply.
const MaxLooked = 1 << 15
