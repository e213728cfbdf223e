// Package serve answers readers, from a host's store or a gateway's cache.
package serve

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// PressedQueue is the queue at which a source asks the readers of a popular block to help.
	PressedQueue = 150 * time.Millisecond
)

// Shelf is where a source keeps blocks: a host's store or a gateway's cache.
type Shelf interface {
	Has(ref block.Ref, end int) bool
	ReadAt(ref block.Ref, p []byte, offset int) error
	Delay() time.Duration
}

// Source answers readers' asks and pulls.
type Source struct {
	Shelf    Shelf
	Endpoint rpc.Endpoint
	Demand   *Demand
	Wants    func(block.Ref, int) bool // nil unless the shelf is a cache
	interest interestInHost
	Overload *overload
}

func (s *Source) Handle(methods SourceMethods) {
	s.Overload = newOverload()
	s.Endpoint.Handle(methods.Ask, func(_ context.Context, from identity.Key, body []byte) ([]byte, error) {
		return s.Answer(from, body, false)
	})
	s.Endpoint.Handle(methods.Pull, func(_ context.Context, from identity.Key, body []byte) ([]byte, error) {
		return s.Answer(from, body, true)
	})
}

func (s *Source) Answer(from identity.Key, body []byte, pull bool) ([]byte, error) {
	var q Query
	if err := codec.Unmarshal(body, &q); err != nil {
		return nil, fmt.Errorf("malformed query: %w", err)
	}
	if q.Offset > block.MaxSize || q.Length > block.MaxSize-q.Offset {
		return nil, errors.New("query is outside any block")
	}
	offset, length := int(q.Offset), int(q.Length)
	popular := s.Demand.Asked(q.Ref.ID, from)
	if !s.Shelf.Has(q.Ref, offset+length) {
		return codec.Marshal(Offer{Status: block.StatusAbsent, Wanted: s.Wants != nil && s.Wants(q.Ref, offset+length) && s.Demand.request(q.Ref.ID)}), nil
	}
	disk := s.Shelf.Delay()
	wait, queue := s.Endpoint.Backlog(pace.Live, length)+disk, s.Endpoint.Backlog(pace.Live, 0)+disk
	o := Offer{Status: block.StatusOK, Wait: block.ToMillis(wait), Hot: popular && queue > PressedQueue}
	// Refusing helps nobody if the line is only slow, or if these bytes would overtake its queue.
	ahead := min(queue, wait-time.Duration(length)*block.UsualByteTime)
	if o.Overloaded = s.Overload.Observe(from, ahead, q.Patience.Duration()); ahead > q.Patience.Duration() {
		o.Status = block.StatusBusy
	}
	if s.Wants == nil {
		if o.Wanted = s.interest.spare(length) && !popular && queue < IdleQueue; q.Patience == OnlyIfSpare && o.Wanted {
			o.Status = block.StatusOK
		} else if q.Patience == OnlyIfSpare {
			o.Status = block.StatusBusy
		}
	}
	if o.Hot {
		o.Peers = s.Demand.sharers(q.Ref.ID, from)
	}
	reply := codec.Marshal(o)
	if !pull || o.Status != block.StatusOK {
		return reply, nil
	}
	head := len(reply)
	reply = slices.Grow(reply, length)[:head+length]
	if s.Shelf.ReadAt(q.Ref, reply[head:], offset) != nil {
		return codec.Marshal(Offer{Status: block.StatusAbsent}), nil //nolint:nilerr // the reader goes elsewhere
	}
	return reply, nil
}
