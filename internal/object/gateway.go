package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/listing"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// openBuckets bounds how many buckets' keys stay in memory.
	openBuckets = 512
	// spareBlocks bounds the blocks in memory beyond the first of each transfer. It covers a 100 Mbit/s
	// downlink for more than a second.
	spareBlocks = 20
	// parallelCalls bounds the index calls that one request makes at once.
	parallelCalls = 64
)

// Config is what a Gateway is built from.
type Config struct {
	Member identity.Secret
	Eras   seal.Eras    // nil if no member's keys ever change
	Device identity.Key // that signs the blocks
	Index  index.Index  // the original. A bucket may lie in another, so call it only through bucket.index.
	Blocks block.Blocks
	// Roster says which buckets lie in successors, and Successor gives the index of one. Both are nil if none ever does.
	Roster    roster.Source
	Successor func(roster.Hash) index.Index
	// Generation is the length of the hosts' generations. A wrong value costs time, never a right answer.
	Generation time.Duration
	// UploadExpiry is the age at which Run aborts an unfinished multipart upload.
	UploadExpiry time.Duration
	Now          func() time.Time // dates objects; nil means time.Now
	Log          *slog.Logger
}

// Gateway is the Store of one member on one device, as it works for one caller.
type Gateway struct {
	*shared
	caller Caller
}

// shared is what a Gateway has for all of its callers.
type shared struct {
	Config
	itself  *Gateway // works for no request
	member  seal.Member
	buckets *lru.Cache[string, *bucketState]
	spare   *semaphore.Weighted
	players *players
	lists   *listing.Shared
	guesses *budget.Retry
	crowded chan struct{} // wakes Run

	lastCatalog atomic.Pointer[bucketState]
}

var _ Store = (*Gateway)(nil)

// New makes a Gateway. It keeps nothing on disk.
func New(cfg Config) *Gateway {
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	cfg.Generation = cmp.Or(cfg.Generation, 24*time.Hour)
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.Eras == nil {
		cfg.Eras = seal.OneEra(cfg.Member)
	}
	g := &Gateway{shared: &shared{
		Config:  cfg,
		member:  seal.NewMember(cfg.Member).WithEras(cfg.Eras),
		spare:   semaphore.NewWeighted(spareBlocks),
		players: newPlayers(),
		lists:   listing.NewShared(cfg.Index, cfg.Log),
		guesses: newGuesses(),
	}}
	g.itself = g
	g.buckets, _ = lru.New[string, *bucketState](openBuckets) // fails only for a size below one
	g.crowded = make(chan struct{}, 1)
	return g
}

// open is find, and keeps the bucket in memory.
func (g *Gateway) open(ctx context.Context, name string) (*bucket, error) {
	b, err := g.find(ctx, name)
	if err != nil {
		return nil, err
	}
	if earlier, ok, _ := g.buckets.PeekOrAdd(name, b.bucketState); ok && earlier.site == b.site {
		return g.use(earlier), nil
	}
	return b, nil
}

// find finds a bucket by name. An own bucket costs no call, as its id follows from its name; whether
// it exists is learnt from the first read.
func (g *Gateway) find(ctx context.Context, name string) (*bucket, error) {
	if name == catalogName {
		return nil, ErrNoBucket
	}
	state, known := g.buckets.Get(name)
	b := g.use(state)
	if known && b.outdated() {
		g.buckets.Remove(name)
		known = false
	}
	switch {
	case known:
	case isSharedName(name):
		return g.sharedBucket(ctx, name)
	default:
		b = g.ownBucket(name)
	}
	return b, b.checkOpen(ctx)
}

// explain gives an error from a lower layer its meaning in S3.
func explain(err error) error {
	for _, meaning := range []struct{ cause, kind error }{
		{index.ErrDenied, ErrDenied},
		{index.ErrDeleted, ErrNoBucket},
		{seal.ErrUnknownKey, ErrDenied},
		{index.ErrQuota, ErrNoSpace},
		{block.ErrFull, ErrNoSpace},
		{block.ErrQuota, ErrNoSpace},
		{block.ErrBusy, ErrOverloaded},
	} {
		if errors.Is(err, meaning.cause) {
			return fmt.Errorf("%w: %w", meaning.kind, err)
		}
	}
	if err == nil || errors.Is(err, context.Canceled) || errors.Is(err, ErrUnavailable) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, err)
}

// stillAwaited fails if the request has ended, or its client may have given up.
func (g *Gateway) stillAwaited(ctx context.Context) error {
	return cmp.Or(explain(ctx.Err()), g.caller.Client.StillWaits())
}

// unsettled keeps the failure of a write that may have taken effect from reading as a refusal.
func unsettled(err error) error {
	return fmt.Errorf("%w: the write may have taken effect: %s", ErrUnavailable, err.Error())
}

// neverDenied is for the failure of a write that has been sent. If access ended just then, a seat that had not yet heard
// may have the record.
func neverDenied(err error) error {
	if errors.Is(err, ErrDenied) {
		return unsettled(err)
	}
	return err
}
