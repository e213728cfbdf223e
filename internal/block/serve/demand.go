package serve

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/fade"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// A host needs only the blocks of the last few seconds. A cache ranks blocks over minutes.
	HostDemandMemory, CacheDemandMemory = 128, 1024
	// A block is popular when about popularReaders have asked for it within the last burstSpan.
	PopularReaders = 5
	burstSpan      = 2 * time.Second
	// worthSpan is how far back a cache looks when it compares blocks.
	worthSpan = 5 * time.Minute
	// requestEvery spaces a cache's requests for one block, so that a crowd does not all upload it.
	requestEvery = time.Second
	// A host remembers the latest sharerMemory gateways that have a block, and names referrals of them.
	sharerMemory, Referrals = 16, 3
)

// Demand tracks how much blocks are wanted, as one node sees it. It is never gossiped.
type Demand struct {
	mu     sync.Mutex
	blocks *simplelru.LRU[block.ID, *interest]
}

// interest counts readers, with weights that decay exponentially.
type interest struct {
	requestedAt  time.Time
	burst, worth fade.Sum
	last         identity.Key // one reader's many calls count once
	sharers      []share
}

type share struct {
	gateway identity.Key
	at      time.Time
}

func NewDemand(memory int) *Demand {
	blocks, _ := simplelru.NewLRU[block.ID, *interest](memory, nil) // fails only for a size below one
	return &Demand{blocks: blocks}
}

// Asked records a reader, and reports whether the block is popular.
func (d *Demand) Asked(id block.ID, reader identity.Key) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	i, ok := d.blocks.Get(id)
	if !ok {
		i = &interest{}
		d.blocks.Add(id, i)
	}
	if i.last != reader {
		i.last = reader
		i.burst.Add(1, burstSpan)
		i.worth.Add(1, worthSpan)
	}
	return i.burst.Value(burstSpan) >= PopularReaders
}

// Worth is about how many readers a block has had lately.
func (d *Demand) Worth(id block.ID) float64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	i, ok := d.blocks.Peek(id)
	if !ok {
		return 0
	}
	return i.worth.Value(worthSpan)
}

// request reports whether to ask a reader for a block that has just been asked for.
func (d *Demand) request(id block.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	i, ok := d.blocks.Peek(id)
	if ok = ok && time.Since(i.requestedAt) >= requestEvery; ok {
		i.requestedAt = time.Now()
	}
	return ok
}

// Shared records that a gateway has a block and will serve it for a while.
func (d *Demand) Shared(id block.ID, gateway identity.Key) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if i, ok := d.blocks.Peek(id); ok {
		i.sharers = slices.DeleteFunc(i.sharers, func(s share) bool { return s.gateway == gateway })
		i.sharers = append(i.sharers[max(0, len(i.sharers)+1-sharerMemory):], share{gateway, time.Now()})
	}
}

// sharers picks a few gateways to which a reader can turn.
func (d *Demand) sharers(id block.ID, reader identity.Key) (picked []identity.Key) {
	d.mu.Lock()
	defer d.mu.Unlock()
	i, ok := d.blocks.Peek(id)
	if !ok {
		return nil
	}
	for _, n := range rand.Perm(len(i.sharers)) {
		if s := i.sharers[n]; s.gateway != reader && time.Since(s.at) < SharedFor && len(picked) < Referrals {
			picked = append(picked, s.gateway)
		}
	}
	return picked
}

const (
	// SharedFor is how long a hot block is kept for the readers who are referred here.
	SharedFor = 5 * time.Second
)
