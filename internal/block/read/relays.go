package read

import (
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/fade"
	"keyroute.example/keyroute/mesh"
)

const (
	// idleRelayCost steers reads from even an idle relay, since it spends a second uplink.
	idleRelayCost = 80 * time.Millisecond
	// fullestRelay keeps the cost of a full one finite.
	fullestRelay = 0.85
	// leastRelayCost is how late a relayed pull may be without telling against relays.
	leastRelayCost = 150 * time.Millisecond
	// mostRelayCost keeps one bad transfer from ruling relays out.
	mostRelayCost = 1500 * time.Millisecond
	// relayMemory is how long it takes to forget most of a bad spell, as relays are then little used.
	relayMemory = 30 * time.Second
)

// relays learns what a relay adds to a pull. A source's offer cannot say: the queue is in a third home.
type relays struct {
	mu    sync.Mutex
	extra fade.Sum // nanoseconds beyond leastRelayCost
}

func (r *relays) current() time.Duration { return time.Duration(r.extra.Value(relayMemory)) }

func (r *relays) cost() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return leastRelayCost + r.current()
}

// costOf is what a relay adds to a pull of so many bytes: what relays have lately cost beyond the least,
// and the time lost to the load that this one states.
func (r *relays) costOf(path mesh.Path, size int) time.Duration {
	load := min(path.Load, fullestRelay)
	return idleRelayCost + r.cost() - leastRelayCost + time.Duration(float64(size)*float64(block.UsualByteTime)*load/(1-load))
}

// observe takes in how much later than offered a relayed pull ended.
func (r *relays) observe(late time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	extra := r.current()
	r.extra.Add(float64(max(-extra, (min(late, mostRelayCost)-leastRelayCost-extra)/4)), relayMemory)
}
