package quorum

// Seats that get more than they can do answer everything too late, and so waste all their work. A gateway therefore has
// windows for each crowded partition: only so many names may be under way. Further rounds wait here, where that costs the
// seats nothing, and are refused if they wait for long. journal/overloaded-bucket.md has the figures.

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/index/wire"
)

const (
	// A round is slow if it takes slowRound, plus loneSlack divided by the window, plus commitSlack if it stores records.
	// So a gateway that sends little, or has a slow line, is held back last.
	slowRound, loneSlack, commitSlack = 250 * time.Millisecond, 500 * time.Millisecond, 250 * time.Millisecond
	// A slow round leaves this share of the window.
	keptShare = 0.6
	// The window ends once no round has been slow for windowLife. A seat's word that it is crowded counts for as long.
	windowLife = 5 * time.Second
	// A round is refused once it has waited for longestWait while others got through. It outwaits a change of seats.
	longestWait = 2 * time.Second
)

// ErrOverloaded is an ErrNoQuorum. Nothing has been sent.
var ErrOverloaded = fmt.Errorf("%w (they have more requests than they can answer: try again soon)", ErrNoQuorum)

// window is safe for concurrent use.
type window struct {
	mu      sync.Mutex
	size    float64 // zero while there is no limit
	open    int     // names under way
	shrunk  time.Time
	crowded time.Time // when a seat last said so
	waiting []*waiter // oldest first
}

type waiter struct {
	names  int
	since  time.Time
	answer chan error
}

// sample is what a round has shown of the seats' load.
type sample struct {
	began   time.Time
	stores  bool // or ends a write in another way
	crowded bool // a seat has said that it has many requests
	heldUp  bool // by something else than load: a change of seats, a rival's turn, or the caller
}

// weigh returns how many names a request has. It goes on if it is a later round of a write, which must not wait: the
// seats' work on the first would be lost.
func weigh(request any) (names int, goesOn bool) {
	switch q := request.(type) {
	case wire.GetManyRequest:
		return len(q.Names), false
	case wire.ReserveRequest:
		return 1, q.Stamp.Counter != 0
	case wire.ReserveBatchRequest:
		return len(q.Names), false
	case wire.PutBatchRequest:
		return len(q.Claims), true
	case wire.PutRequest, wire.LiftRequest:
		return 1, true
	}
	return 1, false
}

func (d *Directory) window(p uint16, writes bool) *window {
	d.mu.Lock()
	defer d.mu.Unlock()
	if writes {
		return &d.timetable(p).writeWindow
	}
	return &d.timetable(p).readWindow
}

// enter waits for room. Unless it fails, leave must follow.
func (w *window) enter(ctx context.Context, names int, goesOn bool) error {
	w.mu.Lock()
	if time.Since(w.shrunk) > windowLife && w.open == 0 {
		w.size = 0
	}
	if goesOn || w.hasRoom() && len(w.waiting) == 0 {
		w.open += names
		w.mu.Unlock()
		return nil
	}
	mine := &waiter{names: names, since: time.Now(), answer: make(chan error, 1)}
	w.waiting = append(w.waiting, mine)
	w.mu.Unlock()
	select {
	case err := <-mine.answer:
		return err
	case <-ctx.Done():
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if i := slices.Index(w.waiting, mine); i >= 0 {
		w.waiting = slices.Delete(w.waiting, i, i+1)
		return ctx.Err()
	}
	return <-mine.answer
}

func (w *window) hasRoom() bool { return w.size == 0 || float64(w.open) < w.size }

// leave ends a round, and lets others in. failed says that it has found no quorum.
func (w *window) leave(names int, s sample, failed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if s.crowded {
		w.crowded = time.Now()
	}
	if !s.heldUp {
		w.adapt(names, s)
	}
	w.open -= names
	for len(w.waiting) > 0 {
		first := w.waiting[0]
		switch {
		case time.Since(first.since) > longestWait && (failed || !s.heldUp && s.began.After(first.since)):
			first.answer <- ErrOverloaded
		case w.hasRoom():
			w.open += first.names
			first.answer <- nil
		default:
			return
		}
		w.waiting = w.waiting[1:]
	}
}

func (w *window) adapt(names int, s sample) {
	used := float64(w.open)
	if w.size > 0 {
		used = min(used, w.size)
	}
	limit := slowRound + time.Duration(float64(loneSlack)/max(used, 1))
	if s.stores {
		limit += commitSlack
	}
	crowded, slow := time.Since(w.crowded) < windowLife, time.Since(s.began) > limit
	switch {
	case slow && crowded && s.began.After(w.shrunk): // an earlier round says nothing of the present size
		w.size, w.shrunk = max(used*keptShare, 1), time.Now()
	case slow || w.size == 0:
	case crowded:
		w.size += float64(names) / w.size / 2
	default:
		w.size += float64(names)
	}
}
