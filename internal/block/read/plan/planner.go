// Package plan decides where a gateway's reads get their bytes. It is a state machine: it makes no calls
// and reads no clock. Its owner tells it what happened, calls Step, and does what Step returns.
//
// A read is pulled at once from the sources that should deliver it soonest, in stripes if that is sooner.
// Each pull says how long its bytes may take to leave. A source that would take longer declines and states
// its queue, so under load the same calls turn into asking first.
package plan

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
)

// World is what the gateway knows without asking.
type World interface {
	Roster() roster.View
	Way(to identity.Key) Way
	// Cost is that of this gateway as a lender.
	Cost() serve.Cost
}

// Way is how a peer is reached.
type Way struct {
	Delay     time.Duration // from sending a pull until bytes arrive, if the source is idle
	LAN       bool
	Relays    int     // how many other homes' uplinks bulk data crosses
	RelayLoad float64 // the share of the relay's uplink that is in use
	Doubted   bool    // it is unlikely to answer
	Asleep    bool    // says presence
}

// Actions is what the owner must do after a Step.
type Actions struct {
	Send     []*Call
	Cancel   []*Call // their outcomes are no longer wanted
	Done     []*Read
	Stranded []*Read // as in block.Read; each is listed once
}

// Planner plans all of a gateway's reads together, as they share its sources. It is not safe for concurrent use.
type Planner struct {
	Tuning
	world   World
	random  *rand.Rand
	now     time.Time
	reads   []*Read // oldest first
	out     Actions
	races   budget.Retry
	recalls budget.Retry // questions to hosts that are unlikely ever to have held a volume

	peers   *simplelru.LRU[identity.Key, *peer]
	lines   *simplelru.LRU[roster.HomeID, *line]
	uploads *simplelru.LRU[block.UploadID, *upload]
	strays  *simplelru.LRU[block.Volume, identity.Key] // where a search last found a volume

	brokersAt time.Time // when a host last knew of a device that lends disk
	loans     gauge     // whether a broker named one

	hostQueue, lenderQueue gauge
	byteTime               gauge
	lateness               [2]gauge                             // on direct paths, and relayed ones
	spares                 [sizeClasses][placement.Spares]gauge // whether each spare place had the block
}

// upload is what the reads of one upload's blocks share.
type upload struct {
	has     map[holding]bool // whether a host had the last block that it was asked for
	lacksAt time.Time        // since when those that did not are believed
	crowdAt time.Time
	served  map[block.Volume]time.Time
}

// holding is a host's part in one of an upload's volumes.
type holding struct {
	host   identity.Key
	volume block.Volume
}

func (r *Read) holding(s *source) holding { return holding{s.key, r.Volume} }

// New makes a Planner.
func New(world World, tuning Tuning, seed uint64) *Planner {
	return &Planner{
		Tuning: tuning, world: world, random: rand.New(rand.NewPCG(seed, 0)), //nolint:gosec // it only spreads load
		races:   budget.Retry{Share: tuning.RaceShare, PerSecond: 0.5, Burst: 8},
		recalls: budget.Retry{PerSecond: recallRate, Burst: recallBurst},
		peers:   newLRU[identity.Key, *peer](peersKept), lines: newLRU[roster.HomeID, *line](peersKept),
		uploads: newLRU[block.UploadID, *upload](uploadsKept), strays: newLRU[block.Volume, identity.Key](straysKept),
	}
}

func newLRU[K comparable, V any](size int) *simplelru.LRU[K, V] {
	l, _ := simplelru.NewLRU[K, V](size, nil) // fails only for a size below one
	return l
}

func getOrAdd[K comparable, V any](l *simplelru.LRU[K, *V], key K) *V {
	v, ok := l.Get(key)
	if !ok {
		v = new(V)
		l.Add(key, v)
	}
	return v
}

