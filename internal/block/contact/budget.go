package contact

import (
	"sync"
	"time"
)

const (
	// Each transfer earns retryShare of a second attempt, and each second retryRate of one. No more than
	// retryBurst are saved up, which covers the transfers that one sleeper interrupts.
	retryShare, retryRate, retryBurst = 0.1, 0.2, 6
	// LongSilence is when a peer counts as gone whatever the budget: longer than any queue holds a packet.
	LongSilence = time.Second
)

// Budget limits early second attempts to a small share of first ones. When everything is slow, racing
// every transfer would double the load that made it so.
type Budget struct {
	mu    sync.Mutex
	spent float64
	at    time.Time
}

// Earn records a first attempt.
func (b *Budget) Earn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent = max(0, b.spent-retryShare)
}

// Spend reports whether a second attempt may start, and if so counts it.
func (b *Budget) Spend() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	b.spent, b.at = max(0, b.spent-retryRate*now.Sub(b.at).Seconds()), now
	if b.spent+1 > retryBurst {
		return false
	}
	b.spent++
	return true
}
