package bucket

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/bucket/listing"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/seal"
)

// Bucket reads and writes the records of one bucket, for set's caller.
type Bucket struct {
	*state
	set *Set
}

// state is what a gateway knows of a bucket, whoever has asked.
type state struct {
	ID index.Bucket
	site
	name    string       // of an own bucket
	ownKeys *seal.Bucket // nil for another member's bucket
	always  bool         // the catalog, which has no policy and cannot be deleted
	policy  atomic.Pointer[policy]
	// generation is the latest that the seats have reported, or zero.
	generation atomic.Uint64
	notedAt    atomic.Int64 // in Unix nanoseconds, as that clock counts a sleep
	// For another member's bucket: its name in the catalog, and what that says of it.
	sharedAs string
	share    atomic.Pointer[format.Share]
	refused  atomic.Bool // the seats have refused this member since share was last read
	listing  *listing.Bucket
	// HasUploads is set once this gateway knows of a multipart upload here, which may need expiring.
	HasUploads atomic.Bool
}

func (b *Bucket) noteGeneration(generation uint64) {
	b.generation.Store(generation)
	b.notedAt.Store(b.set.Now().UnixNano())
}

// knowsGeneration reports whether blocks that are stored under b.generation can probably still be committed.
func (b *Bucket) knowsGeneration() bool {
	return b.set.Now().Sub(time.Unix(0, b.notedAt.Load())).Abs() < b.set.Generation/2
}

// Record is the result of reading one name.
type Record struct {
	format.Content
	Lookup index.Lookup
	Live   bool
	// void marks a record that counts as a deletion: a leftover of a deleted bucket, the outcome of a bucket's
	// deletion, a blank tombstone, or a guest's record that does not open. The guest could have deleted the name
	// anyway. As an error, such a record would stop every listing, and nobody could overwrite it.
	void bool
	// Newer is set if the record is void because it claims a later format. It may be a true one, so nobody may be told
	// that its name is absent. It can still be overwritten.
	Newer error
}

// UnlessJunk drops the error of a record that claims a later format, as long as no release can have written one. A guest
// or a thief has then made it up, and must not stop a listing, an undo or a deletion.
func (b *Bucket) UnlessJunk(err error) error {
	outgrown := b.set.Roster != nil && b.set.Roster.Current().ComingLevel() > level.Supported
	if errors.Is(err, seal.ErrLaterFormat) && !outgrown {
		return nil
	}
	return err
}

// Stamp is zero if the name was never written.
func (f *Record) Stamp() index.Stamp { return f.Lookup.Record.Entry.Stamp }

// Read is a linearizable read of one name. It fails with ErrNoBucket rather than report an absent
// name in an absent bucket.
func (b *Bucket) Read(ctx context.Context, name string) (*Record, error) {
	return b.ReadHinted(ctx, name, nil)
}

// ReadHinted is read, with the hints of index.Index.GetHinted.
func (b *Bucket) ReadHinted(ctx context.Context, name string, hint func(index.Record)) (*Record, error) {
	hash, err := b.Hash(ctx, name)
	if err != nil {
		return nil, err
	}
	f, err := b.fetch(ctx, hash, hint)
	if err != nil {
		return nil, err
	}
	f.Summary.Name = name
	if f.Live {
		return f, nil // only empty buckets are deleted, so this one exists
	}
	_, err = b.named(ctx, f.Lookup.Policy)
	return f, err
}

// Hash is how hosts know a name.
func (b *Bucket) Hash(ctx context.Context, name string) (index.Name, error) {
	if s := b.share.Load(); s != nil && s.Names != nil {
		return format.Hash(*s.Names, name), nil
	}
	keys, err := b.keys(ctx, index.Stamp{})
	if err != nil {
		return index.Name{}, err
	}
	return format.Hash(keys.NameKey(), name), nil
}

// fetch reads and opens the record with a hashed name.
func (b *Bucket) fetch(ctx context.Context, name index.Name, hint func(index.Record)) (*Record, error) {
	fetched := func() {}
	if b.ownKeys == nil { // a guest's keys come with the policy
		fetched = b.prefetchPolicy(ctx)
	}
	lookup, err := b.Index().GetHinted(ctx, b.ID, name, hint)
	fetched()
	if err != nil {
		return nil, b.explainRefusal(ctx, err)
	}
	b.noteGeneration(lookup.Generation)
	return b.openRecord(ctx, lookup)
}

func (b *Bucket) openRecord(ctx context.Context, lookup index.Lookup) (_ *Record, err error) {
	f, name := &Record{Lookup: lookup}, lookup.Record.Entry.Name
	f.void = lookup.Leftover || name.Guarded() || IsBlank(lookup.Record)
	if f.void || lookup.Record.Entry.Stamp.IsZero() {
		return f, nil
	}
	var (
		c    format.Content
		shut error
	)
	f.void, err = b.Unseal(ctx, lookup, func(keys *seal.Bucket) error {
		c, shut = format.Open(keys, lookup.Record)
		return shut
	})
	if err != nil {
		return nil, err
	}
	if errors.Is(shut, seal.ErrLaterFormat) && !lookup.Record.Entry.Deleted {
		f.Newer = Explain(shut)
	}
	if !f.void {
		f.Content, f.Live = c, !c.Deleted
	}
	return f, nil
}

// Unseal runs open with the keys for a record. It reports whether the record does not open, and counts as deleted.
func (b *Bucket) Unseal(
	ctx context.Context, lookup index.Lookup, open func(*seal.Bucket) error,
) (void bool, err error) {
	keys, err := b.keys(ctx, lookup.Policy)
	if err != nil {
		return false, err
	}
	err = open(keys)
	// A thief can lock a version's record that does not open, and nobody could then replace it.
	suspect := lookup.Guest || lookup.Record.Entry.Name.IsLockable()
	if errors.Is(err, seal.ErrLaterEra) && suspect { // either this device is behind, or the writer made the era up
		if _, err = b.existing(ctx, lookup.Policy); err != nil {
			return false, err
		}
		err = open(keys)
	}
	if err != nil && suspect {
		return true, nil
	}
	return false, Explain(err)
}

// ReadAll reads several names at once.
func (b *Bucket) ReadAll(ctx context.Context, names ...string) ([]*Record, error) {
	results := make([]*Record, len(names))
	group, ctx := b.set.newCalls(ctx)
	for i, name := range names {
		group.Go(func() (err error) {
			results[i], err = b.Read(ctx, name)
			return err
		})
	}
	return results, group.Wait()
}

// IsBlank reports whether a record is a tombstone with nothing sealed in it, as Blank makes.
func IsBlank(r index.Record) bool { return r.Undoes && r.Entry.Deleted && len(r.Entry.Summary) == 0 }
