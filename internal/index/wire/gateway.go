// Package wire defines the index's calls. Their fields are keyed, so a field can be added without breaking a peer.
package wire

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The calls that a quorum answers.
var (
	Get = quorum[GetRequest, GetReply](rpc.Method{ID: 32, Name: "index.get", Access: rpc.Members, ReadOnly: true, MaxReply: record.MaxSize})
	// GetMany is Get for up to MaxBatch names. Even the lead sends only small records.
	GetMany = quorum[GetManyRequest, []GetReply](rpc.Method{
		ID: 219, Name: "index.get_many", Access: rpc.Members, ReadOnly: true, MaxReply: 2 * MaxBatch * SmallRecord,
	})
	// ShutOut succeeds once the epoch lists a revoked device of the caller's member, or if that member can reach nothing there.
	ShutOut = quorum[identity.Key, struct{}](rpc.Method{ID: 199, Name: "index.shut_out", Access: rpc.Members, ReadOnly: true})
	// Unused returns those of the uploads that the seat has no use for.
	Unused = quorum[[]Upload, [][16]byte](rpc.Method{ID: 35, Name: "index.unused", ReadOnly: true, MaxReply: uploadsReply})
)

// The calls that help to find a quorum.
var (
	// Exchange leaves both ends with the later of their epochs.
	Exchange = rpc.Typed[News, seat.Chain]{Method: rpc.Method{
		ID: 36, Name: "index.exchange", Access: rpc.Members, ReadOnly: true, MaxRequest: maxChain, MaxReply: chainReply,
	}}
	// Suspect tells a host that a seat has stopped answering, or that a removed one is still needed.
	Suspect = rpc.Typed[identity.Key, struct{}]{Method: rpc.Method{ID: 37, Name: "index.suspect", Access: rpc.Members, ReadOnly: true, MaxReply: briefReply}}
	// Inventory lists what a host has of each partition.
	Inventory = rpc.Typed[struct{}, []Holding]{Method: rpc.Method{ID: 38, Name: "index.inventory", Access: rpc.Members}}
	// Ailing says whether a host can store nothing just now.
	Ailing = rpc.Typed[struct{}, bool]{Method: rpc.Method{
		ID: 158, Name: "index.ailing", Access: rpc.Members, ReadOnly: true, MaxReply: briefReply,
	}}
	// Trail returns the latest links of a partition, without the gaps that a chain has.
	Trail = rpc.Typed[uint16, seat.Chain]{Method: rpc.Method{ID: 47, Name: "index.trail", Access: rpc.Members, ReadOnly: true, MaxReply: chainReply}}
)

// SmallRecord is the size up to which a seat that is not the lead sends a record that a reader lacks.
const SmallRecord = 2 << 10

// MaxUploads is the most that one Unused call asks about.
const MaxUploads = 2000

// maxChain bounds a message that carries a chain.
const maxChain = 256 << 10

// Bounds on replies. Those that list a partition's records, or all of a host's partitions, may fill a message.
const (
	briefReply   = 1 << 10
	uploadsReply = 256 << 10
	chainReply   = 1 << 20 // far more than a request may carry
)

// quorum takes a method whose MaxReply leaves the head out.
func quorum[Q, A any](m rpc.Method) rpc.Typed[Request[Q], Reply[A]] {
	m.MaxReply += chainReply
	return rpc.Typed[Request[Q], Reply[A]]{Method: m}
}

// Status is how a seat dealt with a request.
type Status uint8

// The statuses.
const (
	Unready     Status = iota // it has no seat, or its epoch is ending
	OK                        // it answered as a seat of the reply's epoch
	Behind                    // it has not heard of the request's epoch
	Denied                    // by the bucket's policy
	Expired                   // the record's generation is over
	Rejected                  // the record or request is invalid
	OverQuota                 // the bucket's owner has no room for the record
	Stale                     // the certificate is of an epoch that has ended, or is too old
	PastFull                  // the writer's kept records have used up their room
	Locked                    // the record would replace one that is locked
	LockTooLong               // for the bucket's owner
)

// Request names the latest epoch that its sender knows. A seat answers in that one or a later one.
type Request[T any] struct {
	Partition uint16 `cbor:"1,keyasint,omitzero"`
	Epoch     uint64 `cbor:"2,keyasint,omitzero"`
	Lead      bool   `cbor:"3,keyasint,omitzero"` // send contents too, not only stamps or digests
	Body      T      `cbor:"4,keyasint,omitzero"`
	Brief     bool   `cbor:"5,keyasint,omitzero"`  // send not even small contents
	Terse     bool   `cbor:"12,keyasint,omitzero"` // leave out a chain that proves itself, as others send it
}

