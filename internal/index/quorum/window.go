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
	// A round is slow if it takes slowRound, plus loneSlack divided by the window, plus commitSlack if it waits for a commit.
	// So a gateway that sends little, or has a slow line, is held back last.
	slowRound, loneSlack, commitSlack = 250 * time.Millisecond, 500 * time.Millisecond, 750 * time.Millisecond
	// A disk's flush makes a few rounds slow, and a queue all of them. So a window begins only once none has been quick for
	// queueStands. Each slow round then leaves keptShare of it.
	queueStands = 750 * time.Millisecond
	keptShare   = 0.6
	// The window ends once no round has been slow for windowLife. A seat's word that it is crowded counts for as long.
	windowLife = 5 * time.Second
	// A round is refused once it has waited for longestWait while others got through. It outwaits a change of seats.
	longestWait = 2 * time.Second
)

// errOverloaded does not say that a write has had no effect, as an earlier round may have stored it.
var errOverloaded = fmt.Errorf("%w (they have more requests than they can answer: try again soon)", ErrNoQuorum)

// window is safe for concurrent use.
type window struct {
	mu      sync.Mutex
	size    float64 // zero while there is no limit
	open    int     // names under way
	shrunk  time.Time
	quick   time.Time // when a round last was, or none was under way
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
	weight
	began time.Time
	// answered is when enough seats had answered, or zero. A round may wait on after that, for an answer that it likes.
	answered time.Time
	crowded  bool // a seat has said that it has many requests
	heldUp   bool // by something else than load: a change of seats, a rival's turn, or the caller
}

// weight is what a request means to the window.
type weight struct {
	names int
	// goesOn marks a later round of a write. That must not wait, or the seats' work on the first would be lost.
	goesOn bool
	// commits says that seats answer only after a commit, which takes a spinning disk long however few share it.
	commits bool
}

func weigh(request any) weight {
	switch q := request.(type) {
	case wire.GetManyRequest:
		return weight{names: len(q.Names)}
	case wire.ReserveRequest:
		return weight{names: 1, goesOn: q.Stamp.Counter != 0, commits: q.Barriers || q.Name.Guarded()}
	case wire.ReserveBatchRequest:
		return weight{names: len(q.Names), commits: q.Barriers}
	case wire.PutBatchRequest:
		return weight{names: len(q.Bodies), goesOn: true, commits: true}
	case wire.PutRequest:
		return weight{names: 1, goesOn: true, commits: true}
	case wire.LiftRequest:
		return weight{names: 1, goesOn: true}
	}
	return weight{names: 1}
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
func (w *window) enter(ctx context.Context, round weight) error {
	w.mu.Lock()
	if w.open == 0 && time.Since(w.shrunk) > windowLife {
		w.size, w.quick = 0, time.Now()
	}
	if round.goesOn || w.hasRoom() && len(w.waiting) == 0 {
		w.open += round.names
		w.mu.Unlock()
		return nil
	}
	mine := &waiter{names: round.names, since: time.Now(), answer: make(chan error, 1)}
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
func (w *window) leave(s sample, failed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if s.crowded {
		w.crowded = time.Now()
	}
	if !s.heldUp {
		w.adapt(s)
	}
	w.open -= s.names
	for len(w.waiting) > 0 {
		first := w.waiting[0]
		switch {
		case time.Since(first.since) > longestWait && (failed || !s.heldUp && s.began.After(first.since)):
			first.answer <- errOverloaded
		case w.hasRoom():
			w.open += first.names
			first.answer <- nil
		default:
			return
		}
		w.waiting = w.waiting[1:]
	}
}

func (w *window) adapt(s sample) {
	used := float64(w.open)
	if w.size > 0 {
		used = min(used, w.size)
	}
	limit := slowRound + time.Duration(float64(loneSlack)/max(used, 1))
	if s.commits {
		limit += commitSlack
	}
	crowded, took := time.Since(w.crowded) < windowLife, time.Since(s.began)
	if !s.answered.IsZero() {
		took = s.answered.Sub(s.began)
	}
	if took > limit {
		// A round that began before the last step says nothing of the present size.
		if crowded && (w.size > 0 || time.Since(w.quick) > queueStands) && s.began.After(w.shrunk) {
			w.size, w.shrunk = max(used*keptShare, 1), time.Now()
		}
		return
	}
	w.quick = time.Now()
	switch {
	case w.size == 0:
	case crowded && took > slowRound/2 && time.Since(w.shrunk) < windowLife:
		w.size += float64(s.names) / w.size / 2
	default:
		w.size += float64(s.names) / 2
	}
}
