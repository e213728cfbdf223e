// Package retries decides when a request that overload has refused is served after all.
package retries

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
)

const (
	// Modest is the most requests that a program can run at once and be sure to lose none.
	Modest = 128
	// Within covers clients' first pause after a 503, of which s3cmd's 3 s is the longest.
	Within = 5 * time.Second
	// refusalsKept is that long of a gateway's refusals at its busiest.
	refusalsKept = 2048
	// After mostAttempts refusals a name starts afresh, or new requests for it would pass for retries for ever.
	mostAttempts = 3
	// A spell of refusals ends with a lull as long as itself, within these limits.
	shortestLull, longestLull = time.Second, 5 * time.Second
	// A gate takes on maxRetries retries at once, more than even a tuned client runs. They wait in the
	// gateway, where they delay nobody else, for at most retryPatience. Only retryTurns of them read at a time.
	maxRetries, retryPatience, retryTurns = Modest, 30 * time.Second, 4
	// fewRetries is how many may be in progress for a first retry to be served without a lull.
	fewRetries = 32
)

var errHeld = fmt.Errorf("%w: the cooperative is still overloaded, and new requests keep coming", object.ErrOverloaded)

// Name is what a request's retry is known by.
type Name struct{ Op, Bucket, Key, Range, Part string }

// Gate makes overload cost a client that slows down one retry, and never its transfer. The aws cli
// tries only three times, so with half of all reads refused it would lose one file in eight.
//
// A retry is held until the gateway has stopped refusing the program's new requests, and is then not refused again. A backup client
// runs a fixed number of requests, so holding them soon brings that lull about. A program that keeps adding
// requests never does, and serving its retries would make every answer late.
type Gate struct {
	turns     *semaphore.Weighted
	entered   atomic.Int32
	held      atomic.Int32 // in progress
	overflows atomic.Int64 // retries beyond maxRetries
	prompt    budget.Retry
	allowance allowance

	mu          sync.Mutex
	recent      *simplelru.LRU[Name, awaited] // by where a read starts, or by the name of a write
	began, last time.Time                     // of the latest spell
	spells      int
}

// awaited is the requests of one name whose retries are still to come.
type awaited struct {
	at                 time.Time
	requests, attempts int
}

// New makes a Gate.
func New() *Gate {
	recent, _ := simplelru.NewLRU[Name, awaited](refusalsKept, nil) // fails only for a size below one
	return &Gate{recent: recent, turns: semaphore.NewWeighted(retryTurns), prompt: budget.Retry{Share: 0.1, PerSecond: 0.2, Burst: 6}}
}

// Enter counts a request of any kind until leave is called, and reports whether the program is within Modest.
func (r *Gate) Enter() (modest bool, leave func()) {
	return r.entered.Add(1) <= Modest, func() { r.entered.Add(-1) }
}

// Begun wraps the failure of a request that cannot be run again, as it has begun its answer or its body.
type Begun struct{ Err error }

func (b Begun) Error() string { return b.Err.Error() }
func (b Begun) Unwrap() error { return b.Err }

// Admit runs a request, once its turn has come if it is a retry. Retries that read take turns until run calls flowing.
func (r *Gate) Admit(ctx context.Context, name Name, reads bool, run func(ctx context.Context, flowing func()) error) (err error) {
	attempts := r.claim(name)
	if attempts == 0 {
		err = run(ctx, func() {})
		if errors.Is(err, object.ErrOverloaded) && !errors.As(err, new(Begun)) && !r.allowance.spend(ctx) {
			r.refusing() // the program could not try again, so the gate makes its last attempt for it
			err = r.retry(ctx, mostAttempts-1, reads, run)
		}
	} else {
		defer r.allowance.begin()()
		err = r.retry(ctx, attempts, reads, run)
	}
	if errors.Is(err, object.ErrOverloaded) || attempts > 0 && err != nil { // a retry that ran out of time keeps its standing
		r.add(name, attempts+1)
	} else if attempts == 0 {
		r.prompt.Earn()
	}
	return err
}

// pending needs r.mu.
func (r *Gate) pending(name Name) awaited {
	if e, _ := r.recent.Peek(name); e.requests > 0 && time.Since(e.at) < Within {
		return e
	}
	return awaited{}
}

// claim returns how often a request has been refused before.
func (r *Gate) claim(name Name) (attempts int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := r.pending(name)
	if e.requests > 0 {
		e.requests--
		r.recent.Add(name, e)
	}
	return e.attempts
}

func (r *Gate) add(name Name, attempts int) {
	if attempts == 1 {
		r.refusing()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if attempts < mostAttempts {
		r.recent.Add(name, awaited{at: time.Now(), requests: r.pending(name).requests + 1, attempts: attempts})
	}
}

// refusing begins or prolongs a spell.
func (r *Gate) refusing() {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if r.untilLull() <= 0 {
		r.began, r.spells = now, r.spells+1
	}
	r.last = now
}

// untilLull needs r.mu.
func (r *Gate) untilLull() time.Duration {
	return min(max(r.last.Sub(r.began), shortestLull), longestLull) - time.Since(r.last)
}

func (r *Gate) retry(ctx context.Context, attempts int, reads bool, run func(context.Context, func()) error) error {
	leave := sync.OnceFunc(func() { r.held.Add(-1) })
	defer leave()
	if r.held.Add(1) > maxRetries {
		r.overflows.Add(1)
		return errHeld
	}
	waiting, cancel := context.WithTimeout(ctx, retryPatience)
	defer cancel()
	if !r.awaitLeave(waiting, attempts) {
		return errHeld
	}
	flowing := leave
	if !reads {
		leave()
	} else if r.turns.Acquire(waiting, 1) == nil {
		flowing = sync.OnceFunc(func() { r.turns.Release(1); leave() })
		defer flowing()
	}
	return run(object.AsRetry(ctx), flowing)
}

// awaitLeave holds a retry, and reports whether it is to be served.
func (r *Gate) awaitLeave(ctx context.Context, attempts int) bool {
	// A few go at once, as they may only be new requests for something popular.
	if r.held.Load() <= fewRetries && r.prompt.Spend(time.Now()) {
		return true
	}
	before := r.overflows.Load()
	if r.awaitLull(ctx) || r.held.Load() <= fewRetries {
		return true
	}
	// Only an overflow proves that the client is adding requests, so nothing less costs it its last attempt.
	return attempts == mostAttempts-1 && r.overflows.Load() == before
}

// awaitLull reports whether the present spell ended before ctx did.
func (r *Gate) awaitLull(ctx context.Context) bool {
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
