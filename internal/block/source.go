package block

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// pressedQueue is the queue at which a source asks the readers of a popular block to help.
	pressedQueue = 150 * time.Millisecond
	// A source is overloaded once readers have found its queue too long more than refusalRate times a
	// second, beyond a first refusalBurst. That many can wait their turn without lengthening the queue
	// for good, and a long queue alone may be a slow line or one large transfer.
	refusalRate, refusalBurst = 2, 12
	// overloadHold is how long it then stays so. Without it, every spare refusal would let a reader in.
	overloadHold = 3 * time.Second
)

// shelf is where a source keeps blocks: a host's store or a gateway's cache.
type shelf interface {
	has(ref Ref, end int) bool
	ReadAt(ref Ref, p []byte, offset int) error
	delay() time.Duration
}

// source answers readers' asks and pulls.
type source struct {
	shelf    shelf
	endpoint rpc.Endpoint
	demand   *demand
	wants    func(Ref, int) bool // nil unless the shelf is a cache
	interest interestInHost

	mu           sync.Mutex
	refusals     *rate.Limiter
	lastRefused  identity.Key
	overloadedAt time.Time
}

func (s *source) handle(methods sourceMethods) {
	s.refusals = rate.NewLimiter(refusalRate, refusalBurst)
	s.endpoint.Handle(methods.ask, func(_ context.Context, from identity.Key, body []byte) ([]byte, error) {
		return s.answer(from, body, false)
	})
	s.endpoint.Handle(methods.pull, func(_ context.Context, from identity.Key, body []byte) ([]byte, error) {
		return s.answer(from, body, true)
	})
}

// refuse counts a reader that found the queue too long, and reports whether the source is overloaded.
// One reader alone never overloads it: that reader limits its own orders, and waits for them.
func (s *source) refuse(reader identity.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if reader != s.lastRefused && !s.refusals.Allow() {
		s.overloadedAt = time.Now()
	}
	s.lastRefused = reader
	return time.Since(s.overloadedAt) < overloadHold
}

func (s *source) answer(from identity.Key, body []byte, pull bool) ([]byte, error) {
	var q query
	if err := codec.Unmarshal(body, &q); err != nil {
		return nil, fmt.Errorf("malformed query: %w", err)
	}
	if q.Offset > MaxSize || q.Length > MaxSize-q.Offset {
		return nil, errors.New("query is outside any block")
	}
	offset, length := int(q.Offset), int(q.Length)
	popular := s.demand.asked(q.Ref.ID, from)
	if !s.shelf.has(q.Ref, offset+length) {
		return codec.Marshal(offer{Status: statusAbsent, Wanted: s.wants != nil && s.wants(q.Ref, offset+length) && s.demand.request(q.Ref.ID)}), nil
	}
	disk := s.shelf.delay()
	wait, queue := s.endpoint.Backlog(pace.Live, length)+disk, s.endpoint.Backlog(pace.Live, 0)+disk
	o := offer{Status: statusOK, Wait: toMillis(wait), Hot: popular && queue > pressedQueue}
	// Refusing helps nobody if the line is only slow, or if these bytes would overtake its queue.
	if min(queue, wait-time.Duration(length)*usualByteTime) > q.Patience.duration() {
		o.Status = statusBusy
		o.Overloaded = q.Patience.duration() >= shedQueue && s.refuse(from)
	}
	if s.wants == nil {
		if o.Wanted = s.interest.spare(length) && !popular && queue < idleQueue; q.Patience == onlyIfSpare && o.Wanted {
			o.Status = statusOK
		} else if q.Patience == onlyIfSpare {
			o.Status = statusBusy
		}
	}
	if o.Hot {
		o.Peers = s.demand.sharers(q.Ref.ID, from)
	}
	reply := codec.Marshal(o)
	if !pull || o.Status != statusOK {
		return reply, nil
	}
	head := len(reply)
	reply = slices.Grow(reply, length)[:head+length]
	if s.shelf.ReadAt(q.Ref, reply[head:], offset) != nil {
		return codec.Marshal(offer{Status: statusAbsent}), nil //nolint:nilerr // the reader goes elsewhere
	}
	return reply, nil
}
