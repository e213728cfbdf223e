package admit

import (
	"context"
	"errors"
	"sync"
	"time"
)

// answerWithin is how long a request may make no progress.
const answerWithin = 45 * time.Second

// ErrOverdue ends a request that has made no progress for that long.
var ErrOverdue = errors.New("the cooperative's laptops did not answer in time")

// overdue ends a request that has made no progress for answerWithin.
type overdue struct {
	mu     sync.Mutex
	timer  *time.Timer
	pauses int
}

func newOverdue(end context.CancelCauseFunc) *overdue {
	return &overdue{timer: time.AfterFunc(answerWithin, func() { end(ErrOverdue) })}
}

// moved records progress.
func (o *overdue) moved() { o.change(0) }

// Pause stops the wait for progress, as while it is the client that is awaited.
func (r *Request) Pause() { r.overdue.change(1) }

// Resume undoes a Pause, and counts as progress.
func (r *Request) Resume() { r.overdue.change(-1) }

func (o *overdue) change(pauses int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.pauses += pauses
	if o.pauses > 0 {
		o.timer.Stop()
	} else {
		o.timer.Reset(answerWithin)
	}
}
