package object

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/format"
	"keyroute.example/keyroute/internal/object/listing"
	"keyroute.example/keyroute/internal/seal"
)

// bucket reads and writes the records of one bucket, for g's caller.
type bucket struct {
	*bucketState
	g *Gateway
}

// bucketState is what a gateway knows of a bucket, whoever has asked.
type bucketState struct {
	id index.Bucket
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
	// hasUploads is set once this gateway knows of a multipart upload here, which may need expiring.
	hasUploads atomic.Bool
	idle       map[string]idleUpload // by id, as of the last sweep, which alone uses it
}

func (b *bucket) noteGeneration(generation uint64) {
	b.generation.Store(generation)
	b.notedAt.Store(b.g.Now().UnixNano())
}

// knowsGeneration reports whether blocks that are stored under b.generation can probably still be committed.
func (b *bucket) knowsGeneration() bool {
	return b.g.Now().Sub(time.Unix(0, b.notedAt.Load())).Abs() < b.g.Generation/2
}

// found is the result of reading one name.
type found struct {
	format.Content
	bucket *bucket
	lookup index.Lookup
	live   bool
	// void marks a record that counts as a deletion: a leftover of a deleted bucket, the outcome of a bucket's deletion,
	// a blank tombstone, or a guest's record that does not open. The guest could have deleted the name anyway. As an error, such a record
	// would stop every listing, and nobody could overwrite it.
	void bool
	// loose marks a version that no quorum has named.
	loose bool
	// early is the first block, if Open has begun to fetch it.
	early *earlyFetch
}

func (f *found) stamp() index.Stamp { return f.lookup.Record.Entry.Stamp }

// read is a linearizable read of one name. It fails with ErrNoBucket rather than report an absent
// name in an absent bucket.
func (b *bucket) read(ctx context.Context, name string) (*found, error) {
	return b.readHinted(ctx, name, nil)
}

// readHinted is read, with the hints of index.Index.GetHinted.
func (b *bucket) readHinted(ctx context.Context, name string, hint func(index.Record)) (*found, error) {
	hash, err := b.hash(ctx, name)
	if err != nil {
		return nil, err
	}
	f, err := b.fetch(ctx, hash, hint)
	if err != nil {
		return nil, err
	}
	f.Summary.Name = name
	if f.live {
		return f, nil // only empty buckets are deleted, so this one exists
	}
	_, err = b.named(ctx, f.lookup.Policy)
	return f, err
}

// hash is how hosts know a name.
func (b *bucket) hash(ctx context.Context, name string) (index.Name, error) {
	if s := b.share.Load(); s != nil && s.Names != nil {
		return s.Names.Name(name), nil
	}
	keys, err := b.keys(ctx, index.Stamp{})
	if err != nil {
		return index.Name{}, err
	}
	return keys.Name(name), nil
}

// fetch reads and opens the record with a hashed name.
func (b *bucket) fetch(ctx context.Context, name index.Name, hint func(index.Record)) (*found, error) {
	fetched := func() {}
	if b.ownKeys == nil { // a guest's keys come with the policy
		fetched = b.prefetchPolicy(ctx)
	}
	lookup, err := b.index().GetHinted(ctx, b.id, name, hint)
	if fetched(); err != nil {
		return nil, b.explainRefusal(ctx, err)
	}
	b.noteGeneration(lookup.Generation)
	f := &found{bucket: b, lookup: lookup}
	if f.void = lookup.Leftover || name.Guarded() || isBlank(lookup.Record); f.void || lookup.Record.Entry.Stamp.IsZero() {
		return f, nil
	}
	var c format.Content
	f.void, err = b.unseal(ctx, lookup, func(keys *seal.Bucket) (err error) {
		c, err = format.Open(keys, lookup.Record)
		return err
	})
	if err != nil {
		return nil, err
	}
	if !f.void {
		f.Content, f.live = c, !c.Deleted
	}
	return f, nil
}

// unseal runs open with the keys for a record. It reports whether the record is a guest's that does not open.
func (b *bucket) unseal(ctx context.Context, lookup index.Lookup, open func(*seal.Bucket) error) (void bool, err error) {
	keys, err := b.keys(ctx, lookup.Policy)
	if err != nil {
		return false, err
	}
	err = open(keys)
	if errors.Is(err, seal.ErrLaterEra) && lookup.Guest { // either this device is behind, or the guest made the era up
		if _, err = b.existing(ctx, lookup.Policy); err != nil {
			return false, err
		}
		err = open(keys)
	}
	if err != nil && lookup.Guest {
		return true, nil
	}
	return false, explain(err)
}

// readAll reads several names at once.
func (b *bucket) readAll(ctx context.Context, names ...string) ([]*found, error) {
	results := make([]*found, len(names))
	group, ctx := b.g.newCalls(ctx)
	for i, name := range names {
		group.Go(func() (err error) {
			results[i], err = b.read(ctx, name)
			return err
		})
	}
	return results, group.Wait()
}
