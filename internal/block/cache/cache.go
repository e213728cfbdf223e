// Package cache keeps what a gateway has just read, for its own next reads and for other gateways.
//
// Nothing is ever uploaded to a cache. A gateway that keeps a block for others tells the block's hosts,
// and they refer later readers to it. Every reader authenticates every byte, so a cache need not be trusted.
package cache

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// Use is a set of reasons to keep bytes.
type Use uint8

// With neither reason, bytes are kept only in case this gateway reads them again.
const (
	Shared Use = 1 << iota // other gateways want them
	Scarce                 // and their hosts cannot serve them all
	Ahead                  // a client is about to read them
)

// An entry's age is the time since it was last read and the usual gap between its reads, divided by its weight. The
// oldest makes room.
const (
	sharedWeight, aheadWeight = 64, 512
	// A shared block weighs more with one required host awake, and more still with none: it cannot be fetched again.
	lastHostWeight, noHostWeight = 3, 16
	// newAge is the idle time of an entry that asks for room. It keeps a run of new blocks from pushing
	// out those that are being read.
	newAge = 300 * time.Millisecond
	// sameRead is how far apart the calls of one read may be.
	sameRead = 100 * time.Millisecond
	// aheadLife is how long a block counts as Ahead: two blocks of a stream of under 1 Mbit/s.
	aheadLife = 30 * time.Second
	// evictionSample is how many entries compete to stay.
	evictionSample = 64
	// entryOverhead is charged for each entry's bookkeeping, which bounds the number of tiny blocks.
	entryOverhead = 512
)

// Cache holds ciphertext in memory, within a limit. It has one run of chunks of each block.
type Cache struct {
	endpoint rpc.Endpoint
	roster   roster.Source
	limit    int64
	lent     atomic.Pointer[serve.Shelf]
	barred   Use // reasons that this cache does not heed

	mu      sync.Mutex
	bytes   int64
	entries map[block.ID]*entry
	cost    serve.Cost
	review  *time.Timer // nil while no entry is shared
}

type entry struct {
	ref    block.Ref
	offset int
	data   []byte
	chunk  int // the size of its chunks
	used   time.Time
	gap    time.Duration // the usual time between its reads
	ahead  time.Time     // until when it counts as Ahead

	shared bool
	scarce bool
	small  bool           // it is a whole object
	awake  int            // of its required hosts, at the last review
	told   []identity.Key // the hosts that know of it
	toldAt time.Time
}

// New makes a cache of at most limit bytes, and starts serving it on the endpoint.
func New(e rpc.Endpoint, source roster.Source, limit int64) *Cache {
	c := &Cache{endpoint: e, roster: source, limit: limit, entries: map[block.ID]*entry{}}
	serve.New(e, shelf{c})
	return c
}

// KeepPrivate has the cache keep nothing for other gateways, as on a metered line. Call it before any other method.
func (c *Cache) KeepPrivate() { c.barred = Shared | Scarce }

// SetCost sets what hosts are told of this gateway's line.
func (c *Cache) SetCost(cost serve.Cost) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cost = cost
}

// Size is the bytes in use.
func (c *Cache) Size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

// Fits reports whether the cache is large enough for so many bytes.
func (c *Cache) Fits(size int) bool { return int64(size+entryOverhead) <= c.limit }

// Get returns bytes that the caller must not change, or nil. It adds use to the reasons to keep them.
func (c *Cache) Get(id block.ID, offset, length int, use Use) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[id]
	if e == nil || offset < e.offset || offset+length > e.end() {
		return nil
	}
	// A gateway's own reads do not keep a block lent, or every cache would hold the same few favourites.
	if !e.shared || use != 0 {
		e.touch(time.Now(), use&^c.barred)
	}
	if e.small && use&Ahead == 0 { // its one read has come
		e.ahead = time.Time{}
	}
	return e.data[offset-e.offset:][:length:length]
}

