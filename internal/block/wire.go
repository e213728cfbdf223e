package block

import (
	"errors"
	"fmt"
	"time"

	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// SmallRequest bounds every request that carries no block data, but for a report.
const SmallRequest = 512

// SmallReply bounds a reply, but for the block data in it.
const SmallReply = 16 << 10

// The calls that store blocks. Their fields are keyed, so a field can be added without breaking a peer.
var (
	AdmitMethod   = rpc.Typed[AdmitRequest, AdmitReply]{Method: rpc.Method{ID: 87, Name: "block.admit", Access: rpc.Members, ReadOnly: true, MaxRequest: SmallRequest, MaxReply: SmallReply}}
	PutMethod     = rpc.Method{ID: 88, Name: "block.put", Access: rpc.Members, MaxRequest: SmallRequest + MaxSize, MaxReply: SmallReply}
	CopyMethod    = rpc.Method{ID: 89, Name: "block.copy", Access: rpc.Hosts, MaxRequest: SmallRequest + MaxSize, MaxReply: SmallReply}
	ConfirmMethod = rpc.Typed[StoreRequest, StoreReply]{Method: rpc.Method{ID: 90, Name: "block.confirm", Access: rpc.Hosts, MaxRequest: SmallRequest, MaxReply: SmallReply}}
	UsageMethod   = rpc.Typed[UsageRequest, Usage]{Method: rpc.Method{ID: 92, Name: "block.usage", Access: rpc.Hosts, MaxRequest: SmallRequest, MaxReply: SmallReply}}
	TakenMethod   = rpc.Typed[bool, Holding]{Method: rpc.Method{ID: 93, Name: "block.taken", Access: rpc.Members, ReadOnly: true, MaxRequest: SmallRequest, MaxReply: SmallReply}}
	ReportMethod  = rpc.Typed[Report, struct{}]{Method: rpc.Method{ID: 94, Name: "block.report", Access: rpc.Hosts, MaxRequest: 240 * MaxReport, MaxReply: SmallReply}}
	PingMethod    = rpc.Method{ID: 91, Name: "block.ping", Access: rpc.Members, ReadOnly: true, MaxRequest: SmallRequest, MaxReply: SmallReply}
)

// Status is the outcome of a call.
type Status uint8

// The statuses. Those that are not exported are known by their errors.
const (
	StatusOK Status = iota + 1
	StatusAbsent
	StatusBusy
	statusFull
	statusQuota
	statusRetiring
	statusConflict
	statusUncollected
	statusKept
)

// ErrRetiring is a host's refusal of new blocks when it is leaving, or its disk does not work.
var ErrRetiring = errors.New("host takes no new blocks")

var statusErrors = map[Status]error{
	StatusAbsent: ErrNotHeld, StatusBusy: ErrBusy, statusFull: ErrFull, statusQuota: ErrQuota,
	statusRetiring: ErrRetiring, statusConflict: ErrConflict, statusUncollected: ErrUncollected, statusKept: ErrKept,
}

// Err is the error that a status stands for.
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
	for s := statusKept; s > StatusOK; s-- { // so that ErrQuota comes after those that wrap it
		if errors.Is(err, statusErrors[s]) {
			return s, nil
		}
	}
	return 0, err
}

// Millis is a short duration on the wire.
type Millis uint16

// ToMillis rounds a duration down, to at most a minute.
func ToMillis(d time.Duration) Millis { return Millis(min(max(d.Milliseconds(), 0), 1<<16-1)) }

// Duration converts back.
func (m Millis) Duration() time.Duration { return time.Duration(m) * time.Millisecond }

// AdmitRequest asks whether a host would take an upload.
type AdmitRequest struct {
	Total int64 `cbor:"1,keyasint,omitempty"` // bytes of the upload
}

// AdmitReply is a host's answer.
type AdmitReply struct {
	Status     Status `cbor:"1,keyasint,omitempty"`
	Queue      Millis `cbor:"2,keyasint,omitempty"` // on its uplink and its disk
	Wait       Millis `cbor:"3,keyasint,omitempty"` // until the first block would have been passed on; a small one overtakes
	Overloaded bool   `cbor:"4,keyasint,omitempty"`
}

