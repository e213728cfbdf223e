package wire

// A batch is the two rounds of many writes to one bucket. Each seat signs all its promises at once, and each record is
// still checked, ordered and answered by itself.

import (
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// A batch has at most MaxBatch writes, whose records have at most MaxBatched bytes each.
const MaxBatch, MaxBatched = 64, 4 << 10

const promisesPurpose = "keyroute index promises v1"

// The rounds of a batch. Each is harmless if replayed.
var (
	ReserveBatch = quorum[ReserveBatchRequest, ReserveBatchReply](rpc.Method{
		ID: 217, Name: "index.reserve_batch", Access: rpc.Members, ReadOnly: true, MaxReply: 2 * MaxBatch * record.MaxSummary,
	})
	// PutBatch says, for each claim, whether the seat now has that record or a higher one.
	PutBatch = quorum[PutBatchRequest, []bool](rpc.Method{
		ID: 218, Name: "index.put_batch", Access: rpc.Members, ReadOnly: true, MaxRequest: 2 * MaxBatch * MaxBatched,
	})
)

// ReserveBatchRequest is a ReserveRequest for each of the names. Their stamps have only tie-breaks.
type ReserveBatchRequest struct {
	Bucket       record.Bucket      `cbor:"1,keyasint,omitzero"`
	Names        []record.NameStamp `cbor:"2,keyasint,omitzero"`
	Countersigns bool               `cbor:"3,keyasint,omitzero"`
	Barriers     bool               `cbor:"4,keyasint,omitzero"`
}

// StampClaim is what a seat has promised for one name. Its times are zero, as one reading stands for the whole batch.
type StampClaim struct {
	_     struct{} `cbor:",toarray"`
	Name  record.Name
	Stamp record.Stamp
	Seen  Seen
}

// Clocks are the times in a Seen.
type Clocks struct {
	_                 struct{} `cbor:",toarray"`
	Time, Least, Most int64
}

// At returns what was seen, with these times.
func (s Seen) At(c Clocks) Seen {
	s.Time, s.Least, s.Most = c.Time, c.Least, c.Most
	return s
}

// Promises is what a seat signs for a batch. It stands for a Promise of each claim.
type Promises struct {
	Epoch     uint64          `cbor:"1,keyasint"`
	Device    identity.Key    `cbor:"2,keyasint"`
	Bucket    record.BucketID `cbor:"3,keyasint"`
	Successor roster.Hash     `cbor:"4,keyasint,omitzero"`
	Time      Clocks          `cbor:"5,keyasint"`
	Claims    []StampClaim    `cbor:"6,keyasint"`
}

// Sign makes a seat's signature.
func (p Promises) Sign(seat identity.Secret) identity.Signature {
	return seat.Sign(promisesPurpose, codec.Marshal(p))
}

// SignedBy checks a seat's signature.
func (p Promises) SignedBy(seat identity.Key, signature identity.Signature) bool {
	return seat.Verify(promisesPurpose, codec.Marshal(p), signature)
}

// ReserveBatchReply has a claim and an entry for each name. Its other fields are as in a ReserveReply.
type ReserveBatchReply struct {
	Time      Clocks               `cbor:"1,keyasint,omitzero"`
	Claims    []StampClaim         `cbor:"2,keyasint,omitzero"`
	Signature identity.Signature   `cbor:"3,keyasint,omitzero"` // of the Promises
	Entries   []record.Entry       `cbor:"4,keyasint,omitzero"`
	Eras      map[identity.Key]int `cbor:"5,keyasint,omitempty"`
	// Held has each name's record if there are barriers, but no body of over MaxBatched bytes.
	Held []GetReply `cbor:"6,keyasint,omitempty"`
}

// BatchPledge is one seat's part of a batch's certificate. Seats mostly promise the same, so only the differences are sent.
type BatchPledge struct {
	_         struct{} `cbor:",toarray"`
	Time      Clocks
	Differs   map[uint8]StampClaim // by their place in the batch
	Signature identity.Signature
}

// Pledge returns the seat's pledge, for a request that has these claims.
func (r ReserveBatchReply) Pledge(common []StampClaim) BatchPledge {
	pledge := BatchPledge{Time: r.Time, Signature: r.Signature, Differs: map[uint8]StampClaim{}}
	for i, claim := range r.Claims {
		if claim != common[i] {
			pledge.Differs[uint8(i)] = claim
		}
	}
	return pledge
}

// Claims undoes ReserveBatchReply.Pledge.
func (p BatchPledge) Claims(common []StampClaim) []StampClaim {
	claims := slices.Clone(common)
	for i, claim := range p.Differs {
		if int(i) < len(claims) {
			claims[i] = claim
		}
	}
	return claims
}

// PutBatchRequest stores some of the records that a batch has reserved stamps for.
type PutBatchRequest struct {
	Bucket  record.Bucket         `cbor:"1,keyasint,omitzero"`
	Epoch   uint64                `cbor:"2,keyasint,omitzero"`
	Claims  []StampClaim          `cbor:"3,keyasint,omitzero"`
	Pledges map[uint8]BatchPledge `cbor:"4,keyasint,omitzero"`  // by the seat's place in the epoch
	Bodies  [][]byte              `cbor:"5,keyasint,omitzero"`  // one for each claim; empty if it is not sent now
	Secures bool                  `cbor:"10,keyasint,omitzero"` // as in a PutRequest
}

// IsUnpledged reports whether the records' endorsements are to stand for the batch's certificate. See Cert.ForPut.
func (q PutBatchRequest) IsUnpledged() bool { return len(q.Claims) == 0 && len(q.Pledges) == 0 }
