package block

import (
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// Shedding has two halves. A source knows whether it is overloaded, as it sees all its readers. The
// gateway decides what to refuse, as it sees all a read's sources and the relays on the way.
const (
	// shortQueue is the longest wait that a new read joins when several of its sources are overloaded.
	// It keeps every line busy, and a preview under a second with its three round trips.
	shortQueue = 300 * time.Millisecond
	// hotSpotQueue is the same when only one is, which happens well below the cooperative's capacity.
	hotSpotQueue = 700 * time.Millisecond
	// largeWeight multiplies a striped read's wait. It queues several times, and small reads overtake it.
	largeWeight = 3

	// Each reader that finds more than shortQueue uses up a source's allowance, by up to mostCharge for
	// a queue of several times that. The allowance covers a burst of a few seconds.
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
// reader alone never overloads it, nor do readers that only wanted it if it was nearly idle.
func (o *overload) observe(reader identity.Key, queue, patience time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	if queue > shortQueue && patience >= shedQueue {
		if reader != o.last && !o.allowance.AllowN(now, int(min(queue/shortQueue, mostCharge))) {
			o.at = now
		}
		o.last = reader
	}
	return now.Sub(o.at) < overloadHold
}

// refusable reports whether a read may end with ErrBusy rather than wait.
func (r Read) refusable() bool { return !r.Patient && !r.retried }

// sheddable reports whether nothing would be lost by refusing the read. A crowd has its own way to grow
// capacity, and a read whose source has gone silent needs any other.
func (f *fetch) sheddable(now time.Time) bool {
	silent := func(p *piece) bool {
		return slices.ContainsFunc(p.pulls, func(u *pull) bool { return u.quiet(now) > longSilence })
	}
	return f.read.refusable() && f.missing == len(f.pieces) && !f.crowded() && !slices.ContainsFunc(f.pieces, silent)
}

// longestWait is the longest queue that a sheddable read joins, at any of its sources.
func (f *fetch) longestWait() time.Duration {
	overloaded := 0
	for _, c := range f.candidates {
		overloaded += boolInt(c.overloaded)
	}
	switch overloaded {
	case 0:
		return math.MaxInt64
	case 1:
		return hotSpotQueue
	}
	return shortQueue
}

// turnsAway reports whether the read should be refused rather than start at this source.
func (f *fetch) turnsAway(c *candidate, now time.Time) bool {
	client := f.client
	if !client.detours.amidOverload(now) || c.serving.Load() || c.pulls > 0 || !f.sheddable(now) {
		return false
	}
	path := client.cfg.Endpoint.Path(c.key)
	if path.Kind == mesh.LAN {
		return false
	}
	wait, _ := client.lanes.load(c.key, 0)
	wait += c.queueAt(now)
	if isDetour(path) && f.read.Length > tinyRead {
		if client.detours.full(now) {
			return true
		}
		wait += client.relays.cost() - leastRelayCost
	}
	if f.striped() {
		wait *= largeWeight
	}
	return wait > f.longestWait()
}
