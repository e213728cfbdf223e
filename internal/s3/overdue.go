package s3

import (
	"sync"
	"time"
)

// answerWithin is how long a request may make no progress.
const answerWithin = 45 * time.Second

// overdue ends a request that has made no progress for answerWithin.
type overdue struct {
	mu     sync.Mutex
	timer  *time.Timer
	pauses int
}

func newOverdue(end func()) *overdue { return &overdue{timer: time.AfterFunc(answerWithin, end)} }

// moved records progress.
func (o *overdue) moved() { o.change(0) }

// pause stops the clock, as while it is the client that is awaited.
func (o *overdue) pause() { o.change(1) }

// resume undoes a pause, and counts as progress.
func (o *overdue) resume() { o.change(-1) }

func (o *overdue) change(pauses int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.pauses += pauses; o.pauses > 0 {
		o.timer.Stop()
	} else {
		o.timer.Reset(answerWithin)
	}
}
