package flow

import (
	"context"
	"time"
)

// askEvery spaces the questions that failures raise, so that a client which keeps failing does not fill the line with them.
const askEvery = 5 * time.Second

// Needs adds a check that what the request's write depends on is within reach. It is run if another write fails while
// this one is queued, and its error ends the wait. So an outage is told to all at once, and not turn by turn, and yet
// no request is refused for another's trouble. The check counts for as long as ctx lasts.
func Needs(ctx context.Context, check func(context.Context) error) {
	r := Of(ctx)
	if r == nil {
		return
	}
	l, running := r.line, false
	l.mu.Lock()
	defer l.mu.Unlock()
	r.checks = append(r.checks, func() {
		if running || ctx.Err() != nil {
			return
		}
		running = true
		go func() {
			err := check(ctx)
			l.mu.Lock()
			defer l.mu.Unlock()
			if running = false; err != nil && ctx.Err() == nil && r.refusal == nil {
				r.refusal = err
				close(r.refused)
			}
		}()
	})
}

// Failed records that the hosts could not serve the request.
func (r *Request) Failed() {
	l := r.line
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(r.checks) == 0 || r.refusal != nil {
		return
	}
	l.futile = l.futile || r.firstSent > l.lastStored
	if time.Since(l.askedAt) < askEvery {
		return
	}
	l.askedAt = time.Now()
	for _, other := range l.queued() {
		for _, start := range other.checks {
			start()
		}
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
