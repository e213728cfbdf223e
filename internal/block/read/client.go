// Package read fetches blocks from any copy or cache.
package read

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/cache"
	"keyroute.example/keyroute/internal/block/contact"
	"keyroute.example/keyroute/internal/block/refusal"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// smallObject is the size up to which an object is cached for being read. A larger block would push
	// out many of those, so it is cached only when its holders are pressed.
	smallObject = 40 * block.ChunkSize
	// cachedStart is how many of an object's blocks have a cache when it is read straight through. Past
	// those, a new contact for each block would cost more than it is likely to save.
	cachedStart = 4
	// A gateway has at most maxFills blocks on their way to caches, each for at most fillTimeout.
	maxFills    = 4
	fillTimeout = 5 * time.Second
	// strayMemory is how many volumes are remembered to have blocks outside their holders.
	strayMemory = 1024
)

// Config configures a Client.
type Config struct {
	Endpoint   rpc.Endpoint
	Roster     roster.Source
	Presence   presence.View // may be nil
	CacheBytes int64         // memory for ciphertext, kept for this gateway and for others
	Log        *slog.Logger
	Metrics    prometheus.Registerer
	Events     block.Events
}

// Reader fetches a gateway's blocks. It also serves its cache to other gateways.
type Reader struct {
	cfg        Config
	contacts   *contact.Book
	lanes      lanes
	downloads  *lru.Cache[block.UploadID, *download]
	relays     relays
	detours    detours
	refusals   *refusal.Refusals
	cache      *cache.Cache
	strays     *lru.Cache[block.Volume, identity.Key]
	tickets    atomic.Uint64 // orders reads
	ahead      ahead
	fills      chan struct{}
	demandSeen atomic.Pointer[time.Time] // when a host last had no uplink to spare
}

// New makes a client and starts serving its cache on the endpoint.
func New(cfg Config) *Reader {
	cfg.Log = orDiscard(cfg.Log)
	c := &Reader{
		cfg: cfg, contacts: contact.New(cfg.Endpoint, cfg.Presence, cfg.Log),
		lanes: lanes{open: map[identity.Key]*lane{}}, fills: make(chan struct{}, maxFills), refusals: refusal.New(),
	}
	c.cache = cache.New(cfg.CacheBytes, c.sleepers)
	c.strays, _ = lru.New[block.Volume, identity.Key](strayMemory) // these fail only for a size below one
	c.downloads, _ = lru.New[block.UploadID, *download](downloadMemory)
	metrics := promauto.With(cfg.Metrics)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "keyroute_cache_bytes", Help: "Ciphertext in this gateway's cache."},
		func() float64 { return float64(c.cache.Size()) })

	(&serve.Source{Shelf: c.cache, Endpoint: cfg.Endpoint, Demand: c.cache.Demand, Wants: c.cache.Wants}).Handle(serve.CacheSource)
	cfg.Endpoint.Handle(serve.FillMethod, func(_ context.Context, _ identity.Key, body []byte) ([]byte, error) {
		var ref block.Ref
		data, err := codec.UnmarshalFirst(body, &ref)
		if err != nil {
			return nil, fmt.Errorf("malformed block: %w", err)
		}
		if c.cache.Wants(ref, len(data)) || c.cache.Get(ref.ID) != nil { // a reader replaces an entry that it found bad
			c.cache.Add(ref, data, 0)
		}
		return nil, nil
	})
	return c
}

// sleepers is how many of a volume's holders presence calls asleep.
func (c *Reader) sleepers(v block.Volume) (n int) {
	if c.cfg.Presence != nil {
		for _, host := range layout.Of(c.cfg.Roster.Current()).Volume(uint16(v), layout.Copies) {
			n += boolInt(c.cfg.Presence.Asleep(host.Key))
		}
	}
	return n
}

func (c *Reader) count(event string) { c.cfg.Events.Count(event) }

// DropCache implements Blocks.
func (c *Reader) DropCache() {
	c.cache.Drop()
	c.ahead.drop()
}