// ReplyHeader is the part that all replies share.
type ReplyHeader struct {
	Status Status       `cbor:"1,keyasint,omitzero"`
	Epoch  uint64       `cbor:"2,keyasint,omitzero"`
	Chain  seat.Chain   `cbor:"3,keyasint,omitzero"`  // if Epoch is later than the request's
	Policy record.Stamp `cbor:"4,keyasint,omitzero"`  // of the bucket
	Floor  uint64       `cbor:"5,keyasint,omitzero"`  // of that policy, or of its closing
	Busy   bool         `cbor:"6,keyasint,omitzero"`  // its answers fill its part of the uplink, so it should be asked last
	Frozen bool         `cbor:"7,keyasint,omitzero"`  // the next epoch is under way
	Hot    bool         `cbor:"17,keyasint,omitzero"` // a crowd uses the partition, so gateways should spare its seats
	// Crowded says that the seat has many requests, so that it may be the reason if a round is slow.
	Crowded bool `cbor:"147,keyasint,omitzero"`
	// Waited says that the request was queued behind another, so its time is no round trip.
	Waited bool `cbor:"16,keyasint,omitzero"`
	// Objector is set if the seat is unready because a device has seen a version which no seat has.
	Objector *identity.Key `cbor:"202,keyasint,omitempty"`
	// Ungranted is set if that policy denies the request. Without it, the roster may be why the request is denied.
	Ungranted *Ungranted `cbor:"9,keyasint,omitempty"`
}

// Ungranted is what a member is told of a bucket whose policy shuts them out.
type Ungranted struct {
	Gone  bool   `cbor:"1,keyasint,omitzero"` // the bucket is deleted
	Floor uint64 `cbor:"2,keyasint,omitzero"` // it rises with each deletion
}

// Reply has a body if its status is OK.
type Reply[T any] struct {
	Header ReplyHeader `cbor:"1,keyasint,omitzero"`
	Body   T           `cbor:"2,keyasint,omitzero"`
}

// GetRequest asks for one name.
type GetRequest struct {
	Bucket record.Bucket `cbor:"1,keyasint,omitzero"`
	Name   record.Name   `cbor:"2,keyasint,omitzero"`
	Have   record.Stamp  `cbor:"3,keyasint,omitzero"` // whose body need not be sent
}

// GetManyRequest has each name with the stamp whose body need not be sent.
type GetManyRequest struct {
	Bucket record.Bucket      `cbor:"1,keyasint,omitzero"`
	Names  []record.NameStamp `cbor:"2,keyasint,omitzero"`
}

// GetReply is a seat's stamp of a name.
type GetReply struct {
	Stamp record.Stamp `cbor:"1,keyasint,omitzero"`
	Body  []byte       `cbor:"2,keyasint,omitzero"`
	Print record.Print `cbor:"3,keyasint,omitzero"` // in place of the body
}

// Printed is the print of the body that the seat has.
func (r GetReply) Printed() record.Print {
	if len(r.Body) > 0 {
		return record.PrintOf(r.Body)
	}
	return r.Print
}

// Outline describes a range that differs: by its children if it is large, else by its stamps.
type Outline struct {
	Children   []record.Sum       `cbor:"1,keyasint,omitzero"`
	NameStamps []record.NameStamp `cbor:"2,keyasint,omitzero"`
}

// Upload is a group of blocks that a holder asks about.
type Upload struct {
	ID         [16]byte `cbor:"1,keyasint,omitzero"`
	Generation uint64   `cbor:"2,keyasint,omitzero"`
	// Member wrote it. It matters only where there are successors, and is zero if the holder does not know.
	Member identity.Key `cbor:"-"`
}

// News is an epoch, with its proof if the receiver is thought to lack it.
type News struct {
	Partition uint16     `cbor:"1,keyasint,omitzero"`
	Epoch     uint64     `cbor:"2,keyasint,omitzero"`
	Chain     seat.Chain `cbor:"3,keyasint,omitzero"`
}

// Holding is what one host has of one partition.
type Holding struct {
	News    News         `cbor:"1,keyasint,omitzero"`
	Boot    seat.Boot    `cbor:"2,keyasint,omitzero"`
	Blank   bool         `cbor:"3,keyasint,omitzero"`
	Sum     record.Sum   `cbor:"4,keyasint,omitzero"`
	Earlier seat.Lineage `cbor:"5,keyasint,omitzero"`
	// Uncompared says that the host proposes nothing, as it may have missed an earlier release's rescue.
	Uncompared bool `cbor:"6,keyasint,omitzero"`
	// Accepted is the next epoch that the host has voted for, if any.
	Accepted *seat.Config `cbor:"7,keyasint,omitzero"`
}
