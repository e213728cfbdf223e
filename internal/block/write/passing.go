package write

import (
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/fade"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	transitMemory = time.Second
	// slack is the queue that keeps a holder's line busy although blocks come unevenly.
	slack = 400 * time.Millisecond
)

// passing is the bytes that each home has yet to pass on for this writer, with those that are on their way to it.
type passing struct {
	mu                 sync.Mutex
	bytes              map[roster.HomeID]int
	transits, arrivals fade.Sum // of recent blocks: how long they took to reach a holder, and how many they are
}

func (p *passing) add(home roster.HomeID, bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bytes == nil {
		p.bytes = map[roster.HomeID]int{}
	}
	p.bytes[home] += bytes
	if p.bytes[home] == 0 {
		delete(p.bytes, home)
	}
}

// queue is how long a usual uplink takes for a home's bytes.
func (p *passing) queue(home roster.HomeID) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Duration(p.bytes[home]) * block.UsualByteTime
}

// arrived says how long a block took to reach its first holder.
func (p *passing) arrived(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.transits.Add(float64(took), transitMemory)
	p.arrivals.Add(1, transitMemory)
}

// swamped reports whether a home will still be passing earlier blocks on when a new one reaches it. That is never so
// for long if the member's line is no faster than the home's.
func (p *passing) swamped(home roster.HomeID) bool {
	queue := p.queue(home)
	p.mu.Lock()
	defer p.mu.Unlock()
	arrivals := p.arrivals.Value(transitMemory)
	if arrivals < 1 {
		return false
	}
	return queue > time.Duration(p.transits.Value(transitMemory)/arrivals)+slack
}

// relieves reports whether to send a block to the second of its holders too, as the first has no room to pass it on.
// A fast line thus takes over just what the holders' lines cannot carry. A relay's line is no faster than theirs.
func (c *Writer) relieves(ch *choice, holders []identity.Key) bool {
	if !c.passing.swamped(ch.home(holders[0])) || c.contacts.Doubted(holders[1]) {
		return false
	}
	return c.contacts.Direct(holders[1]) || c.passing.queue(ch.home(holders[1])) == 0
}
