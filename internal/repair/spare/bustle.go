package spare

import (
	"sync"
	"time"

	"keyroute.example/keyroute/internal/fade"
)

// Spare copies are sent behind all other traffic, but their calls and first contacts are not, and every host may
// have some to make at once, as when the tally wakes. So each host rests in proportion to the reads that it sees.
const (
	// bustleMemory is the time over which reads are averaged, and after which they count as over.
	bustleMemory = 15 * time.Second
	// A host that sees one read a second rests for restTime for each block's worth that it fetches. At an evening's
	// peak that leaves it about 70 KB a second.
	restTime = 4 * time.Second
	// callBytes is what the calls for one volume count as.
	callBytes = 256 << 10
	// mostBustle, in reads a second, bounds the rests.
	mostBustle = 8
)

// bustle is how busy readers keep this host.
type bustle struct {
	mu    sync.Mutex
	reads fade.Sum
}

func (b *bustle) note(reads float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reads.Add(reads, bustleMemory)
}

// woke assumes the worst of a host that has seen no reads because it slept. It has the most to catch up on.
func (b *bustle) woke() { b.note(max(0, mostBustle-b.rate()) * bustleMemory.Seconds()) }

// rate is in reads a second.
func (b *bustle) rate() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.reads.Idle() > bustleMemory {
		return 0
	}
	return min(b.reads.Value(bustleMemory)/bustleMemory.Seconds(), mostBustle)
}
