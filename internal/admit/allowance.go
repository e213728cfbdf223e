package admit

import (
	"context"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/wake"
)

const (
	// An AWS SDK pays for retries from an allowance of 100, which a success gives back. Without any left, it takes a
	// refusal as final. mostOwed requests can spend two each.
	mostOwed = 48
	// A program that retries shows so within firstRetry of so many refusals, and is believed for retryMemory.
	firstRetry, retryMemory = time.Second, 10 * time.Minute
)

// allowance follows how many retries a program has outstanding.
type allowance struct {
	rationed bool // it is built on an AWS SDK

	mu        sync.Mutex
	refusals  []time.Time // whose retries are yet to come
	running   int
	retriedAt time.Time
}

func (a *allowance) sawRetry() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.retriedAt = time.Now()
}

// begin counts a retry until the result is called.
func (a *allowance) begin() (end func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.refusals, a.running = a.refusals[min(1, len(a.refusals)):], a.running+1
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.running--
	}
}

// spend reports whether the program can be refused once more without losing the request.
func (a *allowance) spend(ctx context.Context) bool {
	if !a.rationed {
		return true
	}
	for began := time.Now(); ; {
		switch spent, retries := a.trySpend(); {
		case spent:
			return true
		case retries:
			return false
		case time.Since(began) >= firstRetry || !wake.After(ctx, firstRetry/10):
			return true
		}
	}
}

func (a *allowance) trySpend() (spent, retries bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.refusals = slices.DeleteFunc(a.refusals, func(at time.Time) bool { return time.Since(at) >= RetryWithin })
	spent = len(a.refusals)+a.running < mostOwed
	if spent {
		a.refusals = append(a.refusals, time.Now())
	}
	return spent, time.Since(a.retriedAt) < retryMemory
}
