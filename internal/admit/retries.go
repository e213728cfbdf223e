package admit

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
)

const (
	// Modest is the most requests that a program can run at once and be sure to lose none.
	Modest = 128
	// RetryWithin covers clients' first pause after a 503, of which s3cmd's 3 s is the longest.
	RetryWithin = 5 * time.Second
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

// ErrHeld refuses a retry.
var ErrHeld = errors.New("the cooperative is still overloaded, and new requests keep coming")

// Name is what a request's retry is known by.
type Name struct{ Op, Bucket, Key, Range, Part string }

// gate makes overload cost a client that slows down one retry, and never its transfer. The aws cli
// tries only three times, so with half of all reads refused it would lose one file in eight.
//
// A retry is held until the gateway has stopped refusing the program's new requests, and is then not refused again. A
// backup client runs a fixed number of requests, so holding them soon brings that lull about. A program that keeps
// adding requests never does, and serving its retries would make every answer late.
type gate struct {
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

func newGate() *gate {
	recent, _ := simplelru.NewLRU[Name, awaited](refusalsKept, nil) // fails only for a size below one
	return &gate{
		recent: recent, turns: semaphore.NewWeighted(retryTurns),
		prompt: budget.Retry{Share: 0.1, PerSecond: 0.2, Burst: 6},
	}
}

// tries is one request's way through a gate.
type tries struct {
	gate     *gate
	name     Name
	reads    bool
	refusals int    // before it arrived
	standIn  bool   // the gate is making the program's last attempt for it
	finish   func() // of its share in the program's allowance, if it has one

	mu       sync.Mutex
	isHeld   bool // counted in gate.held
	hasATurn bool
}

func (r *gate) begin(name Name, reads bool) *tries {
	t := &tries{gate: r, name: name, reads: reads, refusals: r.claim(name), finish: func() {}}
	if t.refusals > 0 {
		t.finish = r.allowance.begin()
	}
	return t
}

// await holds a retry until its turn has come. A new request passes at once.
func (t *tries) await(ctx context.Context) (retry bool, err error) {
	g, attempts := t.gate, t.refusals
	if t.standIn {
		attempts = mostAttempts - 1
	}
	if attempts == 0 {
		return false, nil
	}
	t.hold(false)
	if g.held.Add(1) > maxRetries {
		g.overflows.Add(1)
		return false, ErrHeld
	}
	waiting, cancel := context.WithTimeout(ctx, retryPatience)
	defer cancel()
	if !g.awaitLeave(waiting, attempts) {
		return false, ErrHeld
	}
	if !t.reads {
		t.release()
	} else if g.turns.Acquire(waiting, 1) == nil {
		t.hold(true)
	}
	return true, nil
}

func (t *tries) hold(withATurn bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isHeld, t.hasATurn = true, withATurn
}

// release makes room for another retry. It may be called any number of times.
func (t *tries) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.hasATurn {
		t.gate.turns.Release(1)
	}
	if t.isHeld {
		t.gate.held.Add(-1)
	}
	t.isHeld, t.hasATurn = false, false
}

// end notes how a try has ended, and reports whether there is to be another.
func (t *tries) end(ctx context.Context, o Outcome) (again bool) {
	g := t.gate
	t.release()
	isNew := t.refusals == 0 && !t.standIn
	canRepeat := o.Overloaded && !o.Begun
	if isNew && canRepeat && !g.allowance.spend(ctx) {
		g.refusing()
		t.standIn = true
		return true
	}
	// A retry that ran out of time keeps its standing.
	if o.Overloaded || (t.refusals > 0 && o.Failed) {
		g.add(t.name, t.refusals+1)
	} else if t.refusals == 0 {
		g.prompt.Earn()
	}
	t.finish()
	return false
}

// pending needs r.mu.
func (r *gate) pending(name Name) awaited {
	if e, _ := r.recent.Peek(name); e.requests > 0 && time.Since(e.at) < RetryWithin {
		return e
	}
	return awaited{}
}

// claim returns how often a request has been refused before.
func (r *gate) claim(name Name) (attempts int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := r.pending(name)
	if e.requests > 0 {
		e.requests--
		r.recent.Add(name, e)
	}
	return e.attempts
}

func (r *gate) add(name Name, attempts int) {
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
func (r *gate) refusing() {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if r.untilLull() <= 0 {
		r.began, r.spells = now, r.spells+1
	}
	r.last = now
}

// untilLull needs r.mu.
func (r *gate) untilLull() time.Duration {
	return min(max(r.last.Sub(r.began), shortestLull), longestLull) - time.Since(r.last)
}

// awaitLeave holds a retry, and reports whether it is to be served.
func (r *gate) awaitLeave(ctx context.Context, attempts int) bool {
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
func (r *gate) awaitLull(ctx context.Context) bool {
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
