package object

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
)

// bucket reads and writes the records of one bucket.
type bucket struct {
	g       *Gateway
	id      index.Bucket
	ownKeys *seal.Bucket // nil for another member's bucket
	always  bool         // the catalog, which has no policy and cannot be deleted
	policy  atomic.Pointer[policy]
	seen    atomic.Pointer[sighting]
	listing listing
	// hasUploads is set once this gateway knows of a multipart upload here, which may need expiring.
	hasUploads atomic.Bool
}

// sighting is the generation that a read reported.
type sighting struct {
	generation uint64
	at         time.Time
}

// generationMemory covers a run of small writes, and is far below any sensible length of a generation.
const generationMemory = 3 * time.Second

// recentGeneration lets a write start without a read. An outdated one is safe: the seats refuse the commit.
func (b *bucket) recentGeneration() (generation uint64, known bool) {
	if seen := b.seen.Load(); seen != nil && time.Since(seen.at) < generationMemory {
		return seen.generation, true
	}
	return 0, false
}

// found is the result of reading one name.
type found struct {
	content
	bucket *bucket
	lookup index.Lookup
	live   bool
	// void marks a guest's record that does not open. It counts as a deletion, which the guest could have
	// made anyway; as an error it would stop every listing, and nobody could overwrite it.
	void bool
	// early is the first block, if Open has begun to fetch it.
	early *earlyFetch
}

// read is a linearizable read of one name. It fails with ErrNoBucket rather than report an absent
// name in an absent bucket.
func (b *bucket) read(ctx context.Context, name string) (*found, error) {
	return b.readHinted(ctx, name, nil)
}

// readHinted is read, with the hints of index.Index.GetHinted.
func (b *bucket) readHinted(ctx context.Context, name string, hint func(index.Record)) (*found, error) {
	keys, err := b.keys(ctx, index.Version{})
	if err != nil {
		return nil, err
	}
	f, err := b.fetch(ctx, keys.Name(name), hint)
	if err != nil {
		return nil, err
	}
	f.summary.Name = name
	if f.live {
		return f, nil // only empty buckets are deleted, so this one exists
	}
	if !b.always && f.lookup.Policy == (index.Version{}) {
		return nil, ErrNoBucket
	}
	_, err = b.existing(ctx, f.lookup.Policy)
	return f, err
}

// fetch reads and opens the record with a hashed name.
func (b *bucket) fetch(ctx context.Context, name index.Name, hint func(index.Record)) (*found, error) {
	lookup, err := b.g.Index.GetHinted(ctx, b.id, name, hint)
	if err != nil {
		return nil, explain(err)
	}
	if b.always || !lookup.Policy.IsZero() { // a write to an absent bucket is refused before its body is asked for
		b.seen.Store(&sighting{generation: lookup.Generation, at: time.Now()})
	}
	f := &found{bucket: b, lookup: lookup}
	if lookup.Record.Entry.Version.IsZero() {
		return f, nil
	}
	keys, err := b.keys(ctx, lookup.Policy)
	if err != nil {
		return nil, err
	}
	switch c, err := openRecord(keys, lookup.Record); {
	case err == nil:
		f.content, f.live = c, !c.deleted
	case lookup.Guest:
		f.void = true
	default:
		return nil, explain(err)
	}
	return f, nil
}

// readAll reads several names at once.
func (b *bucket) readAll(ctx context.Context, names ...string) ([]*found, error) {
	results := make([]*found, len(names))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCalls)
	for i, name := range names {
		group.Go(func() (err error) {
			results[i], err = b.read(ctx, name)
			return err
		})
	}
	return results, group.Wait()
}

// prepare reads the names that a write depends on. The write also needs the policy, which is fetched
// meanwhile if this is the first use of the bucket.
func (b *bucket) prepare(ctx context.Context, names ...string) ([]*found, error) {
	fetched := make(chan struct{})
	go func() {
		defer close(fetched)
		_, _ = b.current(ctx, index.Version{}) // commit fetches it again if this fails
	}()
	defer func() { <-fetched }()
	return b.readAll(ctx, names...)
}

// commit stores c as the version after the one that was found. generation is the oldest in which
// c's segments were written or seen in another record.
func (f *found) commit(ctx context.Context, c content, generation uint64) (summary, error) {
	b := f.bucket
	p, err := b.writable(ctx, f.lookup.Policy)
	if err != nil {
		return summary{}, err
	}
	c.summary.Name = f.summary.Name
	c.summary.Modified = b.g.Now().UnixMilli()
	record, err := sealRecord(p.keys, p.keyID(), f.lookup.Next(), c)
	if err != nil {
		return summary{}, explain(err)
	}
	policyNow, err := b.g.Index.Put(ctx, b.id, record, generation)
	if errors.Is(err, index.ErrDenied) { // access ended just now, and a seat that had not yet heard may have the record
		return summary{}, unsettled(err)
	} else if err != nil {
		return summary{}, explain(err)
	}
	b.wrote()
	if _, err := b.existing(ctx, policyNow); errors.Is(err, ErrNoBucket) && !c.deleted && !f.live {
		// The bucket was deleted meanwhile. The write is refused, so it should not stay readable.
		// An overwrite stands: the deletion will find the name and be taken back.
		undo := content{summary: summary{Name: c.summary.Name}, deleted: true}
		if record, err = sealRecord(p.keys, p.keyID(), index.Lookup{Record: record}.Next(), undo); err == nil {
			_, err = b.g.Index.Put(ctx, b.id, record, generation)
		}
		return summary{}, errors.Join(ErrNoBucket, err)
	}
	return c.summary, nil
}

// remove writes a tombstone if the name is live.
func (f *found) remove(ctx context.Context) error {
	if !f.live && !f.void {
		return nil
	}
	_, err := f.commit(ctx, content{deleted: true}, f.lookup.Generation)
	return err
}

// removeAll reads and removes several names.
func (b *bucket) removeAll(ctx context.Context, names ...string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCalls)
	for _, name := range names {
		group.Go(func() error {
			f, err := b.prepare(ctx, name)
			if err != nil {
				return err
			}
			return f[0].remove(ctx)
		})
	}
	return group.Wait()
}
