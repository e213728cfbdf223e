package block

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// pressedQueue is the queue at which a source asks the readers of a popular block to help.
	pressedQueue = 150 * time.Millisecond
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
	overload *overload
}

func (s *source) handle(methods sourceMethods) {
	s.overload = newOverload()
	s.endpoint.Handle(methods.ask, func(_ context.Context, from identity.Key, body []byte) ([]byte, error) {
		return s.answer(from, body, false)
	})
	s.endpoint.Handle(methods.pull, func(_ context.Context, from identity.Key, body []byte) ([]byte, error) {
		return s.answer(from, body, true)
	})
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
	ahead := min(queue, wait-time.Duration(length)*usualByteTime)
	if o.Overloaded = s.overload.observe(from, ahead, q.Patience.duration()); ahead > q.Patience.duration() {
		o.Status = statusBusy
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