// Read implements Blocks.
func (c *Reader) Read(ctx context.Context, read block.Read) (data []byte, err error) {
	if err := read.Check(); err != nil || read.Length == 0 {
		return nil, err
	}
	run := func(retried bool) error {
		if read.Retried = retried; read.Started != nil {
			read.Started()
		}
		if data = read.From(c.ahead.await(ctx, read)); data != nil {
			c.count("from_prefetch")
			return nil
		}
		data, err = c.read(ctx, read)
		return err
	}
	if read.Patient {
		err = run(false)
	} else {
		err = c.refusals.Admit(ctx, readStart{read.Block, read.Offset}, run)
	}
	return data, err
}

func (c *Reader) read(ctx context.Context, read block.Read) ([]byte, error) {
	if block := c.cache.Get(read.Block); block != nil {
		c.cache.Demand.Asked(read.Block, c.cfg.Endpoint.Self())
		if data := read.From(block); data != nil {
			c.count("from_memory")
			return data, nil
		}
		c.cache.Remove(read.Block)
	}
	f := c.newFetch(read)
	if f.striped() {
		f.download = downloadOf(c.downloads, read.Block.Upload)
		defer f.download.leave(read.Block.Seq)
		if err := f.download.enter(ctx, read.Block.Seq); err != nil {
			return nil, err
		}
	}
	data, err := f.run(ctx)
	if err == nil && read.Length == read.BlockSize {
		c.spread(f, data)
	}
	return data, err
}

// smallRead reports whether a read is in an object of one small block.
func smallRead(r block.Read) bool { return r.Block.Seq == 0 && r.BlockSize <= smallObject }

// cacheOf is the gateway that caches a block for everyone, if a read should ask one.
func cacheOf(view roster.View, read block.Read) (identity.Key, bool) {
	gateways := view.Gateways()
	if read.Length < read.BlockSize || read.Patient && read.Block.Seq >= cachedStart || len(gateways) == 0 {
		return identity.Key{}, false
	}
	return layout.Closest(block.Ref{ID: read.Block}.Append(nil), gateways).Key, true
}

// spread puts a block that has just been read where its next readers will look.
func (c *Reader) spread(f *fetch, data []byte) {
	ref, e := f.ref, c.cfg.Endpoint
	worthCaching := smallRead(f.read) || f.pressed()
	switch {
	case f.hot:
		if c.cache.Add(ref, data, serve.SharedFor) {
			for _, host := range f.candidates {
				if host.role == holder && !c.contacts.Asleep(host.key) {
					serve.ShareMethod.Notify(e, host.key, f.ref)
				}
			}
		}
	case f.ownCache && worthCaching && c.cache.Wants(ref, len(data)), smallRead(f.read) && c.cache.Spare(len(data)):
		c.cache.Add(ref, data, 0)
	}
	if f.fill.IsZero() || !worthCaching && f.candidates[0].state != bad {
		return
	}
	if !c.contacts.Direct(f.fill) && c.sleepers(ref.Volume) < layout.Copies-1 {
		return // relays are scarce, and the block can wait for a reader that needs none
	}
	select {
	case c.fills <- struct{}{}:
	default:
		return // another reader will
	}
	c.count("cache_fill")
	go func() {
		defer func() { <-c.fills }()
		ctx, cancel := context.WithTimeout(context.Background(), fillTimeout)
		defer cancel()
		if _, err := e.Call(ctx, rpc.Call{To: f.fill, Method: serve.FillMethod, Class: pace.Copy, Body: block.WithData(ref, data), Punch: true}); err != nil {
			c.count("cache_fill_failed")
		}
	}()
}

// hostsInDemand reports whether a host has lately had no uplink to spare.
func (c *Reader) hostsInDemand() bool {
	at := c.demandSeen.Load()
	return at != nil && time.Since(*at) < serve.SpareMemory
}

type readStart struct {
	block  block.ID
	offset int
}
