package admit

import (
	"context"
	"slices"
	"time"
)

const (
	// inviteLease is how long an invited request keeps its place while it has no block to send. Its client may have
	// stalled.
	inviteLease = time.Second
	// longBody is more than a part or a pack of the usual clients.
	longBody = 32 << 20
	// One more request is invited after each paceSpan in which the line stored steadyPace bytes a second for it and
	// for each of the others. Half of the turns go round, so each then has a block about every 10 s.
	paceSpan, steadyPace = 10 * time.Second, 200 << 10
)

// Request is one request's standing in the queue.
type Request struct {
	queue   *Queue
	overdue *overdue
	end     context.CancelCauseFunc

	line    *line
	moved   func()
	joined  time.Time
	number  uint64          // in order of arrival
	served  uint64          // when it arrived or last had a turn, in the same order
	turns   int             // waiting or on their way
	coming  []chan struct{} // see Announce
	welcome chan struct{}
	lease   *time.Timer // nil unless it was invited
	left    bool
	long    bool          // its body may hold a place for minutes
	timed   bool          // its client gives up after a while, whatever signs it gets
	calls   chan struct{} // see Fork

	firstSent uint64        // when it first had a turn, in the same order
	doubts    chan struct{} // nil unless it is a write; see Doubts
	refusal   error         // set before refused is closed
	refused   chan struct{}
}

// join adds a request. moved is called when it makes progress, or waits behind work that does.
func (l *line) join(moved func(), bodyLength int64) *Request {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.count++
	return &Request{
		line:    l,
		moved:   moved,
		joined:  time.Now(),
		number:  l.count,
		served:  l.count,
		long:    bodyLength > longBody,
		refused: make(chan struct{}),
		calls:   make(chan struct{}, ownCalls),
	}
}

// Moved records progress that the line does not see. r may be nil.
func (r *Request) Moved() {
	if r != nil {
		r.moved()
	}
}

// Age is how long ago the request came. r may be nil.
func (r *Request) Age() time.Duration {
	if r == nil {
		return 0
	}
	return time.Since(r.joined)
}

// Hurry says, before the request awaits an invitation, that its client cannot be kept waiting for ever.
func (r *Request) Hurry() { r.timed = true }

func (r *Request) leaveLine() {
	l := r.line
	l.mu.Lock()
	defer l.mu.Unlock()
	r.left = true
	if r.lease != nil {
		r.lease.Stop()
	}
	l.outside, l.invited = without(l.outside, r), without(l.invited, r)
	l.invite()
}

// AwaitInvitation waits, in order of asking, until the line can carry the request's body at a steady pace. It is for a
// client that will wait for leave to send, but gives up if it is kept waiting afterwards. Requests that Hurry have a
// queue of their own, and the two take turns.
func (r *Request) AwaitInvitation(ctx context.Context) error {
	l := r.line
	l.mu.Lock()
	r.welcome = make(chan struct{})
	l.outside = append(l.outside, r)
	l.invite()
	l.mu.Unlock()
	return r.await(ctx, r.welcome)
}

// Announce says that another goroutine is about to Take a turn for a block. AwaitTurns counts the block from now on,
// as that goroutine may be slow to start. Call the function when the block has been sent, or has failed.
func (r *Request) Announce() (done func()) {
	if r == nil {
		return func() {}
	}
	l, queued := r.line, make(chan struct{})
	l.mu.Lock()
	defer l.mu.Unlock()
	r.coming = append(r.coming, queued)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if slices.Contains(r.coming, queued) {
			r.arrive(queued)
		}
	}
}

// arrive ends an announcement. It needs l.mu.
func (r *Request) arrive(queued chan struct{}) {
	r.coming = without(r.coming, queued)
	close(queued)
}

// AwaitTurns waits until none of the request's blocks waits for a turn. It is for a client that can be given no sign
// after its last byte, so that little of its body is left to send by then.
func (r *Request) AwaitTurns(ctx context.Context) error {
	for next := r.nextWait(); next != nil; next = r.nextWait() {
		if err := r.await(ctx, next); err != nil {
			return err
		}
	}
	return nil
}

// nextWait returns a channel that is closed when one of the request's blocks has moved up, or nil if all are on their way.
func (r *Request) nextWait() chan struct{} {
	l := r.line
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(r.coming) > 0 {
		return r.coming[0]
	}
	if i := slices.IndexFunc(l.waiting, func(t *Turn) bool { return t.request == r }); i >= 0 {
		return l.waiting[i].granted
	}
	return nil
}

// invite needs l.mu. While long bodies hold every place, a short one has one more.
func (l *line) invite() {
	for len(l.outside) > 0 {
		next, short := l.next(anyRequest), func(r *Request) bool { return !r.long }
		if len(l.invited) >= max(leastInvited, l.limit/perInvited) {
			if slices.ContainsFunc(l.invited, short) {
				return
			} else if next = l.next(short); next < 0 {
				return
			}
		}
		l.admit(next)
	}
}

func anyRequest(*Request) bool { return true }

// next is the place outside of the request to invite, or -1 if none fits. It needs l.mu.
func (l *line) next(fits func(*Request) bool) int {
	if i := slices.IndexFunc(l.outside, func(r *Request) bool { return fits(r) && r.timed != l.timedLast }); i >= 0 {
		return i
	}
	return slices.IndexFunc(l.outside, fits)
}

// admit invites one of those outside. It needs l.mu, as does measure.
func (l *line) admit(i int) {
	r := l.outside[i]
	l.outside, l.invited = slices.Delete(l.outside, i, i+1), append(l.invited, r)
	r.lease, l.timedLast = time.AfterFunc(inviteLease, r.lapse), r.timed
	close(r.welcome)
}

// measure counts a stored block, so that long bodies do not keep others out of a line that could carry them too.
func (l *line) measure(size int) {
	l.paceBytes += size
	span := time.Since(l.paceSince)
	if span < paceSpan {
		return
	}
	if len(l.outside) > 0 && float64(l.paceBytes)/span.Seconds() >= float64((len(l.invited)+1)*steadyPace) {
		l.admit(l.next(anyRequest))
	}
	l.paceBytes, l.paceSince = 0, time.Now()
}

func (r *Request) lapse() {
	l := r.line
	l.mu.Lock()
	defer l.mu.Unlock()
	if r.turns == 0 && !r.left {
		l.invited = without(l.invited, r)
		l.progress(l.outside)
		l.invite()
	}
}

// changeTurns needs l.mu. An invited request holds a place while it has blocks to send.
func (r *Request) changeTurns(by int) {
	l := r.line
	switch r.turns += by; {
	case r.lease == nil || r.left:
	case r.turns == 0:
		r.lease.Reset(inviteLease)
	case !slices.Contains(l.invited, r):
		l.invited = append(l.invited, r)
	}
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}
