package budget

import (
	"sync"
	"time"
)

// Retry rations second attempts. When everything is slow, repeating every request would multiply the load
// that made it so. Retries are therefore paid for by work that succeeds, and by a small allowance over time.
//
// Set the three figures and leave the rest zero: the budget starts full. It is safe for concurrent use. It
// reads no clock, so a state machine can hold one.
type Retry struct {
	Share     float64 // the part of a retry that each Earn pays for
	PerSecond float64 // retries that time alone pays for
	Burst     float64 // the most that can be saved up

	mu    sync.Mutex
	spent float64
	at    time.Time
}

// Earn records a first attempt or an answer, whichever the owner pays for retries with.
func (r *Retry) Earn() { r.Refund(r.Share) }

// Refund gives back n retries.
func (r *Retry) Refund(n float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spent = max(0, r.spent-n)
}

// Spend takes one retry, and reports whether there was one.
func (r *Retry) Spend(now time.Time) bool { return r.Take(now, 1, 0) }

// Take takes cost retries if that leaves at least reserve, and reports whether it did. A reserve keeps part
// of the budget for more deserving work.
func (r *Retry) Take(now time.Time, cost, reserve float64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.left(now) < cost+reserve {
		return false
	}
	r.spent += cost
	return true
}

// Left is how many retries could be taken now.
func (r *Retry) Left(now time.Time) float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.left(now)
}

func (r *Retry) left(now time.Time) float64 {
	if now.After(r.at) {
		r.spent, r.at = max(0, r.spent-r.PerSecond*now.Sub(r.at).Seconds()), now
	}
	return r.Burst - r.spent
}

// Backoff is a wait that doubles with each failure in a row. It holds no state, so one value serves any number
// of peers or jobs, which each keep their count of failures or their last wait.
type Backoff struct{ First, Max time.Duration }

// After is the wait after so many failures in a row: none after none, and First after one.
func (b Backoff) After(failures int) (wait time.Duration) {
	for ; failures > 0 && wait < b.Max; failures-- {
		wait = b.Next(wait)
	}
	return wait
}

// Next is the wait that follows last, which is zero before the first failure.
func (b Backoff) Next(last time.Duration) time.Duration { return min(max(2*last, b.First), b.Max) }
