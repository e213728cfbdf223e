package serve

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// pressedQueue is the queue from which many readers of one block are a crowd.
	pressedQueue = 150 * time.Millisecond
	// A home's laptops divide its line evenly, so a reply from an idle one delays all that the others have queued.
	// Mostly that is large reads, which have nowhere else to go, so it counts double.
	siblingWeight = 2
	// lanByteTime is a byte's time inside a home, where nothing is paced: a modest Wi-Fi.
	lanByteTime = 50 * time.Nanosecond
)

// Shelf is where a source keeps blocks: a host's store or a gateway's cache.
type Shelf interface {
	// Has reports whether the shelf has a block's bytes up to end.
	Has(ref block.Ref, end int) bool
	ReadAt(ref block.Ref, p []byte, offset int) error
	// Delay estimates how long a read would take if it started now.
	Delay() time.Duration
}

// Source answers readers from a shelf, and refers them to gateways that keep the same blocks.
type Source struct {
	shelf    Shelf
	endpoint rpc.Endpoint
	tracker  *tracker
	loans    *loans
	overload *overload
	onRead   atomic.Pointer[func(block.Ref, bool)]
	roster   atomic.Pointer[roster.Source]
}

// New starts answering on the endpoint.
func New(e rpc.Endpoint, shelf Shelf) *Source {
	s := &Source{shelf: shelf, endpoint: e, tracker: newTracker(), loans: newLoans(), overload: newOverload()}
	e.Handle(PullMethod, s.answer)
	LendMethod.Handle(e, s.loans.serve)
	KeepMethod.Handle(e, func(_ context.Context, from identity.Key, n Notice) (struct{}, error) {
		s.tracker.noticed(time.Now(), from, n)
		if n.Faulty {
			s.loans.complain(time.Now(), s.memberOf(from), from, n.Lender.Key)
		}
		return struct{}{}, nil
	})
	return s
}

// SetRoster tells a broker whose each reader is. Until then each counts as a member of its own.
func (s *Source) SetRoster(members roster.Source) { s.roster.Store(&members) }

func (s *Source) memberOf(reader identity.Key) identity.Key {
	members := s.roster.Load()
	if members == nil {
		return reader
	}
	member, _ := (*members).Current().Owner(reader)
	return member
}

// OnRead sets a function to call once for each read that asks here, whoever sends its bytes in the end.
// lent says whether a gateway has them too.
func (s *Source) OnRead(f func(ref block.Ref, lent bool)) { s.onRead.Store(&f) }

// Overloaded counts the queue that another kind of caller found, and reports whether the source is overloaded.
func (s *Source) Overloaded(caller identity.Key, queue time.Duration) bool {
	return s.overload.observe(time.Now(), caller, queue)
}

func (s *Source) answer(_ context.Context, from identity.Key, body []byte) ([]byte, error) {
	var q Query
	if err := codec.Unmarshal(body, &q); err != nil {
		return nil, fmt.Errorf("malformed query: %w", err)
	}
	if q.Offset > block.MaxSize || q.Length > block.MaxSize-q.Offset {
		return nil, errors.New("query is outside any block")
	}
	o := s.offer(from, q)
	reply := codec.Marshal(o)
	if o.Status != block.StatusOK {
		for _, lender := range o.Lenders { // the reader knows where hosts are, but would have to look these up
			s.endpoint.Refer(from, lender.Key)
		}
		return reply, nil
	}
	head, length := len(reply), int(q.Length)
	reply = slices.Grow(reply, length)[:head+length]
	if s.shelf.ReadAt(q.Ref, reply[head:], int(q.Offset)) != nil {
		o.Status = block.StatusAbsent
		return codec.Marshal(o), nil //nolint:nilerr // the reader goes elsewhere
	}
	return reply, nil
}

func (s *Source) offer(from identity.Key, q Query) Offer {
	now, offset, length := time.Now(), int(q.Offset), int(q.Length)
	held := s.shelf.Has(q.Ref, offset+length)
	o, first := s.tracker.asked(now, q.Ref.ID, from, q.chunks(), held)
	if f := s.onRead.Load(); f != nil && first {
		(*f)(q.Ref, len(o.Lenders) > 0)
	}
	s.loans.add(&o, now, q, from)
	if !held {
		o.Status, o.Crowd = block.StatusAbsent, false
		return o
	}
	wait, whole, byteTime := s.line(from, length)
	queue := wait - time.Duration(length)*byteTime
	wait += s.shelf.Delay()
	// Readers of a popular upload would fill this line, and its spare copies would never leave. So those who
	// could go to a lender are told the wait behind the copies too.
	if q.Ref.ID.Seq > 0 && len(o.Lenders) > 0 && byteTime != lanByteTime {
		wait += max(0, s.endpoint.Backlog(pace.Copy, 0)-whole)
	}
	o.Status, o.Wait, o.ByteNanos = block.StatusOK, block.ToMillis(wait), uint32(byteTime) // a pacer has a least rate
	o.Overloaded = s.overload.observe(now, from, queue)
	o.Crowd, o.Behind = o.Crowd && whole > pressedQueue, block.ToMillis(whole-queue)
	if byteTime != lanByteTime {
		o.Behind = block.ToMillis(whole - queue + siblingWeight*s.endpoint.SiblingBacklog())
	}
	if q.Ask || o.Wait > q.Within || q.Behind > 0 && o.Behind > q.Behind || q.Refer && len(o.Lenders) > 0 {
		o.Status = block.StatusBusy
	}
	return o
}

// line is how long so many bytes would take to leave for a reader, how long the whole queue is, and what each byte
// takes.
func (s *Source) line(reader identity.Key, length int) (wait, whole, byteTime time.Duration) {
	e := s.endpoint
	if e.Path(reader).Kind == mesh.LAN {
		return time.Duration(length) * lanByteTime, 0, lanByteTime
	}
	// Nothing queues ahead of the first class, so the difference is the line's own speed.
	byteTime = (e.Backlog(pace.Control, block.MaxSize) - e.Backlog(pace.Control, 0)) / block.MaxSize
	return e.Backlog(pace.Live, length), e.Backlog(pace.Live, 0), max(byteTime, 1)
}
