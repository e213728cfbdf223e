// Package admit is the one way in for a gateway's requests. It says when each may begin, shares the uplink among
// them, and tells a request that is slow from one that is stuck.
//
// A request arrives, and then passes up to four waits, in this order:
//
//	Enter            a retry is held until overload has passed; then every request takes one of the places
//	AwaitInvitation  a client that can be kept waiting is given leave to send its body
//	Take             each block of a write has its turn on the line
//	Fork             each of a request's many index calls finds room
//
// The layers below are handed the Request, and call it. It calls nothing of theirs. A nil Request, as of the
// gateway's own background work, waits for nothing.
package admit

import (
	"context"
	"fmt"
	"time"
)

const (
	// Places bounds the requests in progress. The busiest clients keep a few dozen open.
	Places = 256
	// unsignedPlaces are for work that any page in the member's browser can ask for, so that such a page cannot crowd
	// out the member's programs.
	unsignedPlaces = 8
	// placeWait is how long one more request waits for a place before it is told to slow down.
	placeWait = 5 * time.Second
)

// ErrCrowded means that no place came free in time.
var ErrCrowded = fmt.Errorf("this gateway already has %d requests in progress", Places)

// Queue is all of one gateway's requests.
type Queue struct {
	line     *line
	programs *programs
	places   chan struct{}
	reserve  chan struct{} // so that a program which fills the places does not shut out the others
	unsigned chan struct{}
}

// NewQueue makes an empty one.
func NewQueue() *Queue {
	return &Queue{
		line:     newLine(),
		programs: newPrograms(),
		places:   make(chan struct{}, Places),
		reserve:  make(chan struct{}, Modest),
		unsigned: make(chan struct{}, unsignedPlaces),
	}
}

// Arrive adds a request, which must Leave. The context ends with End, or with ErrOverdue once the request has made no
// progress for a while. bodyLength is negative if it is not known.
func (q *Queue) Arrive(ctx context.Context, bodyLength int64) (context.Context, *Request) {
	ctx, end := context.WithCancelCause(ctx)
	watch := newOverdue(end)
	r := q.line.join(watch.moved, bodyLength)
	r.queue, r.overdue, r.end = q, watch, end
	return ctx, r
}

// End ends the request's context, for a cause that its client is told.
func (r *Request) End(cause error) { r.end(cause) }

// Leave is the last call on a request.
func (r *Request) Leave() {
	r.leaveLine()
	r.Pause()
	r.End(nil)
}

// EnterUnsigned waits for one of the places for work that has shown no key. The caller must call exit.
func (q *Queue) EnterUnsigned(ctx context.Context) (exit func(), err error) {
	select {
	case q.unsigned <- struct{}{}:
		return func() { <-q.unsigned }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Claim is what a signed request asks to do.
type Claim struct {
	Program Program
	// Name is what its retry will be known by. It is nil if overload never refuses such a request.
	Name *Name
	// Reads is set if it takes bytes from the laptops. Retries that do take turns, until they are Flowing.
	Reads bool
}

// Outcome is how a try at a request has ended.
type Outcome struct {
	Failed     bool
	Overloaded bool // it failed because overload refused it
	Begun      bool // it has begun its answer or its body, and so cannot be tried again
}

// Entry is a claim on its way through the queue. Each Enter, whether or not it fails, is followed by an Exit.
type Entry struct {
	request *Request
	gate    *gate
	retries *tries        // nil if it is never refused
	counted bool          // among its program's requests
	held    chan struct{} // where its place is from
}

// Claim begins the Entry of a request whose signature has been checked.
func (r *Request) Claim(c Claim) *Entry {
	e := &Entry{request: r, gate: r.queue.programs.of(c.Program)}
	if c.Name != nil {
		e.retries = e.gate.begin(*c.Name, c.Reads)
	}
	return e
}

// Enter waits until the request may be tried. It reports whether this is a retry that has waited its turn, which
// overload must not refuse again.
func (e *Entry) Enter(ctx context.Context) (retry bool, err error) {
	if e.retries != nil {
		retry, err = e.retries.await(ctx)
		if err != nil {
			return false, err
		}
	}
	if retry {
		e.request.Moved() // it has been held, and only now begins
	}
	e.counted = true
	modest := e.gate.entered.Add(1) <= Modest
	e.held, err = e.request.queue.takePlace(ctx, modest)
	return retry, err
}

// takePlace returns where the place is from. Only a modest program may use the reserve.
func (q *Queue) takePlace(ctx context.Context, modest bool) (chan struct{}, error) {
	select {
	case q.places <- struct{}{}:
		return q.places, nil
	default:
	}
	var reserve chan struct{}
	if modest {
		reserve = q.reserve
	}
	select {
	case q.places <- struct{}{}:
		return q.places, nil
	case reserve <- struct{}{}:
		return reserve, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(placeWait):
		return nil, ErrCrowded
	}
}

// Flowing says that the bytes of a read have begun to come.
func (e *Entry) Flowing() {
	if e.retries != nil {
		e.retries.release()
	}
}

// Exit gives the place back. It reports whether the request is to Enter again, because it was refused and its program
// could not repeat it.
func (e *Entry) Exit(ctx context.Context, o Outcome) (again bool) {
	if e.held != nil {
		<-e.held
		e.held = nil
	}
	if e.counted {
		e.gate.entered.Add(-1)
		e.counted = false
	}
	return e.retries != nil && e.retries.end(ctx, o)
}
