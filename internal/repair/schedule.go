package repair

import (
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// retry spaces the attempts at work that could not be finished.
var retry = queue.Retry

// schedule says which volumes to compare out of turn, and when.
type schedule struct {
	wake  chan struct{}
	woke  atomic.Bool // this host has started or slept
	sweep atomic.Bool // it has found itself short of old blocks, and may be short of many
	blank atomic.Bool // it started with no blocks, and has not been found short of any since

	mu      sync.Mutex
	due     map[block.Volume]time.Time
	pause   map[block.Volume]time.Duration
	waiting map[identity.Key]map[block.Volume]bool // for a sleeper
}

func newSchedule() *schedule {
	return &schedule{
		wake: make(chan struct{}, 1), due: map[block.Volume]time.Time{}, pause: map[block.Volume]time.Duration{},
		waiting: map[identity.Key]map[block.Volume]bool{},
	}
}

// soon makes a volume due now, with a fresh series of retries.
func (c *schedule) soon(v block.Volume) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.due[v] = time.Now()
	delete(c.pause, v)
	wake.Signal(c.wake)
}

func (c *schedule) retry(v block.Volume) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, due := c.due[v]; !due {
		c.pause[v] = retry.Next(c.pause[v])
		c.due[v] = time.Now().Add(c.pause[v])
		wake.Signal(c.wake)
	}
}

// hasten starts the retries of a volume afresh, if it has any: what they wait for has moved.
func (c *schedule) hasten(v block.Volume) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if at, due := c.due[v]; due && c.pause[v] > 0 && time.Until(at) > retry.First {
		c.due[v] = time.Now().Add(retry.First)
		wake.Signal(c.wake)
	}
	delete(c.pause, v)
}

func (c *schedule) done(v block.Volume) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.pause, v)
}

// await makes a volume due when a host wakes.
func (c *schedule) await(host identity.Key, v block.Volume) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting[host] == nil {
		c.waiting[host] = map[block.Volume]bool{}
	}
	c.waiting[host][v] = true
}

func (c *schedule) awake(host identity.Key) {
	c.mu.Lock()
	volumes := c.waiting[host]
	delete(c.waiting, host)
	c.mu.Unlock()
	for v := range volumes {
		c.soon(v)
	}
}

// take removes the volumes that are due or nearly so, and says when the next is, or limit if that is sooner.
func (c *schedule) take(limit time.Time) (volumes []block.Volume, next time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	cutoff := time.Now().Add(time.Second)
	for v, at := range c.due {
		if at.Before(cutoff) {
			volumes = append(volumes, v)
			delete(c.due, v)
		} else if at.Before(limit) {
			limit = at
		}
	}
	return volumes, limit
}

// later makes a volume due after a wait, unless it is due already.
func (c *schedule) later(v block.Volume, wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, due := c.due[v]; !due {
		c.due[v] = time.Now().Add(wait)
		wake.Signal(c.wake)
	}
}
