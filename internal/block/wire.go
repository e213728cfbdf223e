package block

import (
	"errors"
	"fmt"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// SmallRequest bounds every request that carries no block data.
const SmallRequest = 512

// The calls. A method's ID fixes its format: a new format takes a new ID.
var (
	AdmitMethod   = rpc.Typed[AdmitRequest, AdmitReply]{Method: rpc.Method{ID: 87, Name: "block.admit", Access: rpc.Members, ReadOnly: true, MaxRequest: SmallRequest}}
	PutMethod     = rpc.Method{ID: 88, Name: "block.put", Access: rpc.Members, MaxRequest: SmallRequest + MaxSize}
	CopyMethod    = rpc.Method{ID: 89, Name: "block.copy", Access: rpc.Hosts, MaxRequest: SmallRequest + MaxSize}
	ConfirmMethod = rpc.Typed[StoreRequest, StoreReply]{Method: rpc.Method{ID: 90, Name: "block.confirm", Access: rpc.Hosts, MaxRequest: SmallRequest}}
	LoadMethod    = rpc.Typed[AdmitRequest, LoadReply]{Method: rpc.Method{ID: 96, Name: "block.load", Access: rpc.Members, ReadOnly: true, MaxRequest: SmallRequest}}
	PingMethod    = rpc.Method{ID: 91, Name: "block.ping", Access: rpc.Members, ReadOnly: true, MaxRequest: SmallRequest}
)

// Status is the outcome of a call.
type Status uint8

const (
	StatusOK Status = iota + 1
	StatusAbsent
	StatusBusy
	statusFull
	statusQuota
	statusRetiring
	statusConflict
)

// ErrRetiring is a host's refusal of new blocks when it is leaving.
var ErrRetiring = errors.New("host takes no new blocks")

var statusErrors = map[Status]error{
	StatusAbsent: ErrNotHeld, StatusBusy: ErrBusy, statusFull: ErrFull, statusQuota: ErrQuota,
	statusRetiring: ErrRetiring, statusConflict: ErrConflict,
}

func (s Status) Err() error {
	if err, ok := statusErrors[s]; ok || s == StatusOK {
		return err
	}
	return fmt.Errorf("unknown status %d", s)
}

// StatusOf turns the errors that have a status into it, and returns any other.
func StatusOf(err error) (Status, error) {
	if err == nil {
		return StatusOK, nil
	}
	for s, known := range statusErrors {
		if errors.Is(err, known) {
			return s, nil
		}
	}
	return 0, err
}

// Millis is a short duration on the wire.
type Millis uint16

func ToMillis(d time.Duration) Millis { return Millis(min(max(d.Milliseconds(), 0), 1<<16-1)) }

func (m Millis) Duration() time.Duration { return time.Duration(m) * time.Millisecond }

type AdmitRequest struct {
	_    struct{} `cbor:",toarray"`
	Size uint32   // of the first block
}

type AdmitReply struct {
	_      struct{} `cbor:",toarray"`
	Status Status
	Wait   Millis // the queue on its uplink
}

type LoadReply struct {
	_          struct{} `cbor:",toarray"`
	Wait       Millis   // until a block of that size would have been passed on
	Overloaded bool
}

// StoreRequest is followed by the block's data, except in a confirm.
type StoreRequest struct {
	_      struct{} `cbor:",toarray"`
	Header Header
	Nonce  Nonce
	Pass   []identity.Key // holders that should get a copy from the receiver, best first
}

type StoreReply struct {
	_        struct{} `cbor:",toarray"`
	Status   Status
	Receipts []Receipt
	Failed   []identity.Key // holders in Pass that did not answer or refused
}

// WithData puts a structure in front of bulk bytes.
func WithData(head any, data []byte) []byte {
	encoded := codec.Marshal(head)
	return append(append(make([]byte, 0, len(encoded)+len(data)), encoded...), data...)
}
