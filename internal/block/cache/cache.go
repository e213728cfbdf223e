// Package cache keeps blocks in a gateway's memory.
package cache

import (
	"cmp"
	"container/list"
	"math"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/layout"
)

const (
	// minValue keeps a block out of caches until a second gateway has asked for it, or it is down to one
	// awake holder, so that reading one's own files seldom costs an upload.
	minValue = 1.6
	// evictionSample is how many of the least recently used blocks compete to stay.
	evictionSample = 48
	// entryOverhead is charged for each entry's bookkeeping, which bounds the number of tiny blocks.
	entryOverhead = 256
)

// scarcity weighs a block's readers by how many of its holders sleep. Missing the cache costs some
// uplink while any is awake, and the whole answer after that, with no way to fetch the block again.
var scarcity = [layout.Copies + 1]float64{1, 1.5, 6, 100}

// Cache holds whole blocks of ciphertext in memory, within a limit. It cannot check what others put
// in it, and need not: every reader authenticates every byte.
type Cache struct {
	Limit    int64
	Demand   *serve.Demand
	sleepers func(block.Volume) int

	mu      sync.Mutex
	bytes   int64
	lent    int64 // the part of bytes that blocks fetched ahead take
	entries map[block.ID]*list.Element
	order   list.List // of *entry, least recently used first
}

type entry struct {
	ref       block.Ref
	data      []byte
	keepUntil time.Time
}

func New(limit int64, sleepers func(block.Volume) int) *Cache {
	return &Cache{Limit: limit, Demand: serve.NewDemand(serve.CacheDemandMemory), sleepers: sleepers, entries: map[block.ID]*list.Element{}}
}

func Cost(size int) int64 { return int64(size + entryOverhead) }

func (c *Cache) Size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

// Spare reports whether a block would fit without pushing anything out.
func (c *Cache) Spare(size int) bool { return c.Size()+Cost(size) <= c.Limit }

// Get returns a block that the caller must not change, or nil.
func (c *Cache) Get(id block.ID) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	element := c.entries[id]
	if element == nil {
		return nil
	}
	c.order.MoveToBack(element)
	return element.Value.(*entry).data
}

func (c *Cache) value(ref block.Ref) float64 {
	return c.Demand.Worth(ref.ID) * scarcity[c.sleepers(ref.Volume)]
}

// victims lists the entries to push out to make room for size bytes, and the highest of their values.
// If many small ones must go, it may list only the first.
func (c *Cache) victims(size int) (victims []*list.Element, highest float64) {
	need := c.bytes + Cost(size) - c.Limit
	if need <= 0 {
		return nil, 0
	}
	values := map[*list.Element]float64{}
	for element := c.order.Front(); element != nil && len(victims) < evictionSample; element = element.Next() {
		victims, values[element] = append(victims, element), math.Inf(1)
		if e := element.Value.(*entry); !time.Now().Before(e.keepUntil) {
			values[element] = c.value(e.ref)
		}
	}
	slices.SortStableFunc(victims, func(a, b *list.Element) int { return cmp.Compare(values[a], values[b]) })
	n := 0
	for ; n < len(victims) && need > 0; n++ {
		need, highest = need-Cost(len(victims[n].Value.(*entry).data)), values[victims[n]]
	}
	return victims[:n], highest
}

// Wants reports whether a block is worth an upload, and more than any that it would push out.
func (c *Cache) Wants(ref block.Ref, size int) bool {
	value := c.value(ref)
	c.mu.Lock()
	defer c.mu.Unlock()
	if value < minValue || c.lent+Cost(size) > c.Limit {
		return false
	}
	_, highest := c.victims(size)
	return value > highest
}

// Add keeps data, for at least keepFor unless newer blocks have the same claim. It reports whether
// data fits.
func (c *Cache) Add(ref block.Ref, data []byte, keepFor time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unlink(c.entries[ref.ID]); !c.take(len(data)) {
		return false
	}
	c.entries[ref.ID] = c.order.PushBack(&entry{ref: ref, data: data, keepUntil: time.Now().Add(keepFor)})
	return true
}

// take makes room for a block and counts it, unless it cannot fit. It needs c.mu.
func (c *Cache) take(size int) bool {
	if c.lent+Cost(size) > c.Limit {
		return false
	}
	for c.bytes+Cost(size) > c.Limit {
		victims, _ := c.victims(size)
		for _, victim := range victims {
			c.unlink(victim)
		}
	}
	c.bytes += Cost(size)
	return true
}

// Lend sets room aside for a block that is held elsewhere, until giveBack. It reports whether there was any.
func (c *Cache) Lend(size int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	fits := c.take(size)
	if fits {
		c.lent += Cost(size)
	}
	return fits
}

func (c *Cache) GiveBack(size int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes, c.lent = c.bytes-Cost(size), c.lent-Cost(size)
}

func (c *Cache) unlink(element *list.Element) {
	if element != nil {
		e := c.order.Remove(element).(*entry)
		delete(c.entries, e.ref.ID)
		c.bytes -= Cost(len(e.data))
	}
}

func (c *Cache) Remove(id block.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unlink(c.entries[id])
}

func (c *Cache) Drop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.order.Len() > 0 {
		c.unlink(c.order.Front())
	}
}

func (c *Cache) Has(ref block.Ref, end int) bool {
	data := c.Get(ref.ID)
	return data != nil && len(data) >= end
}

// ReadAt copies out part of a block.
func (c *Cache) ReadAt(ref block.Ref, p []byte, offset int) error {
	data := c.Get(ref.ID)
	if len(data) < offset+len(p) {
		return block.ErrNotHeld
	}
	copy(p, data[offset:])
	return nil
}

func (c *Cache) Delay() time.Duration { return 0 }