// Add offers the cache the result of a read, which must not change afterwards. If it is Shared, gap is
// how often other gateways are expected to read it.
func (c *Cache) Add(read block.Read, data []byte, use Use, gap time.Duration) (kept bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, use := time.Now(), use&^c.barred
	e := &entry{
		ref: block.Ref{ID: read.Block, Volume: read.Volume}, offset: read.Offset, data: data, chunk: read.ChunkSize(),
		small: read.Block.Seq == 0 && read.BlockSize < block.FullSize, awake: 2, shared: use&Shared != 0,
		scarce: use&Scarce != 0,
	}
	if e.shared && use&Ahead == 0 {
		e.gap = gap
	}
	old := c.entries[read.Block]
	if old != nil && !e.join(old) {
		return false
	}
	e.touch(now, use)
	if !c.makeRoom(now, e, old) {
		return false
	}
	c.entries[read.Block], c.bytes = e, c.bytes+e.cost()-old.cost()
	if e.shared {
		c.announce(now, e, true)
	}
	return true
}

// Remove forgets a block.
func (c *Cache) Remove(id block.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.entries[id]; e != nil {
		c.evict(e)
	}
}

// Drop forgets every block.
func (c *Cache) Drop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range c.entries {
		c.evict(e)
	}
}

func (e *entry) end() int { return e.offset + len(e.data) }

func (e *entry) cost() int64 {
	if e == nil {
		return 0
	}
	return int64(len(e.data) + entryOverhead)
}

func (e *entry) touch(now time.Time, use Use) {
	if idle := now.Sub(e.used); idle > sameRead && !e.used.IsZero() {
		e.gap += (idle - e.gap) / 3
	}
	e.used = now
	if use&Ahead != 0 {
		e.ahead = now.Add(aheadLife)
	}
}

// join takes over from the block's earlier entry, and keeps its bytes too if the two runs touch. It reports false
// if they do not, and other gateways are better served by the earlier one.
func (e *entry) join(old *entry) bool {
	e.shared, e.ahead, e.told = e.shared || old.shared, old.ahead, old.told
	if old.offset > e.end() || e.offset > old.end() {
		return !old.shared || len(e.data) >= len(old.data)
	}
	before := old.data[:max(0, e.offset-old.offset)]
	after := old.data[min(len(old.data), e.end()-old.offset):]
	if len(before)+len(after) > 0 {
		e.offset, e.data = e.offset-len(before), slices.Concat(before, e.data, after)
	}
	return true
}

func (e *entry) weight(now time.Time) time.Duration {
	switch {
	case now.Before(e.ahead):
		return aheadWeight
	case !e.shared:
		return 1
	case e.awake == 0:
		return sharedWeight * noHostWeight
	case e.awake == 1, e.scarce:
		return sharedWeight * lastHostWeight
	}
	return sharedWeight
}

// makeRoom evicts entries that are older than a new one, and reports whether that then fits in place of old.
func (c *Cache) makeRoom(now time.Time, fresh, old *entry) bool {
	age := func(e *entry) time.Duration { return (now.Sub(e.used) + e.gap) / e.weight(now) }
	need := c.bytes + fresh.cost() - old.cost() - c.limit
	if need <= 0 {
		return true
	}
	var older []*entry
	var room int64
	for _, e := range c.entries { // in random order
		if e != old && age(e) >= (newAge+2*fresh.gap)/fresh.weight(now) {
			older, room = append(older, e), room+e.cost()
		}
		if len(older) >= evictionSample && room >= need {
			break
		}
	}
	if room < need {
		return false
	}
	slices.SortFunc(older, func(a, b *entry) int { return int(age(b)/time.Microsecond - age(a)/time.Microsecond) })
	for ; need > 0; older = older[1:] {
		need -= older[0].cost()
		c.evict(older[0])
	}
	return true
}

func (c *Cache) evict(e *entry) {
	c.tell(e, e.told, 0)
	delete(c.entries, e.ref.ID)
	c.bytes -= e.cost()
}
