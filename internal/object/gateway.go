package object

import (
	"context"
	"log/slog"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/lifecycle"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
)

// spareBlocks bounds the blocks in memory beyond the first of each transfer. It covers a 100 Mbit/s
// downlink for more than a second.
const spareBlocks = 20

// Config is what a Gateway is built from.
type Config struct {
	Member identity.Secret
	Eras   seal.Eras    // nil if no member's keys ever change
	Device identity.Key // that signs the blocks
	Index  index.Index  // the original. A bucket may lie in another, so call it only through Bucket.Index.
	Blocks block.Blocks
	// Roster says which buckets lie in successors, and Successor gives the index of one. Both are nil if none ever does.
	Roster    roster.Source
	Successor func(roster.Hash) index.Index
	// Generation is the length of the hosts' generations. A wrong value costs time, never a right answer.
	Generation time.Duration
	// Scratch is the directory for temporary files. Empty means the system's.
	Scratch string
	// UploadExpiry is the age at which Run aborts an unfinished multipart upload.
	UploadExpiry time.Duration
	Now          func() time.Time // dates objects; nil means time.Now
	Log          *slog.Logger
}

// Gateway is the Store of one member on one device, as it works for one caller.
type Gateway struct {
	*bucket.Set
	*transfers
	reinstated *reinstated // set if its write stores what a rescue has found
	condition  Condition   // nil for plain writes
	// basis, if it is set, checks in the head what else the write was decided from.
	basis func(context.Context, *draft) error
	// exclusive says that the condition is a caller's, who may take success for proof that its rivals have lost.
	exclusive bool
}

// transfers is what a Gateway has for moving the bytes of all its callers.
type transfers struct {
	Device       identity.Key
	Blocks       block.Blocks
	UploadExpiry time.Duration

	member    identity.Key
	secret    identity.Secret // the member's
	mark      func(signer identity.Key) [8]byte
	spare     *semaphore.Weighted
	clones    *semaphore.Weighted
	dealt     *semaphore.Weighted // see dealtBlocks
	stretches *semaphore.Weighted // see heldStretches
	up        *surplus
	down      *surplus
	players   *players
	filings   *filings
	folders   *folders
	turns     turns
	proofs    *lru.Cache[[32]byte, *proof]
	guesses   *budget.Retry
	crowded   chan struct{} // wakes Run

	knownRules *lru.Cache[rulesID, lifecycle.Config]
	ruled      chan struct{} // see RulesChanged
}

var _ Store = (*Gateway)(nil)

// New makes a Gateway. It keeps nothing on disk.
func New(cfg Config) *Gateway {
	buckets := bucket.New(bucket.Config{
		Member: cfg.Member, Eras: cfg.Eras, Index: cfg.Index, Roster: cfg.Roster, Successor: cfg.Successor,
		Generation: cfg.Generation, Scratch: cfg.Scratch, Now: cfg.Now, Log: cfg.Log,
	})
	knownRules, _ := lru.New[rulesID, lifecycle.Config](rememberedRules) // fails only for a size below one
	proofs, _ := lru.New[[32]byte, *proof](rememberedProofs)
	return &Gateway{Set: buckets, transfers: &transfers{
		Device:       cfg.Device,
		Blocks:       cfg.Blocks,
		UploadExpiry: cfg.UploadExpiry,
		member:       cfg.Member.Key(),
		secret:       cfg.Member,
		mark:         seal.NewMember(cfg.Member).Mark,
		spare:        semaphore.NewWeighted(spareBlocks),
		clones:       semaphore.NewWeighted(cloneCalls),
		dealt:        semaphore.NewWeighted(dealtBlocks),
		stretches:    semaphore.NewWeighted(heldStretches),
		up:           &surplus{},
		down:         &surplus{},
		filings:      newFilings(),
		players:      newPlayers(),
		folders:      newFolders(),
		proofs:       proofs,
		guesses:      newGuesses(),
		crowded:      make(chan struct{}, 1),
		knownRules:   knownRules,
		ruled:        make(chan struct{}, 1),
	}}
}

// For implements Stores.
func (g *Gateway) For(c Caller) Store { return g.As(c) }

// As returns the same gateway, working for a caller.
func (g *Gateway) As(c Caller) *Gateway {
	other := *g
	other.Set = g.Set.As(c)
	return &other
}

// InBatches implements Store.
func (g *Gateway) InBatches() Store {
	c := g.Caller
	c.Batches = true
	return g.As(c)
}

// objects is a bucket, with the gateway that moves its objects' bytes.
type objects struct {
	*bucket.Bucket
	g *Gateway
}

func (g *Gateway) open(ctx context.Context, name string) (*objects, error) {
	b, err := g.OpenBucket(ctx, name)
	return &objects{Bucket: b, g: g}, err
}

// begin is bucket.Bucket.Begin. Each request that writes calls it, and defers conclude.
func (b *objects) begin() (_ *objects, conclude func(*error)) {
	tallied, conclude := b.Begin()
	return &objects{Bucket: tallied, g: b.g}, conclude
}

// aside is bucket.Bucket.Aside.
func (b *objects) aside() *objects { return &objects{Bucket: b.Aside(), g: b.g} }

// found is a record of an object, an upload or a part.
type found struct {
	*bucket.Record
	in *objects
	// asked is the id by which a client has named the version. It is empty for the current one.
	asked string
	// loose marks a version that no quorum has named.
	loose bool
	// early is the first block, if Open has begun to fetch it.
	early *earlyFetch
}

func (b *objects) read(ctx context.Context, name string) (*found, error) {
	return b.readHinted(ctx, name, nil)
}

func (b *objects) readHinted(ctx context.Context, name string, hint func(index.Record)) (*found, error) {
	record, err := b.ReadHinted(ctx, name, hint)
	return &found{Record: record, in: b}, err
}

func (b *objects) readAll(ctx context.Context, names ...string) ([]*found, error) {
	records, err := b.ReadAll(ctx, names...)
	all := make([]*found, len(records))
	for i, record := range records {
		all[i] = &found{Record: record, in: b}
	}
	return all, err
}
