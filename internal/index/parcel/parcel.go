// Package parcel spares a gateway's uplink the sending of one request to every seat.
//
// The gateway sends the request once, as a parcel, to one seat, the courier. That passes it on to the others. The gateway
// then sends each seat only the parcel's hash, and gets that seat's own answer. So a courier can delay a request, but it can
// neither change one, nor make one in a gateway's name, nor answer for another seat. A seat that has not got the parcel in
// time is sent the request itself.
package parcel

import (
	"crypto/sha256"
	"time"

	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// A parcel has from leastSize to mostSize bytes.
	leastSize, mostSize = 256, 640 << 10
	// Hosts' uplinks are scarcer than members', and the detour takes time. So a gateway sends all the copies itself, unless
	// they would keep its line busy for worthwhile, or are part of a job.
	worthwhile = 40 * time.Millisecond
	// A host declines to be a courier if its own line has more to do than busyCourier.
	busyCourier = 250 * time.Millisecond
	// A seat waits for a parcel for leastPatience, and for as long as the copies take at slowLine bytes a second.
	leastPatience, slowLine = 400 * time.Millisecond, 1 << 20
	// Parcels wait for shelfLife to be claimed, and take heldBytes at most.
	shelfLife, heldBytes = 15 * time.Second, 4 << 20
	// urgentBytes is the most that a courier sends ahead of objects' bytes, for one parcel.
	urgentBytes = 32 << 10
)

// The calls. They are harmless if replayed, as the requests in parcels must be.
var (
	// Hand reports whether the seat will pass the parcel on.
	Hand = rpc.Typed[Parcel, bool]{Method: rpc.Method{
		ID: 220, Name: "index.hand", Access: rpc.Members, ReadOnly: true, MaxRequest: mostSize + 1<<10, MaxReply: 64,
	}}
	// Pass is how it does.
	Pass = rpc.Typed[[]byte, struct{}]{Method: rpc.Method{
		ID: 221, Name: "index.pass", ReadOnly: true, MaxRequest: mostSize + 1<<10, MaxReply: 64,
	}}
	// Claim has a seat serve a parcel as the caller's request.
	Claim = rpc.Typed[Label, Receipt]{Method: rpc.Method{
		ID: 222, Name: "index.claim", Access: rpc.Members, ReadOnly: true, MaxRequest: 64, MaxReply: 1 << 20,
	}}
)

// Parcel is an encoded request for a partition's seats.
type Parcel struct {
	_         struct{} `cbor:",toarray"`
	Partition uint16
	Body      []byte
}

type hash [sha256.Size]byte

// Label names a parcel, and the method that it is a request for.
type Label struct {
	_      struct{} `cbor:",toarray"`
	Method uint8
	Hash   hash
	// WaitMillis is how long the seat should wait for it.
	WaitMillis uint16
}

// Receipt has the method's reply, if the parcel had come.
type Receipt struct {
	_      struct{} `cbor:",toarray"`
	Served bool
	Reply  []byte
}

// classOf is how the copies of a parcel travel between seats.
func classOf(body []byte, seats []identity.Key) pace.Class {
	if len(body)*len(seats) <= urgentBytes {
		return pace.Index
	}
	return pace.Live
}