// Start adds a read, which must be valid and not empty.
func (p *Planner) Start(now time.Time, request block.Read) *Read {
	p.now = now
	r := &Read{
		Read: request, Gap: noGap, view: p.world.Roster(), began: now, upload: getOrAdd(p.uploads, request.Block.Upload),
		missing:  serve.ChunksOf(request.Offset, request.Length, request.ChunkSize()),
		yielding: 0.05 + math.Pow(p.random.Float64(), 3)/2,
	}
	if r.upload.has == nil {
		r.upload.has, r.upload.served = map[holding]bool{}, map[block.Volume]time.Time{}
	}
	if u := r.upload; now.Sub(u.lacksAt) > lackMemory {
		u.lacksAt = now
		maps.DeleteFunc(u.has, func(_ holding, has bool) bool { return !has })
	}
	r.large = r.missing.Count() > p.PullChunks || r.Band > p.PullChunks*block.ChunkSize
	for place, host := range placement.Ranking(r.view, uint16(r.Volume), nil, placement.Copies+placement.Spares) {
		p.addHost(r, host, place)
	}
	r.broker = p.brokerOf(r)
	p.random.Shuffle(len(r.sources), func(i, j int) { r.sources[i], r.sources[j] = r.sources[j], r.sources[i] })
	if key, ok := p.strays.Get(r.Volume); ok {
		host, _ := r.view.Device(key)
		host.Key = key // it may have been removed, and still serve
		p.addHost(r, host, placement.Reach).stray = true
	}
	p.reads = append(p.reads, r)
	return r
}

// Abandon ends a read whose result is no longer wanted.
func (p *Planner) Abandon(now time.Time, r *Read) {
	if p.now = now; !r.ended {
		p.end(r, errAbandoned)
	}
}

// Busy reports whether there are reads, so that Step must be called now and then even without news.
func (p *Planner) Busy() bool { return len(p.reads) > 0 }

// Step plans every read, oldest first.
func (p *Planner) Step(now time.Time) Actions {
	p.now = now
	for i, r := range p.reads {
		if !r.ended && now.Sub(r.plannedAt) >= r.rest(i) {
			r.plannedAt = now
			p.plan(r)
		}
	}
	p.reads = slices.DeleteFunc(p.reads, func(r *Read) bool { return r.ended })
	out := p.out
	p.out = Actions{}
	return out
}

// rest is how long the i-th oldest read goes unplanned while it has no news. Planning every read at every
// step would take most of the CPU just when reads pile up.
func (r *Read) rest(i int) time.Duration {
	const oldest = 32
	switch {
	case i >= oldest || !r.starved.IsZero():
		return 100 * time.Millisecond
	case r.waiting: // another read's news may have freed its source
		return 0
	}
	return 20 * time.Millisecond
}

func (p *Planner) plan(r *Read) {
	if p.consult(r) {
		return
	}
	p.raceLate(r)
	r.waiting = p.order(r)
	p.widen(r)
	if r.waiting || p.delivering(r) {
		r.starved = time.Time{}
		return
	}
	if err := p.seek(r); err != nil {
		p.end(r, err)
	}
}

func (p *Planner) end(r *Read, err error) {
	r.ended, r.Err = true, err
	for len(r.calls) > 0 {
		p.cancel(r.calls[0])
	}
	if err == nil {
		r.Keep, r.Gap = p.worthKeeping(r)
	}
	p.out.Done = append(p.out.Done, r)
}

// loaded reports whether hosts' uplinks are scarce.
func (p *Planner) loaded() bool { return p.usualQueue() > p.LoadedQueue }

func (p *Planner) usualQueue() time.Duration {
	return time.Duration(p.hostQueue.mean(p.now, loadMemory, 0))
}

// crowded reports whether a read should wait for other gateways to pass its block on, rather than queue.
func (p *Planner) crowded(r *Read) bool { return r.large && p.now.Sub(r.upload.crowdAt) < crowdMemory }
