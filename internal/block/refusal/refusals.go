// Package refusal holds the retries of requests that a gateway has refused.
package refusal

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/contact"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// RetryWithin covers clients' first pause after a 503, of which s3cmd's 3 s is the longest.
	RetryWithin = 5 * time.Second
	// refusalsKept is that long of a gateway's refusals at its busiest.
	refusalsKept = 2048
	// After mostAttempts refusals a name starts afresh, or new requests for it would pass for retries for ever.
	mostAttempts = 3
	// A spell of refusals ends with a lull as long as itself, within these limits.
	shortestLull, longestLull = time.Second, 5 * time.Second
	// A gateway takes on maxRetries retries at once, more than even a tuned client runs. They wait in the
	// gateway, where they delay nobody else, for at most retryPatience. Only retryTurns of them read at a time.
	maxRetries, retryPatience, retryTurns = 128, 30 * time.Second, 4
	// fewRetries is how many may be in progress for a first retry to be served without a lull.
	fewRetries = 32
)

// Refusals makes shedding cost a client that slows down one retry, and never its transfer. The aws cli
// tries only three times, so with half of all reads refused it would lose one file in eight.
//
// A retry is held until the gateway has stopped refusing new requests, and is then not shed. A backup client
// runs a fixed number of requests, so holding them soon brings that lull about. A program that keeps adding
// requests never does, and serving its retries would make every answer late.
type Refusals struct {
	turns     *semaphore.Weighted
	retries   atomic.Int32 // in progress
	overflows atomic.Int64 // retries beyond maxRetries
	prompt    contact.Budget

	mu          sync.Mutex
	recent      *simplelru.LRU[any, awaited] // by where a read starts, or by the name of a write
	began, last time.Time                    // of the latest spell
	spells      int
}

// awaited is the requests of one name whose retries are still to come.
type awaited struct {
	at                 time.Time
	requests, attempts int
}

func New() *Refusals {
	recent, _ := simplelru.NewLRU[any, awaited](refusalsKept, nil) // fails only for a size below one
	return &Refusals{recent: recent, turns: semaphore.NewWeighted(retryTurns)}
}

// Admit runs a request, and tells it whether it is a retry that must not be shed.
func (r *Refusals) Admit(ctx context.Context, name any, run func(retried bool) error) (err error) {
	attempts := r.claim(name)
	if attempts == 0 {
		err = run(false)
	} else {
		err = r.retry(ctx, attempts, run)
	}
	if errors.Is(err, block.ErrBusy) || attempts > 0 && err != nil { // a retry that ran out of time keeps its standing
		r.add(name, attempts+1)
	} else if attempts == 0 {
		r.prompt.Earn()
	}
	return err
}

// pending needs r.mu.
func (r *Refusals) pending(name any) awaited {
	if e, _ := r.recent.Peek(name); e.requests > 0 && time.Since(e.at) < RetryWithin {
		return e
	}
	return awaited{}
}

// claim returns how often a request has been refused before.
func (r *Refusals) claim(name any) (attempts int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := r.pending(name)
	if e.requests > 0 {
		e.requests--
		r.recent.Add(name, e)
	}
	return e.attempts
}

func (r *Refusals) add(name any, attempts int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if attempts < mostAttempts {
		r.recent.Add(name, awaited{at: now, requests: r.pending(name).requests + 1, attempts: attempts})
	}
	if attempts == 1 {
		if r.untilLull() <= 0 {
			r.began, r.spells = now, r.spells+1
		}
		r.last = now
	}
}

// untilLull needs r.mu.
func (r *Refusals) untilLull() time.Duration {
	return min(max(r.last.Sub(r.began), shortestLull), longestLull) - time.Since(r.last)
}

func (r *Refusals) retry(ctx context.Context, attempts int, run func(retried bool) error) error {
	defer r.retries.Add(-1)
	if r.retries.Add(1) > maxRetries {
		r.overflows.Add(1)
		return block.ErrBusy
	}
	waiting, cancel := context.WithTimeout(ctx, retryPatience)
	defer cancel()
	if !r.awaitLeave(waiting, attempts) {
		return block.ErrBusy
	}
	if r.turns.Acquire(waiting, 1) == nil {
		defer r.turns.Release(1)
	}
	return run(true)
}

// awaitLeave holds a retry, and reports whether it is to be served.
func (r *Refusals) awaitLeave(ctx context.Context, attempts int) bool {
	// A few go at once, as they may only be new requests for something popular.
	if r.retries.Load() <= fewRetries && r.prompt.Spend() {
		return true
	}
	before := r.overflows.Load()
	if r.awaitLull(ctx) || r.retries.Load() <= fewRetries {
		return true
	}
	// Only an overflow proves that the client is adding requests, so nothing less costs it its last attempt.
	return attempts == mostAttempts-1 && r.overflows.Load() == before
}

// awaitLull reports whether the present spell ended before ctx did.
func (r *Refusals) awaitLull(ctx context.Context) bool {
	latest := func() (int, time.Duration) {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.spells, r.untilLull()
	}
	present, wait := latest()
	for spell := present; spell == present && wait > 0; spell, wait = latest() {
		if !wake.After(ctx, wait) {
			return false
		}
	}
	return true
}
