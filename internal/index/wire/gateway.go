// Package wire defines the index's calls. A method's ID is its format's version: a new format takes a new ID.
package wire

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The calls that a quorum answers.
var (
	Get     = quorum[GetRequest, GetReply](rpc.Method{ID: 32, Name: "index.get", Access: rpc.Members, ReadOnly: true})
	Compare = quorum[CompareRequest, CompareReply](rpc.Method{ID: 33, Name: "index.compare", Access: rpc.Members, ReadOnly: true})
	// Put is harmless if replayed, as a version never replaces a higher one.
	Put = quorum[PutRequest, struct{}](rpc.Method{
		ID: 34, Name: "index.put", Access: rpc.Members, ReadOnly: true, MaxRequest: record.MaxSize + 1<<10,
	})
	// Unused returns those of the uploads that the seat has no use for.
	Unused = quorum[[]Upload, [][16]byte](rpc.Method{ID: 35, Name: "index.unused", ReadOnly: true})
)

// The calls that help to find a quorum.
var (
	// Exchange leaves both ends with the later of their epochs.
	Exchange = rpc.Typed[News, seat.Chain]{Method: rpc.Method{
		ID: 36, Name: "index.exchange", Access: rpc.Members, ReadOnly: true, MaxRequest: maxChain,
	}}
	// Suspect tells a seat that another has stopped answering.
	Suspect = rpc.Typed[identity.Key, struct{}]{Method: rpc.Method{ID: 37, Name: "index.suspect", Access: rpc.Members, ReadOnly: true}}
	// Inventory lists what a host has of each partition, to plan a rescue.
	Inventory = rpc.Typed[struct{}, []Holding]{Method: rpc.Method{ID: 38, Name: "index.inventory", Access: rpc.Members}}
	// Trail returns the latest links of a partition, without the gaps that a chain has.
	Trail = rpc.Typed[uint16, seat.Chain]{Method: rpc.Method{ID: 47, Name: "index.trail", Access: rpc.Members, ReadOnly: true}}
)

// MaxUploads is the most that one Unused call asks about.
const MaxUploads = 2000

// maxChain bounds a message that carries a chain.
const maxChain = 256 << 10

func quorum[Q, A any](m rpc.Method) rpc.Typed[Request[Q], Reply[A]] {
	return rpc.Typed[Request[Q], Reply[A]]{Method: m}
}

// Status is how a seat dealt with a request.
type Status uint8

// The statuses.
const (
	Unready   Status = iota // it has no seat, or its epoch is ending
	OK                      // it answered as a seat of the reply's epoch
	Behind                  // it has not heard of the request's epoch
	Denied                  // by the bucket's policy
	Expired                 // the record's generation is over
	Rejected                // the record or request is invalid
	OverQuota               // the bucket's owner has no room for the record
)

// Request names the latest epoch that its sender knows. A seat answers in that one or a later one.
type Request[T any] struct {
	_         struct{} `cbor:",toarray"`
	Partition uint16
	Epoch     uint64
	Lead      bool // send contents too, not only versions or digests
	Body      T
}

// Head is the part that all replies share.
type Head struct {
	_      struct{} `cbor:",toarray"`
	Status Status
	Epoch  uint64
	Chain  seat.Chain     // if Epoch is later than the request's
	Policy record.Version // of the bucket
}

// Reply has a body if its status is OK.
type Reply[T any] struct {
	_    struct{} `cbor:",toarray"`
	Head Head
	Body T
}

// GetRequest asks for one name.
type GetRequest struct {
	_      struct{} `cbor:",toarray"`
	Bucket record.Bucket
	Name   record.Name
	Have   record.Version // whose body need not be sent
}

// GetReply is a seat's version of a name.
type GetReply struct {
	_       struct{} `cbor:",toarray"`
	Version record.Version
	Body    []byte
}

// PutRequest stores a signed record.
type PutRequest struct {
	_      struct{} `cbor:",toarray"`
	Bucket record.Bucket
	Body   []byte
	// Holder, in a reader's write-back, is a seat that has the record. If the writer could no longer
	// store it, the receiver takes it from there instead.
	Holder *identity.Key
}

// CompareRequest asks how a seat's range differs from a follower's.
type CompareRequest struct {
	_      struct{} `cbor:",toarray"`
	Bucket record.Bucket
	First  record.Name
	Depth  uint8
	Sum    record.Sum
}

// Outline describes a range that differs: by its children if it is large, else by its versions.
type Outline struct {
	_        struct{} `cbor:",toarray"`
	Children []record.Sum
	Stamps   []record.Stamp
}

// CompareReply has only a Sum if that is the follower's.
type CompareReply struct {
	_       struct{} `cbor:",toarray"`
	Sum     record.Sum
	Outline Outline
	Entries []record.Entry // the lead's guess at what the follower lacks
}

// Upload is a group of blocks that a holder asks about.
type Upload struct {
	_          struct{} `cbor:",toarray"`
	ID         [16]byte
	Generation uint64
}

// News is an epoch, with its proof if the receiver is thought to lack it.
type News struct {
	_         struct{} `cbor:",toarray"`
	Partition uint16
	Epoch     uint64
	Chain     seat.Chain
}

// Holding is what one host has of one partition.
type Holding struct {
	_       struct{} `cbor:",toarray"`
	News    News
	Boot    seat.Boot
	Blank   bool
	Records uint64
}
