package parcel

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// Sender is an endpoint for one request that goes to all of a partition's seats.
type Sender struct {
	rpc.Endpoint
	Partition uint16
	Seats     int
	Courier   identity.Key
	Request   any  // what the parcel holds. It must do as well as the request of any call.
	InJob     bool // many more requests will follow, so the line is the limit even while it has no queue

	mu      sync.Mutex
	called  map[identity.Key]bool
	label   Label           // zero if the request is not sent as a parcel
	refused context.Context // ends if the courier does not take it
}

// Call implements rpc.Endpoint. A second call to a seat never relies on the courier.
func (s *Sender) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	if !s.isParcel(ctx, call) {
		return s.Endpoint.Call(ctx, call)
	}
	claiming, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.refused, cancel)()
	receipt, err := Claim.Call(claiming, s.Endpoint, rpc.Call{To: call.To, Class: pace.Index, Progress: call.Progress}, s.label)
	if receipt.Served || err != nil && s.refused.Err() == nil {
		return receipt.Reply, err
	}
	return s.Endpoint.Call(ctx, call)
}

// isParcel hands the first call's request to the courier, if that is worthwhile.
func (s *Sender) isParcel(ctx context.Context, call rpc.Call) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.called == nil {
		s.called = map[identity.Key]bool{}
		if s.isWorthwhile(call.Size()) {
			s.hand(ctx, call)
		}
	}
	again := s.called[call.To]
	s.called[call.To] = true
	return !again && s.label != Label{}
}

func (s *Sender) isWorthwhile(size int) bool {
	if size < leastSize || size > mostSize {
		return false
	}
	return s.InJob || max(s.Backlog(pace.Live, 0), s.Backlog(pace.Live, size*s.Seats)) >= worthwhile
}

func (s *Sender) hand(ctx context.Context, call rpc.Call) {
	var refuse context.CancelFunc
	s.refused, refuse = context.WithCancel(context.Background())
	each := time.Duration(call.Size()) * time.Second / slowLine
	patience := leastPatience + s.Backlog(call.Class, 0) + each
	wait := min(patience+each*time.Duration(s.Seats), shelfLife)
	call.Body = codec.Marshal(s.Request)
	s.label = Label{Method: call.Method.ID, Hash: sha256.Sum256(call.Body)}
	s.label.WaitMillis = uint16(wait.Milliseconds()) //nolint:gosec // shelfLife fits
	go func() {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		how := rpc.Call{To: s.Courier, Class: call.Class, Punch: true}
		taken, err := Hand.Call(ctx, s.Endpoint, how, Parcel{Partition: s.Partition, Body: call.Body})
		if err != nil || !taken {
			refuse()
		}
	}()
}
