package block

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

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
	smallObject = 40 * ChunkSize
	// cachedStart is how many of an object's blocks have a cache when it is read straight through. Past
	// those, a new contact for each block would cost more than it is likely to save.
	cachedStart = 4
	// A gateway has at most maxFills blocks on their way to caches, each for at most fillTimeout.
	maxFills    = 4
	fillTimeout = 5 * time.Second
	// placementMemory is how many objects' volumes are remembered for their later parts.
	placementMemory = 256
	// strayMemory is how many volumes are remembered to have blocks outside their holders.
	strayMemory = 1024
)

// ClientConfig configures a Client.
type ClientConfig struct {
	Endpoint   rpc.Endpoint
	Roster     roster.Source
	Presence   presence.View // may be nil
	Secret     identity.Secret
	CacheBytes int64 // memory for ciphertext, kept for this gateway and for others
	Log        *slog.Logger
	Metrics    prometheus.Registerer
}

// Client is a gateway's side of the volumes. It also serves its cache to other gateways.
type Client struct {
	cfg        ClientConfig
	contacts   *contacts
	lanes      lanes
	downloads  *lru.Cache[UploadID, *download]
	relays     relays
	detours    detours
	refusals   *refusals
	cache      *cache
	strays     *lru.Cache[Volume, identity.Key]
	placements *lru.Cache[UploadID, *placement]
	tickets    atomic.Uint64 // orders reads
	ahead      ahead
	fills      chan struct{}
	demandSeen atomic.Pointer[time.Time] // when a host last had no uplink to spare
	events     *prometheus.CounterVec

	mu     sync.Mutex
	recent *choice // the last volume chosen for a small upload
}

var _ Blocks = (*Client)(nil)

// NewClient makes a client and starts serving its cache on the endpoint.
func NewClient(cfg ClientConfig) *Client {
	cfg.Log = orDiscard(cfg.Log)
	c := &Client{
		cfg: cfg, contacts: newContacts(cfg.Endpoint, cfg.Presence, cfg.Log),
		lanes: lanes{open: map[identity.Key]*lane{}}, fills: make(chan struct{}, maxFills), refusals: newRefusals(),
	}
	c.cache = newCache(cfg.CacheBytes, c.sleepers)
	c.strays, _ = lru.New[Volume, identity.Key](strayMemory) // these fail only for a size below one
	c.downloads, _ = lru.New[UploadID, *download](downloadMemory)
	c.placements, _ = lru.New[UploadID, *placement](placementMemory)
	metrics := promauto.With(cfg.Metrics)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "keyroute_cache_bytes", Help: "Ciphertext in this gateway's cache."},
		func() float64 { return float64(c.cache.size()) })
	c.events = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "keyroute_block_events_total", Help: "Where reads were served from, and what went wrong on the way.",
	}, []string{"event"})

	(&source{shelf: c.cache, endpoint: cfg.Endpoint, demand: c.cache.demand, wants: c.cache.wants}).handle(cacheSource)
	cfg.Endpoint.Handle(fillMethod, func(_ context.Context, _ identity.Key, body []byte) ([]byte, error) {
		var ref Ref
		data, err := codec.UnmarshalFirst(body, &ref)
		if err != nil {
			return nil, fmt.Errorf("malformed block: %w", err)
		}
		if c.cache.wants(ref, len(data)) || c.cache.get(ref.ID) != nil { // a reader replaces an entry that it found bad
			c.cache.add(ref, data, 0)
		}
		return nil, nil
	})
	return c
}

// sleepers is how many of a volume's holders presence calls asleep.
func (c *Client) sleepers(v Volume) (n int) {
	if c.cfg.Presence != nil {
		for _, host := range layout.Of(c.cfg.Roster.Current()).Volume(uint16(v), layout.Copies) {
			n += boolInt(c.cfg.Presence.Asleep(host.Key))
		}
	}
	return n
}

func (c *Client) count(event string) { c.events.WithLabelValues(event).Inc() }

// DropCache implements Blocks.
func (c *Client) DropCache() {
	c.cache.drop()
	c.ahead.drop()
}

func (r Read) check() error {
	end := r.Offset + r.Length
	if r.BlockSize > MaxSize || r.Offset < 0 || r.Length < 0 || r.Length > r.BlockSize-r.Offset ||
		r.Offset%ChunkSize != 0 || end%ChunkSize != 0 && end != r.BlockSize || r.Volume >= layout.Volumes {
		return errors.New("a read must be of whole chunks inside a block")
	}
	return nil
}

// from cuts the read out of a whole block. It returns nil unless those bytes are good.
func (r Read) from(block []byte) []byte {
	if end := r.Offset + r.Length; len(block) == r.BlockSize && r.Verify(r.Offset, block[r.Offset:end]) == nil {
		return block[r.Offset:end:end]
	}
	return nil
}

// Read implements Blocks.
func (c *Client) Read(ctx context.Context, read Read) (data []byte, err error) {
	if err := read.check(); err != nil || read.Length == 0 {
		return nil, err
	}
	run := func(retried bool) error {
		if read.retried = retried; read.Started != nil {
			read.Started()
		}
		if data = read.from(c.ahead.await(ctx, read)); data != nil {
			c.count("from_prefetch")
			return nil
		}
		data, err = c.read(ctx, read)
		return err
	}
	if read.Patient {
		err = run(false)
	} else {
		err = c.refusals.admit(ctx, readStart{read.Block, read.Offset}, run)
	}
	return data, err
}

func (c *Client) read(ctx context.Context, read Read) ([]byte, error) {
	if block := c.cache.get(read.Block); block != nil {
		c.cache.demand.asked(read.Block, c.cfg.Endpoint.Self())
		if data := read.from(block); data != nil {
			c.count("from_memory")
			return data, nil
		}
		c.cache.remove(read.Block)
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

// small reports whether a read is in an object of one small block.
func (r Read) small() bool { return r.Block.Seq == 0 && r.BlockSize <= smallObject }

// cacheOf is the gateway that caches a block for everyone, if a read should ask one.
func cacheOf(view roster.View, read Read) (identity.Key, bool) {
	gateways := view.Gateways()
	if read.Length < read.BlockSize || read.Patient && read.Block.Seq >= cachedStart || len(gateways) == 0 {
		return identity.Key{}, false
	}
	return layout.Closest(Ref{ID: read.Block}.append(nil), gateways).Key, true
}

// spread puts a block that has just been read where its next readers will look.
func (c *Client) spread(f *fetch, data []byte) {
	ref, e := f.ref, c.cfg.Endpoint
	worthCaching := f.read.small() || f.pressed()
	switch {
	case f.hot:
		if c.cache.add(ref, data, sharedFor) {
			for _, host := range f.candidates {
				if host.role == holder && !c.contacts.asleep(host.key) {
					shareMethod.Notify(e, host.key, f.ref)
				}
			}
		}
	case f.ownCache && worthCaching && c.cache.wants(ref, len(data)), f.read.small() && c.cache.spare(len(data)):
		c.cache.add(ref, data, 0)
	}
	if f.fill.IsZero() || !worthCaching && f.candidates[0].state != bad {
		return
	}
	if !c.contacts.direct(f.fill) && c.sleepers(ref.Volume) < layout.Copies-1 {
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
		if _, err := e.Call(ctx, rpc.Call{To: f.fill, Method: fillMethod, Class: pace.Copy, Body: withData(ref, data), Punch: true}); err != nil {
			c.count("cache_fill_failed")
		}
	}()
}