// UsageRequest asks a host how its disk is used.
type UsageRequest struct {
	Fill   float32      `cbor:"1,keyasint,omitempty"` // the caller's own
	Member identity.Key `cbor:"2,keyasint"`           // may be zero
	Live   bool         `cbor:"3,keyasint,omitempty"` // leave out what the member has deleted
}

// Usage is a host's answer.
type Usage struct {
	Fill  float32 `cbor:"1,keyasint,omitempty"` // bytes on its disk, over those at which it refuses new blocks
	Taken int64   `cbor:"2,keyasint,omitempty"` // by the member
	// Excess is the deleted bytes that Taken includes although they were to be left out, as the host has too many of them.
	Excess int64 `cbor:"3,keyasint,omitempty"`
	// Littered says that third copies have taken the host so far past that bound that the member should start no more.
	Littered bool `cbor:"4,keyasint,omitempty"`
	// Kept is the bytes of deleted and overwritten objects that can still be brought back, if Taken leaves them out.
	Kept int64 `cbor:"5,keyasint,omitempty"`
	// Examples come with Kept.
	Examples Examples `cbor:"6,keyasint,omitzero"`
	// LapsedQuota is the largest quota that has been in force, if the roster has forgotten it.
	LapsedQuota int64 `cbor:"7,keyasint,omitempty"`
}

// Report is the bytes of at most MaxReport members on the host that sends it.
type Report map[identity.Key]Holding

// Holding is a member's bytes on one host, as in Usage.
type Holding struct {
	Live     int64    `cbor:"1,keyasint,omitempty"`
	Kept     int64    `cbor:"2,keyasint,omitempty"`
	Examples Examples `cbor:"3,keyasint,omitzero"`
}

// Examples are uploads that each stand for an equal share of a member's live bytes on one host.
type Examples [8]Example

// Example names an upload as the index knows it.
type Example struct {
	_         struct{} `cbor:",toarray"`
	Partition uint16
	Upload    UploadID
}

// Holding is the part of an answer that is remembered while the host sleeps.
func (u Usage) Holding() Holding { return Holding{Live: u.Taken, Kept: u.Kept, Examples: u.Examples} }

// MaxReport keeps a report to a few packets.
const MaxReport = 32

// Duty is what a host must do about a block's other copies, besides storing its own.
type Duty uint8

// The duties. Each concerns the hosts in the request's Pass.
const (
	MakeThird  Duty = iota // after answering, send a copy to the first. The rest have one, or will.
	CheckThird             // only compare the volume later, as every holder of a new block does
	MakeSecond             // before answering, get receipts from two homes, trying them in turn
)

// StoreRequest is followed by the block's data, except in a confirm or a clone.
type StoreRequest struct {
	Header Header         `cbor:"1,keyasint"`
	Nonce  Nonce          `cbor:"2,keyasint"`
	Pass   []identity.Key `cbor:"3,keyasint,omitempty"` // other holders
	Duty   Duty           `cbor:"4,keyasint,omitempty"`
	// Total is the bytes of the upload, while its writer waits for this copy. It is zero in third copies and repair.
	Total int64 `cbor:"5,keyasint,omitempty"`
	// Doubted is those of Pass that have lately failed the writer. They are tried last, however good their paths.
	Doubted []identity.Key `cbor:"6,keyasint,omitempty"`
	// Source, in a clone, is the block of the same volume whose data is to be stored.
	Source *ID `cbor:"12,keyasint,omitempty"`
}

// StoreReply has the answering host's receipt, or for MakeSecond those that it could get.
type StoreReply struct {
	Status   Status         `cbor:"1,keyasint,omitempty"`
	Receipts []Receipt      `cbor:"2,keyasint,omitempty"`
	Failed   []identity.Key `cbor:"3,keyasint,omitempty"` // holders that did not answer in time, or refused
}
