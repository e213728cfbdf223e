package rows

import (
	"context"
	"errors"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/stripe"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
)

const (
	// A manifest travels beside its slices, whose third copies also come first. So its maker waits for freshWait.
	freshWait = 2 * time.Second
	// The other host that was sent it looks after deputyWait, in case the maker has gone to sleep.
	deputyWait = 40 * time.Second
	// After so many tries a stripe is left to the surveys. Its upload has probably been given up.
	mostTries = 5
	// maxBacklog bounds memory. Surveys find whatever is left out.
	maxBacklog = 1 << 13
)

var (
	freshRetry = budget.Backoff{First: 5 * time.Second, Max: 10 * time.Minute}

	errTooFew = errors.New("too few bearers have taken a row")
)

// Fresh says that a writer has waited for this host to store a block. Of the two hosts that it waits for, one owes the
// third copy, and that one also makes the rows. It does not block.
func (s *Service) Fresh(ref block.Ref, owesThird bool) {
	switch {
	case !ref.ID.IsManifest():
	case owesThird:
		s.fresh.add(ref, task{due: time.Now().Add(freshWait)})
	default:
		s.fresh.add(ref, task{due: time.Now().Add(deputyWait), deputy: true})
	}
}

// makeUsual gives a new stripe its usual rows. They are as urgent as a third copy, since a stripe without them is
// harder to read than a plain block.
func (s *Service) makeUsual(ctx context.Context, ref block.Ref, deputy bool) error {
	m, err := s.manifest(ref)
	if err != nil {
		return nil //nolint:nilerr // it is repaired like any block, and then surveyed
	}
	made, err := s.makeFresh(ctx, m, placement.UsualRows, queue.Third)
	if err == nil && (made || !deputy) && len(m.Rows) > placement.UsualRows && s.Room.Rows() > placement.UsualRows {
		s.further.add(ref, task{due: time.Now()})
	}
	return err
}

// makeFurther gives it the rows that only empty disks take.
func (s *Service) makeFurther(ctx context.Context, ref block.Ref, _ bool) error {
	m, err := s.manifest(ref)
	if err == nil {
		_, _ = s.makeFresh(ctx, m, block.MaxRows, queue.Parity) // a survey makes up for a failure
	}
	return nil
}

// makeFresh makes up to so many rows. A new stripe has none on a sleeper, so the bearers that are awake take them all.
func (s *Service) makeFresh(ctx context.Context, m stripe.Manifest, most int, rank queue.Rank) (made bool, _ error) {
	circle := s.circle(m.Group)
	wanted := min(most, circle.Rows, len(m.Rows))
	bearers := s.awake(keysOf(circle.Bearers))
	var have lists
	var takers []taker
	// Most rows go to the first bearers, so the rest are asked only if those are full or silent.
	for _, n := range []int{wanted + wanted/2, len(bearers)} {
		have = s.list(ctx, bearers[:min(n, len(bearers))], listRequest{Volume: m.Manifest().Volume, Only: &m.ID})
		takers = assign(m.ID, wanted, bearers, have)
		if len(have.rowsOf(m.ID))+len(takers) >= wanted || n >= len(bearers) {
			break
		}
	}
	if len(takers) == 0 && len(have) < min(wanted, len(circle.Bearers)/2) { // this host may be the one that is cut off
		return false, errTooFew
	}
	return len(takers) > 0, s.mend(ctx, mending{Manifest: m, have: have, takers: takers, rank: rank})
}

// backlog is new stripes that await their rows. One is worked on at a time, which fills a home's uplink.
type backlog struct {
	news chan struct{}

	mu    sync.Mutex
	tasks map[block.Ref]task
}

type task struct {
	due    time.Time
	deputy bool
	tries  int
}

// before has a maker begin with its oldest stripe, and a deputy with its newest. So the two share a long backlog,
// and do not both make the same rows.
func (t task) before(other task) bool {
	if t.deputy != other.deputy {
		return other.deputy
	}
	return t.due.Before(other.due) != t.deputy
}

func newBacklog() *backlog {
	return &backlog{news: make(chan struct{}, 1), tasks: map[block.Ref]task{}}
}

func (l *backlog) add(ref block.Ref, t task) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if old, known := l.tasks[ref]; known && old.deputy || !known && len(l.tasks) < maxBacklog {
		l.tasks[ref] = t
	}
	wake.Signal(l.news)
}

// pending leaves out a deputy's tasks until they are due, as they mostly turn out to be done.
func (l *backlog) pending() (n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, t := range l.tasks {
		if !t.deputy && t.tries == 0 || !t.due.After(time.Now()) {
			n++
		}
	}
	return n
}

// next is the task to do now, or else how long to wait for one.
func (l *backlog) next() (ref block.Ref, first task, wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	wait = 24 * time.Hour
	for other, t := range l.tasks {
		if until := time.Until(t.due); until > 0 {
			wait = min(wait, until)
		} else if wait > 0 || t.before(first) {
			ref, first, wait = other, t, 0
		}
	}
	return ref, first, wait
}

func (l *backlog) run(ctx context.Context, do func(ctx context.Context, ref block.Ref, deputy bool) error) {
	for ctx.Err() == nil {
		ref, t, wait := l.next()
		if wait > 0 {
			wake.AfterOr(ctx, wait, l.news)
			continue
		}
		err := do(ctx, ref, t.deputy)
		t.tries++
		t.due = time.Now().Add(freshRetry.After(t.tries))
		l.mu.Lock()
		if l.tasks[ref] = t; err == nil || t.tries == mostTries {
			delete(l.tasks, ref)
		}
		l.mu.Unlock()
	}
}
