package block

import (
	"errors"
	"fmt"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// smallRequest bounds every request that carries no block data.
const smallRequest = 512

// The calls. A method's ID fixes its format: a new format takes a new ID.
var (
	hostSource = sourceMethods{
		ask:  rpc.Method{ID: 80, Name: "block.ask", Access: rpc.Members, ReadOnly: true, MaxRequest: smallRequest},
		pull: rpc.Method{ID: 81, Name: "block.pull", Access: rpc.Members, ReadOnly: true, MaxRequest: smallRequest},
	}
	cacheSource = sourceMethods{
		ask:  rpc.Method{ID: 82, Name: "cache.ask", Access: rpc.Members, ReadOnly: true, MaxRequest: smallRequest},
		pull: rpc.Method{ID: 83, Name: "cache.pull", Access: rpc.Members, ReadOnly: true, MaxRequest: smallRequest},
	}
	fillMethod  = rpc.Method{ID: 84, Name: "cache.fill", Access: rpc.Members, MaxRequest: smallRequest + MaxSize}
	shareMethod = rpc.Typed[Ref, struct{}]{Method: rpc.Method{ID: 85, Name: "block.share", Access: rpc.Members, MaxRequest: smallRequest}}
	doubtMethod = rpc.Typed[Ref, struct{}]{Method: rpc.Method{ID: 86, Name: "block.doubt", Access: rpc.Members, MaxRequest: smallRequest}}

	admitMethod   = rpc.Typed[admitRequest, admitReply]{Method: rpc.Method{ID: 87, Name: "block.admit", Access: rpc.Members, ReadOnly: true, MaxRequest: smallRequest}}
	putMethod     = rpc.Method{ID: 88, Name: "block.put", Access: rpc.Members, MaxRequest: smallRequest + MaxSize}
	copyMethod    = rpc.Method{ID: 89, Name: "block.copy", Access: rpc.Hosts, MaxRequest: smallRequest + MaxSize}
	confirmMethod = rpc.Typed[storeRequest, storeReply]{Method: rpc.Method{ID: 90, Name: "block.confirm", Access: rpc.Hosts, MaxRequest: smallRequest}}
	loadMethod    = rpc.Typed[admitRequest, loadReply]{Method: rpc.Method{ID: 96, Name: "block.load", Access: rpc.Members, ReadOnly: true, MaxRequest: smallRequest}}
	pingMethod    = rpc.Method{ID: 91, Name: "block.ping", Access: rpc.Members, ReadOnly: true, MaxRequest: smallRequest}
)

// sourceMethods are the calls that read from a host's store or from a gateway's cache. Both take a
// query and answer with an offer, which in a successful pull is followed by the bytes.
type sourceMethods struct{ ask, pull rpc.Method }

// status is the outcome of a call.
type status uint8

const (
	statusOK status = iota + 1
	statusAbsent
	statusBusy
	statusFull
	statusQuota
	statusRetiring
	statusConflict
)

// errRetiring is a host's refusal of new blocks when it is leaving.
var errRetiring = errors.New("host takes no new blocks")

var statusErrors = map[status]error{
	statusAbsent: ErrNotHeld, statusBusy: ErrBusy, statusFull: ErrFull, statusQuota: ErrQuota,
	statusRetiring: errRetiring, statusConflict: ErrConflict,
}

func (s status) err() error {
	if err, ok := statusErrors[s]; ok || s == statusOK {
		return err
	}
	return fmt.Errorf("unknown status %d", s)
}

// statusOf turns the errors that have a status into it, and returns any other.
func statusOf(err error) (status, error) {
	if err == nil {
		return statusOK, nil
	}
	for s, known := range statusErrors {
		if errors.Is(err, known) {
			return s, nil
		}
	}
	return 0, err
}

// millis is a short duration on the wire.
type millis uint16

func toMillis(d time.Duration) millis { return millis(min(max(d.Milliseconds(), 0), 1<<16-1)) }

func (m millis) duration() time.Duration { return time.Duration(m) * time.Millisecond }

// query names a run of bytes in a block.
type query struct {
	_              struct{} `cbor:",toarray"`
	Ref            Ref
	Offset, Length uint32
	Patience       millis // the source answers statusBusy rather than queue the bytes for longer
}

// offer is a source's answer to a query.
type offer struct {
	_          struct{} `cbor:",toarray"`
	Status     status
	Wait       millis         // until the last of the bytes would have left
	Overloaded bool           // many readers have found a long queue here, so one that can give up should rather than join one
	Hot        bool           // the source is pressed and many want this block: keep it and share it
	Wanted     bool           // this cache lacks the block and would keep it; this host has uplink to spare
	Peers      []identity.Key // gateways that lately offered to share it
}

type admitRequest struct {
	_    struct{} `cbor:",toarray"`
	Size uint32   // of the first block
}

type admitReply struct {
	_      struct{} `cbor:",toarray"`
	Status status
	Wait   millis // the queue on its uplink
}

type loadReply struct {
	_          struct{} `cbor:",toarray"`
	Wait       millis   // until a block of that size would have been passed on
	Overloaded bool
}

// storeRequest is followed by the block's data, except in a confirm.
type storeRequest struct {
	_      struct{} `cbor:",toarray"`
	Header Header
	Nonce  Nonce
	Pass   []identity.Key // holders that should get a copy from the receiver, best first
}

type storeReply struct {
	_        struct{} `cbor:",toarray"`
	Status   status
	Receipts []Receipt
	Failed   []identity.Key // holders in Pass that did not answer or refused
}

// withData puts a structure in front of bulk bytes.
func withData(head any, data []byte) []byte {
	encoded := codec.Marshal(head)
	return append(append(make([]byte, 0, len(encoded)+len(data)), encoded...), data...)
}
