package serve

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/mesh/identity"
)

// Refusing requests has two halves. A source knows whether it is overloaded, as it sees all its readers. The
// gateway decides what to refuse, as it sees all of a read's sources.
const (
	// longQueue is a queue that counts towards overload.
	longQueue = 300 * time.Millisecond
	// Each reader that finds a long queue uses up a source's allowance, by up to mostCharge for a queue of
	// several times that. The allowance covers a burst of a few seconds.
	allowanceRate, allowanceBurst, mostCharge = 6, 150, 3
	// overloadHold is how long a source that has run out stays overloaded. Without it, every spare unit
	// would let a reader in.
	overloadHold = 3 * time.Second
)

// overload tells a standing queue from a burst, a slow line or one large transfer.
type overload struct {
	mu        sync.Mutex
	allowance *rate.Limiter
	last      identity.Key
	at        time.Time
}

func newOverload() *overload {
	return &overload{allowance: rate.NewLimiter(allowanceRate, allowanceBurst)}
}

// observe takes in the queue that a reader found, and reports whether the source is overloaded. One
// reader alone never overloads it.
func (o *overload) observe(now time.Time, reader identity.Key, queue time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if queue > longQueue {
		if reader != o.last && !o.allowance.AllowN(now, int(min(queue/longQueue, mostCharge))) {
			o.at = now
		}
		o.last = reader
	}
	return now.Sub(o.at) < overloadHold
}
