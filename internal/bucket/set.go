// Package bucket is a member's buckets: which exist and where they lie, who may use them and under which keys, and the
// reading and writing of their sealed records. Package object makes objects of those.
package bucket

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"keyroute.example/keyroute/internal/bucket/listing"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// openBuckets bounds how many buckets' keys stay in memory.
	openBuckets = 512
	// ParallelCalls bounds the index calls that one request makes at once.
	ParallelCalls = 64
)

// Config is what a Set is built from.
type Config struct {
	Member identity.Secret
	Eras   seal.Eras   // nil if no member's keys ever change
	Index  index.Index // the original. A bucket may lie in another, so call it only through Bucket.Index.
	// Roster says which buckets lie in successors, and Successor gives the index of one. Both are nil if none ever
	// does.
	Roster    roster.Source
	Successor func(roster.Hash) index.Index
	// Generation is the length of the hosts' generations. A wrong value costs time, never a right answer.
	Generation time.Duration
	Scratch    string           // for temporary files; empty means the system's directory
	Now        func() time.Time // dates records; nil means time.Now
	Log        *slog.Logger
}

// Set is one member's buckets, as they are used for one caller.
type Set struct {
	*shared
	Caller Caller
}

// shared is what a Set has for all of its callers.
type shared struct {
	Config
	itself  *Set // works for no request
	member  seal.Member
	buckets *lru.Cache[string, *state]
	lists   *listing.Shared
	direct  *lru.Cache[index.Stamp, struct{}] // see Slot.noteDirect

	lastCatalog atomic.Pointer[state]
	bindings    bindings

	guests       guests
	gateKeys     *lru.Cache[seal.Key, seal.Key] // that others have handed over, by their checks
	gateSearches singleflight.Group
}

// New makes a Set. It keeps nothing on disk.
func New(cfg Config) *Set {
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
	set := &Set{shared: &shared{
		Config: cfg,
		member: seal.NewMember(cfg.Member).WithEras(cfg.Eras),
		lists:  listing.NewShared(cfg.Index, cfg.Scratch, cfg.Log),
	}}
	set.itself = set
	set.bindings.due = make(chan struct{}, 1)
	set.buckets, _ = lru.New[string, *state](openBuckets) // fails only for a size below one
	set.gateKeys, _ = lru.New[seal.Key, seal.Key](openBuckets)
	set.direct, _ = lru.New[index.Stamp, struct{}](recentDirect)
	return set
}

// OpenBucket is FindBucket, and keeps the bucket in memory.
func (set *Set) OpenBucket(ctx context.Context, name string) (*Bucket, error) {
	b, err := set.FindBucket(ctx, name)
	if err != nil {
		return nil, err
	}
	if earlier, ok, _ := set.buckets.PeekOrAdd(name, b.state); ok && earlier.site == b.site {
		return set.use(earlier), nil
	}
	return b, nil
}

// FindBucket finds a bucket by name. An own bucket costs no call, as its id follows from its name; whether
// it exists is learnt from the first read.
func (set *Set) FindBucket(ctx context.Context, name string) (*Bucket, error) {
	if name == catalogName {
		return nil, ErrNoBucket
	}
	remembered, known := set.buckets.Get(name)
	b := set.use(remembered)
	if known && b.outdated() {
		set.buckets.Remove(name)
		known = false
	}
	switch {
	case known:
	case IsShared(name):
		return set.sharedBucket(ctx, name)
	default:
		b = set.ownBucket(name)
	}
	return b, b.checkOpen(ctx)
}

// stillAwaited fails if the request has ended, or its client may have given up or lost its access.
func (set *Set) stillAwaited(ctx context.Context) error {
	err := set.Caller.Client.MayWrite(ctx)
	return cmp.Or(Explain(ctx.Err()), err)
}

// InMemory lists the buckets that have been used lately.
func (set *Set) InMemory() (buckets []*Bucket) {
	for _, known := range set.buckets.Values() {
		buckets = append(buckets, set.use(known))
	}
	return buckets
}

// Unnamed returns a bucket of which only the id is known, and on which no call may be made.
func (set *Set) Unnamed(id index.Bucket) *Bucket { return set.use(&state{ID: id}) }

// HasLevel reports whether the cooperative may use a level's formats.
func (set *Set) HasLevel(l level.Level) bool {
	return set.Roster == nil || set.Roster.Current().Level() >= l
}
