package read

import (
	"math"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block/contact"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/mesh"
)

// Shedding has two halves. A source knows whether it is overloaded, as it sees all its readers. The
// gateway decides what to refuse, as it sees all a read's sources and the relays on the way.
const (
	// hotSpotQueue is the same when only one is, which happens well below the cooperative's capacity.
	hotSpotQueue = 700 * time.Millisecond
	// largeWeight multiplies a striped read's wait. It queues several times, and small reads overtake it.
	largeWeight = 3
)

// sheddable reports whether nothing would be lost by refusing the read. A crowd has its own way to grow
// capacity, and a read whose source has gone silent needs any other.
func (f *fetch) sheddable(now time.Time) bool {
	silent := func(p *piece) bool {
		return slices.ContainsFunc(p.pulls, func(u *pull) bool { return u.quiet(now) > contact.LongSilence })
	}
	return f.read.Refusable() && f.missing == len(f.pieces) && !f.crowded() && !slices.ContainsFunc(f.pieces, silent)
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
	return serve.ShortQueue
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
