// Package turns lets only a few readers use the disk at once.
//
// A spinning disk does some 60 reads a second. Each of a commit's writes and flushes would wait behind every read that
// the disk has been given, so a crowd of readers would make a sound disk seem to hang. They wait here instead.
package turns

import (
	"errors"
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// atOnce keeps the disk busy between one reader's read and the next one's.
	atOnce = 2
	// longWait is for one turn. A request takes two or three, so shorter waits leave it quick.
	longWait = 125 * time.Millisecond
)

// ErrLeft means that a reader has stopped waiting.
var ErrLeft = errors.New("the read was given up while it waited for the disk")

// Queue is safe for concurrent use. The zero value is ready.
type Queue struct {
	mu      sync.Mutex
	reading int
	waiting []*waiter // by began
}

type waiter struct {
	began, since time.Time // of its request, and of this wait
	turn         chan struct{}
}

// Reader is one request, which may make many reads.
type Reader struct {
	// Began orders the readers. The oldest goes first, so that under overload some finish, and not all are late.
	Began time.Time
	// It stops waiting once either of these is closed. They may be nil.
	Left, Stalled <-chan struct{}
}

// ReadAt fills p, and returns how long the disk took. What the system has cached needs no turn, where it can tell.
func (q *Queue) ReadAt(r Reader, file io.ReaderAt, p []byte, at int64) (took time.Duration, _ error) {
	if !q.enterIfFree() {
		if readCached(file, p, at) {
			return 0, nil
		}
		if !q.enter(r) {
			return 0, ErrLeft
		}
	}
	defer q.leave()
	began := time.Now()
	_, err := file.ReadAt(p, at)
	return time.Since(began), err
}

// Jammed reports whether a reader has been waiting long for its turn.
func (q *Queue) Jammed() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.ContainsFunc(q.waiting, func(w *waiter) bool { return time.Since(w.since) >= longWait })
}

func (q *Queue) enterIfFree() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	free := q.reading < atOnce
	if free {
		q.reading++
	}
	return free
}

func (q *Queue) enter(r Reader) bool {
	q.mu.Lock()
	if q.reading < atOnce {
		q.reading++
		q.mu.Unlock()
		return true
	}
	mine, place := &waiter{began: r.Began, since: time.Now(), turn: make(chan struct{})}, len(q.waiting)
	for place > 0 && q.waiting[place-1].began.After(r.Began) {
		place--
	}
	q.waiting = slices.Insert(q.waiting, place, mine)
	q.mu.Unlock()
	select {
	case <-mine.turn:
		return true
	case <-r.Left:
	case <-r.Stalled:
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	place = slices.Index(q.waiting, mine)
	if place < 0 { // its turn has come meanwhile
		return true
	}
	q.waiting = slices.Delete(q.waiting, place, place+1)
	return false
}

func (q *Queue) leave() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 {
		q.reading--
		return
	}
	close(q.waiting[0].turn)
	q.waiting = slices.Delete(q.waiting, 0, 1)
}
