package rpc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keyroute.example/keyroute/internal/health"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// MaxMessage is the largest request or reply.
const MaxMessage = 8 << 20

// MaxNotify is the largest body of a notification.
const MaxNotify = 900

// Errors that a call can end with. After ErrUnreachable, ErrLongReply or a context's error, the handler may
// or may not have run.
var (
	ErrUnreachable = errors.New("peer does not answer")
	ErrDenied      = errors.New("not admitted")
	ErrBusy        = errors.New("peer is overloaded")
	ErrTooLarge    = errors.New("message is larger than the method allows")
	ErrLongReply   = errors.New("reply is larger than the method allows")
	ErrNoMethod    = errors.New("peer does not serve this method")
	ErrClosed      = errors.New("endpoint is closed")
	// ErrStalled is the ErrUnreachable of a peer that is heard from, but gets no further with the call.
	ErrStalled = fmt.Errorf("%w: the call has stalled", ErrUnreachable)
)

// RemoteError is an error that the peer's handler returned. Outcomes that a caller acts on belong
// in the reply instead.
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return "peer: " + e.Message }

// Access says who may call a method. It is checked against the roster on every call.
type Access uint8

// The levels of access. The zero value is the strictest.
const (
	Hosts Access = iota
	Members
	Anyone
)

// Gate returns the strictest level of access that a key has.
type Gate func(identity.Key) Access

// Method describes a call to both its ends.
//
// IDs are fixed by the wire format: 1-15 roster, 16-23 presence, 32-79 index, 80-111 block,
// 112-143 repair.
type Method struct {
	ID         uint8
	Name       string
	Access     Access
	Level      level.Level // that added it; zero for the first
	ReadOnly   bool        // harmless if replayed, so it may ride in a first handshake message
	Lifeline   bool        // a node that is silenced may still call it
	AnyProgram bool        // even one that the level has passed, so that it can learn of that and upgrade
	MaxRequest int         // zero means 64 KiB
	MaxReply   int         // zero means MaxMessage
	// Patience is how long a call may make no progress. With zero, a caller's deadline decides, or else the call's
	// class.
	Patience time.Duration
}

// Call is one request.
type Call struct {
	To     identity.Key
	Method Method
	Class  pace.Class // of the request and of its reply
	Body   []byte     // not copied: leave it alone until the call returns
	Tail   []byte     // follows Body in the request, so that bulk bytes need no copy to get a head
	Punch  bool       // bulk data is likely to follow, so open a direct path meanwhile
	// Progress, if set, is called without blocking whenever more of the call is known to have arrived:
	// sent bytes of the request, received bytes of the reply. Callers use it to hedge.
	Progress func(sent, received int)
}

// Size is the length of the request.
func (c Call) Size() int { return len(c.Body) + len(c.Tail) }

// Handler answers a request on a goroutine of its own. It owns body, and leaves the reply alone after
// returning it. ctx ends if the caller gives up.
type Handler func(ctx context.Context, from identity.Key, body []byte) (reply []byte, err error)

// Endpoint is a node's end of every call. A call to the node's own key runs its handler locally.
type Endpoint interface {
	Self() identity.Key
	// Handle registers the handler of a method.
	Handle(Method, Handler)
	// Call retransmits until the reply is whole, ctx ends, the peer has been silent for a few seconds or the call
	// stalls. Ending ctx stops the transfer at both ends. A large message waits briefly for a bulk path.
	Call(ctx context.Context, call Call) ([]byte, error)
	// Notify sends one unreliable datagram of at most MaxNotify bytes. The handler's reply is discarded.
	Notify(to identity.Key, method Method, body []byte)
	// Path says how the peer is reached, as of the last few tens of milliseconds.
	Path(to identity.Key) mesh.Path
	// Refer tells a peer where a third node is, as it may be about to call that one. It is only a hint.
	Refer(to, third identity.Key)
	// Health says which peers answer. Every call feeds it.
	Health() *health.Table
	// Backlog estimates how long size bytes of a class would take to leave this home if queued now,
	// counting the device's own queue and what siblings and the household take of the line. Small messages
	// overtake large ones, but a size of zero asks for the time to clear the class's whole queue.
	Backlog(class pace.Class, size int) time.Duration
	// SiblingBacklog is how long the line would take to send the live data that the home's other hosts have queued.
	SiblingBacklog() time.Duration
}
