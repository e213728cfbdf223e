package wake

import (
	"context"
	"sync"
	"time"
)

// Rounds runs one piece of work at a time, and lets callers share it. A caller never shares a round
// that began before it arrived, as that could have missed a change.
type Rounds struct {
	mu         sync.Mutex
	last, next *round // next has not begun
	rested     time.Time
}

type round struct {
	done chan struct{}
	err  error
}

// Join returns the result of the next round, which runs the work of its first caller.
func (r *Rounds) Join(ctx context.Context, work func() error) error {
	r.mu.Lock()
	if r.next == nil {
		r.next = &round{done: make(chan struct{})}
		go r.run(r.last, r.next, work)
		r.last = r.next
	}
	mine := r.next
	r.mu.Unlock()
	select {
	case <-mine.done:
		return mine.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Rest keeps the next round from beginning for a while. All who arrive meanwhile share it.
func (r *Rounds) Rest(d time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rested = time.Now().Add(d)
}

func (r *Rounds) run(before, this *round, work func() error) {
	if before != nil {
		<-before.done
	}
	r.mu.Lock()
	rest := time.Until(r.rested)
	r.mu.Unlock()
	if rest > 0 {
		time.Sleep(rest)
	}
	r.mu.Lock()
	r.next = nil
	r.mu.Unlock()
	this.err = work()
	close(this.done)
}
