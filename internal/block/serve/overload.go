package serve

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/mesh/identity"
)

const (
	// ShortQueue is the longest wait that a new read joins when several of its sources are overloaded.
	// It keeps every line busy, and a preview under a second with its three round trips.
	ShortQueue = 300 * time.Millisecond
	// ShedQueue is the queue at which a source tells a new small read to look elsewhere first.
	ShedQueue = 600 * time.Millisecond
	// IdleQueue is the queue below which a source that is already connected is not worth comparing.
	IdleQueue = 60 * time.Millisecond
	// Each reader that finds more than shortQueue uses up a source's allowance, by up to mostCharge for
	// a queue of several times that. The allowance covers a burst of a few seconds.
	AllowanceRate, AllowanceBurst, MostCharge = 6, 150, 3
	// OverloadHold is how long a source that has run out stays overloaded. Without it, every spare unit
	// would let a reader in.
	OverloadHold = 3 * time.Second
)

// overload tells a standing queue from a burst, a slow line or one large transfer.
type overload struct {
	mu        sync.Mutex
	allowance *rate.Limiter
	last      identity.Key
	at        time.Time
}

func newOverload() *overload {
	return &overload{allowance: rate.NewLimiter(AllowanceRate, AllowanceBurst)}
}

// Observe takes in the queue that a reader found, and reports whether the source is overloaded. One
// reader alone never overloads it, nor do readers that only wanted it if it was nearly idle.
func (o *overload) Observe(reader identity.Key, queue, patience time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	if queue > ShortQueue && patience >= ShedQueue {
		if reader != o.last && !o.allowance.AllowN(now, int(min(queue/ShortQueue, MostCharge))) {
			o.at = now
		}
		o.last = reader
	}
	return now.Sub(o.at) < OverloadHold
}
