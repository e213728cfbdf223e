// Package listing is a gateway's part in listing buckets. It reads a bucket's snapshot and the changes since, keeps
// that snapshot up to date, and does without one where it must. Every listing has the writes that were acknowledged
// before it began.
package listing

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/bucket/sorted"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
)

const (
	// A gateway keeps pageBytes of pages and openedEntries entries, for all its buckets together.
	pageBytes     = 4 << 20
	openedEntries = 4096
	// parallelReads bounds the records that one listing reads at once.
	parallelReads = 64
)

// Source gives a listing its bucket's policy and single records.
type Source interface {
	// Prefetch starts to fetch the policy if none is at hand.
	Prefetch(ctx context.Context) (wait func())
	// Access follows a policy no older than the one that seats have named. It fails if the bucket is absent, or
	// this member may not read it.
	Access(ctx context.Context, policy index.Stamp) (Access, error)
	// Read reads a record as a GET does.
	Read(ctx context.Context, name index.Name) (Record, error)
}

// Access is what a listing needs of a bucket's policy.
type Access struct {
	Keys   *seal.Bucket
	KeyID  seal.KeyID // seals what is written now
	Floor  uint64     // stamps below it ended when the bucket was deleted
	Owner  bool       // the bucket is this member's
	Keeper bool       // and this device may write its snapshot now
}

// Record is a record that a quorum has confirmed. One that is absent or does not count has no name.
type Record struct {
	Stamp   index.Stamp
	Summary format.Summary
	Live    bool
}

// Shared is what a gateway's buckets have in common. Its caches save bytes, and never a quorum.
type Shared struct {
	index  index.Index
	log    *slog.Logger
	pages  *sorted.Cache
	opened *lru.Cache[openedKey, sorted.Entry]
	named  *lru.Cache[openedKey, sorted.Entry] // by one seat, so that only their names are sure
	// learning is the bytes that listings read unasked may take.
	learning *budget.Retry
	askOwner func(index.Bucket)
	scratch  string
}

type openedKey struct {
	bucket index.BucketID
	name   index.Name
	stamp  index.Stamp
}

// NewShared makes empty caches. scratch is the directory for temporary files, as for scratch.In.
func NewShared(seats index.Index, scratch string, log *slog.Logger) *Shared {
	opened, _ := lru.New[openedKey, sorted.Entry](openedEntries) // fails only for a size below one
	named, _ := lru.New[openedKey, sorted.Entry](openedEntries / 4)
	return &Shared{
		index: seats, log: log, pages: sorted.NewCache(pageBytes), opened: opened, named: named,
		learning: &budget.Retry{Burst: learnReserve}, askOwner: func(index.Bucket) {}, scratch: scratch,
	}
}

// openedLike is the cache for a change's entry.
func (s *Shared) openedLike(c index.Change) *lru.Cache[openedKey, sorted.Entry] {
	if c.Settled {
		return s.opened
	}
	return s.named
}

// AskOwnersBy says how to have a bucket's owner call Tidy. It must come before any listing, and ask must not block.
func (s *Shared) AskOwnersBy(ask func(index.Bucket)) { s.askOwner = ask }

// Bucket is what a gateway remembers in order to list a bucket. None of it grows with the bucket, but for
// the files of replica, which it has only while the bucket's snapshot is far behind, or of no use.
type Bucket struct {
	shared *Shared
	id     index.Bucket
	source Source

	last      atomic.Pointer[index.Delta]
	looks     wake.Rounds
	looked    atomic.Pointer[index.Delta] // by the last of those, each of which begins after all who share it
	replica   atomic.Pointer[replica]
	locations locations
	// Each is set while that work is under way or due.
	tidying, copying atomic.Bool
	// contested says that another gateway had the turn last time. It belongs to whoever has set tidying.
	contested bool
	asked     asking

	mu         sync.Mutex
	lostSeries uint64
	lostAt     time.Time
	folded     time.Time   // see ownerIsFolding
	idle       *time.Timer // drops the replica and the backlog
}

// Bucket starts with nothing known of a bucket.
func (s *Shared) Bucket(id index.Bucket, source Source) *Bucket {
	return &Bucket{shared: s, id: id, source: source}
}

// In shares the caches with the buckets of another index.
func (s *Shared) In(seats index.Index) *Shared {
	other := *s
	other.index = seats
	return &other
}
