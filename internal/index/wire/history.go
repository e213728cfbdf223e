package wire

import (
	"crypto/sha256"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/rpc"
)

// History returns one page of a bucket's current and kept records. A guest may ask only for its own.
var History = quorum[HistoryRequest, HistoryReply](rpc.Method{
	ID: 187, Name: "index.history", Access: rpc.Members, ReadOnly: true, MaxReply: 2*HistoryPage + 2*record.MaxSize,
})

// Cut is answered only by a seat of a later epoch than the request's. A seat of that one ends it.
var Cut = quorum[CutRequest, struct{}](rpc.Method{ID: 188, Name: "index.cut", Access: rpc.Members, ReadOnly: true})

// CutRequest comes from the owner of a bucket in the partition, unless it Fences.
type CutRequest struct {
	Bucket record.Bucket `cbor:"1,keyasint,omitzero"`
	Epoch  uint64        `cbor:"2,keyasint,omitzero"`
	Fences bool          `cbor:"3,keyasint,omitzero"` // the bucket's policy is of that epoch, and waits for its end
}

// HistoryPage is the bytes at which a page ends.
const HistoryPage = 256 << 10

// MaxNominated is about as many names as fill a page.
const MaxNominated = 512

// HistoryRequest asks for the versions that follow one, in the order of record.NameStamp.Compare.
type HistoryRequest struct {
	Bucket record.Bucket    `cbor:"1,keyasint,omitzero"`
	After  record.NameStamp `cbor:"2,keyasint,omitzero"`
	Last   *record.Name     `cbor:"3,keyasint,omitempty"` // nil for the end of the bucket
	// ChangedAfter, in Unix milliseconds, leaves out the names that have been as they are since then. Zero leaves out none.
	ChangedAfter int64 `cbor:"4,keyasint,omitzero"`
	// Own leaves out the records that the caller's member has not signed.
	Own bool `cbor:"5,keyasint,omitzero"`

	// The rest are from level.Fourth.

	// Sparse says that the names which are left out do not count towards the end of a page. Seats then need not look at them.
	Sparse bool `cbor:"6,keyasint,omitzero"`
	// OrKept has it leave out no name that has a kept record.
	OrKept bool `cbor:"7,keyasint,omitzero"`
	// Only, if set, has the names that are wanted, in order. There are at most MaxNominated.
	Only []record.Name `cbor:"8,keyasint,omitempty"`
}

// HistoryReply has Versions only from a lead.
type HistoryReply struct {
	Versions []Version         `cbor:"1,keyasint,omitempty"`
	Through  *record.NameStamp `cbor:"2,keyasint,omitempty"` // nil if the page reaches the end
	Digest   [32]byte          `cbor:"3,keyasint,omitzero"`  // of the two, as a lead would send them
}

// Version is a current or kept record.
type Version struct {
	_     struct{} `cbor:",toarray"`
	Body  []byte
	Since record.Since // zero if the seat has it as its name's current record
}

// Hash works out the reply's Digest.
func (r HistoryReply) Hash() [32]byte {
	r.Digest = [32]byte{}
	return sha256.Sum256(codec.Marshal(r))
}
