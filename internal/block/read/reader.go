// Package read fetches blocks for a gateway. Package plan makes the choices, and this one carries them out.
package read

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/cache"
	"keyroute.example/keyroute/internal/block/read/plan"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/budget"
)

const (
	// maxAhead is how many bytes are fetched ahead at once: enough for three players. Each read counts for leastAhead.
	maxAhead, leastAhead = 6 * block.MaxSize, 32 << 10
	// aheadTimeout ends a fetch ahead that has no luck. A request for its block will try again.
	aheadTimeout = 30 * time.Second
	// Each slice earns hedgeShare of a row that is pulled beside a late one.
	hedgeShare = 0.15
)

// Config configures a Reader.
type Config struct {
	Endpoint   rpc.Endpoint
	Roster     roster.Source
	CacheBytes int64        // memory for ciphertext, kept for this gateway and for others
	Metered    bool         // keep none for others
	Tuning     *plan.Tuning // nil means plan.Default
	Log        *slog.Logger
	Metrics    prometheus.Registerer
	Events     block.Events
}

// Reader is a gateway's side of reads. It also serves its cache to other gateways.
type Reader struct {
	cfg   Config
	cache *cache.Cache
	world *world
	ahead *semaphore.Weighted // the bytes that are being fetched ahead

	groups  *lru.Cache[placement.Group, *bearers]
	backlog backlog
	hedges  budget.Retry // rows that are pulled beside late slices

	mu      sync.Mutex
	planner *plan.Planner
	fetches map[*plan.Read]*fetch
	byBlock map[block.ID][]*fetch
	cancels map[*plan.Call]context.CancelFunc
	tick    *time.Timer // nil while there are no fetches
}

// New makes a Reader, and starts serving its cache on the endpoint.
func New(cfg Config) *Reader {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	r := &Reader{
		cfg: cfg, cache: cache.New(cfg.Endpoint, cfg.Roster, cfg.CacheBytes), ahead: semaphore.NewWeighted(maxAhead),
		world:   &world{endpoint: cfg.Endpoint, roster: cfg.Roster},
		fetches: map[*plan.Read]*fetch{}, byBlock: map[block.ID][]*fetch{}, cancels: map[*plan.Call]context.CancelFunc{},
	}
	r.groups, _ = lru.New[placement.Group, *bearers](groupMemory) // fails only for a size below one
	r.backlog.reads = map[block.Volume]int{}
	r.hedges.Share, r.hedges.PerSecond, r.hedges.Burst = hedgeShare, 1, 4*mostLate
	if cfg.Metered {
		r.cache.KeepPrivate()
	}
	r.planner = plan.New(r.world, *cmp.Or(cfg.Tuning, &plan.Default), rand.Uint64()) //nolint:gosec // it only spreads load
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "keyroute_cache_bytes", Help: "Ciphertext in this gateway's cache."},
		func() float64 { return float64(r.cache.Size()) })
	return r
}

// DropCache implements block.Blocks.
func (r *Reader) DropCache() { r.cache.Drop() }

// Asleep implements block.Blocks.
func (r *Reader) Asleep(volume block.Volume) (some, all bool) {
	all = true
	for _, host := range placement.Holders(r.cfg.Roster.Current(), uint16(volume), nil) {
		away := r.cfg.Endpoint.Health().Doubted(host.Key)
		some, all = some || away, all && away
	}
	return some || all, all
}

// Read implements block.Blocks.
func (r *Reader) Read(ctx context.Context, read block.Read) ([]byte, error) {
	if err := read.Check(); err != nil || read.Length == 0 {
		return nil, err
	}
	return r.read(ctx, read, 0)
}

// Prefetch implements block.Blocks.
func (r *Reader) Prefetch(read block.Read) {
	if read.Check() != nil || read.Length == 0 || !r.cache.Fits(read.Length) || r.cache.Get(read.Block, read.Offset, read.Length, cache.Ahead) != nil {
		return
	}
	r.mu.Lock()
	begun := r.covering(read) != nil
	r.mu.Unlock()
	if begun {
		return
	}
	weight := int64(max(read.Length, leastAhead))
	if !r.ahead.TryAcquire(weight) {
		return
	}
	r.cfg.Events.Count("prefetch")
	go func() {
		defer r.ahead.Release(weight)
		ctx, cancel := context.WithTimeout(context.Background(), aheadTimeout)
		defer cancel()
		_, _ = r.read(ctx, read, cache.Ahead)
	}()
}

func (r *Reader) read(ctx context.Context, read block.Read, use cache.Use) ([]byte, error) {
	if read.Block.IsStripe() {
		return r.readStripe(ctx, read, use)
	}
	for {
		if data := r.cached(read, use); data != nil {
			return data, nil
		}
		f, own := r.join(read, use, read.Place)
		if !f.await(ctx, read.Stranded) {
			r.leave(f, read.Place)
			return nil, ctx.Err()
		}
		if f.Err != nil && (own || f.Patient == read.Patient && f.Retried == read.Retried) {
			return nil, f.Err
		}
		// Another read's fetch may have been less patient than this one, or of a block of the same name
		// under another key. This read then starts its own.
		if f.Err == nil {
			if data := f.data[read.Offset-f.Offset:][:read.Length:read.Length]; own || read.Verify(read.Offset, data) == nil {
				return data, nil
			}
		}
	}
}

// cached returns a read's bytes if the cache has them, and they are authentic.
func (r *Reader) cached(read block.Read, use cache.Use) []byte {
	data := r.cache.Get(read.Block, read.Offset, read.Length, use)
	if data == nil {
		return nil
	}
	if read.Verify(read.Offset, data) != nil {
		r.cache.Remove(read.Block)
		return nil
	}
	r.cfg.Events.Count("from_memory")
	return data
}

// await reports whether the fetch has ended before ctx.
func (f *fetch) await(ctx context.Context, onStranded func()) bool {
	stranded := f.stranded
	for {
		select {
		case <-stranded:
			stranded = nil
			if onStranded != nil {
				onStranded()
			}
		case <-f.done:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

// covering is a fetch in progress that includes all of a read. It needs r.mu.
func (r *Reader) covering(read block.Read) *fetch {
	i := slices.IndexFunc(r.byBlock[read.Block], func(f *fetch) bool {
		return f.Volume == read.Volume && f.Offset <= read.Offset && read.Offset+read.Length <= f.Offset+f.Length
	})
	if i < 0 {
		return nil
	}
	return r.byBlock[read.Block][i]
}

// join returns a fetch that will bring a read's bytes, and whether it was started for this read.
func (r *Reader) join(read block.Read, use cache.Use, waiter *admit.Request) (f *fetch, own bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if f = r.covering(read); f != nil {
		f.waiters = append(f.waiters, waiter)
		return f, false
	}
	now := time.Now()
	f = &fetch{Read: r.planner.Start(now, read), use: use, began: now, waiters: []*admit.Request{waiter}, done: make(chan struct{})}
	f.stranded = make(chan struct{})
	r.fetches[f.Read], r.byBlock[read.Block] = f, append(r.byBlock[read.Block], f)
	r.step(now)
	return f, true
}

// leave ends a fetch once nobody waits for it.
func (r *Reader) leave(f *fetch, waiter *admit.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.Index(f.waiters, waiter)
	if f.waiters = slices.Delete(f.waiters, i, i+1); len(f.waiters) == 0 {
		now := time.Now()
		r.planner.Abandon(now, f.Read)
		r.step(now)
	}
}
