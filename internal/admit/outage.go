package admit

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/wake"
)

// askEvery spaces the questions that failures raise, so that a client which keeps failing does not fill the line with
// them.
const askEvery = 5 * time.Second

// Doubts tells a write whenever another has failed while this one is queued. It should then check that what it depends
// on is within reach, and call Refuse if not. So an outage is told to all at once, and not turn by turn, and yet no
// request is refused for another's trouble.
func (r *Request) Doubts() <-chan struct{} {
	r.line.mu.Lock()
	defer r.line.mu.Unlock()
	if r.doubts == nil {
		r.doubts = make(chan struct{}, 1)
	}
	return r.doubts
}

// Refuse ends the request's waits for the line with an error.
func (r *Request) Refuse(err error) {
	r.line.mu.Lock()
	defer r.line.mu.Unlock()
	if r.refusal == nil {
		r.refusal = err
		close(r.refused)
	}
}

// Failed records that the hosts could not serve the request.
func (r *Request) Failed() {
	l := r.line
	l.mu.Lock()
	defer l.mu.Unlock()
	if r.doubts == nil || r.refusal != nil {
		return
	}
	l.futile = l.futile || r.firstSent > l.lastStored
	if time.Since(l.askedAt) < askEvery {
		return
	}
	l.askedAt = time.Now()
	for _, other := range l.queued() {
		wake.Signal(other.doubts)
	}
}

// await waits for the request's place in a queue to come up.
func (r *Request) await(ctx context.Context, ready <-chan struct{}) error {
	select {
	case <-ready:
		return nil
	case <-r.refused:
		return r.refusal
	case <-ctx.Done():
		return ctx.Err()
	}
}
