package object

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/format"
)

// slot is a version that has been reserved for one name.
type slot struct {
	index.Reservation
	bucket *bucket
	name   string
	policy *policy
	// When it was asked for, by the clock that stops while a lid is closed and by the one that can be set.
	monotonic, wall time.Time
}

// reserve is the first round of a write. It fails if the bucket is absent, or this member may not write there.
func (b *bucket) reserve(ctx context.Context, name string) (*slot, error) {
	s, err := b.reserveOnce(ctx, name)
	if err == nil && b.ownKeys != nil && b.wantsRenewal(s.policy) {
		if _, err = b.changePolicy(ctx, (*policy).usable); err == nil {
			s, err = b.reserveOnce(ctx, name)
		}
	}
	if err == nil {
		err = b.sealsSafely(s.policy)
	}
	return s, err
}

func (b *bucket) reserveOnce(ctx context.Context, name string) (*slot, error) {
	s := &slot{bucket: b, name: name, monotonic: time.Now(), wall: b.g.Now().Round(0)}
	hash, err := b.hash(ctx, name)
	if err != nil {
		return nil, err
	}
	fetched := b.prefetchPolicy(ctx)
	s.Reservation, err = b.g.Index.Reserve(ctx, b.id, hash)
	if fetched(); err != nil {
		return nil, explain(err)
	}
	b.noteGeneration(s.Generation)
	if s.policy, err = b.writable(ctx, s.Policy); err != nil {
		return nil, err
	}
	return s, stillAwaited(ctx)
}

// age is how long ago the version was asked for, by whichever clock says more.
func (s *slot) age() time.Duration {
	return max(time.Since(s.monotonic), s.bucket.g.Now().Round(0).Sub(s.wall).Abs())
}

// commit stores c under the reserved version. generation is the oldest in which c's segments were written or
// seen in another record.
func (s *slot) commit(ctx context.Context, c format.Content, generation uint64) (format.Summary, error) {
	b := s.bucket
	c.Summary.Name = s.name
	c.Summary.Modified = b.g.Now().UnixMilli()
	record, err := format.Seal(s.policy.keys, s.policy.keyID(), s.Version, c)
	if err != nil {
		return format.Summary{}, explain(err)
	}
	_, err = b.g.Index.Put(ctx, b.id, record, generation)
	if errors.Is(err, index.ErrDenied) { // access ended just now, and a seat that had not yet heard may have the record
		return format.Summary{}, unsettled(err)
	} else if err != nil {
		return format.Summary{}, explain(err)
	}
	b.listing.Wrote()
	return c.Summary, nil
}

// store writes a record that names no blocks.
func (b *bucket) store(ctx context.Context, name string, c format.Content) error {
	s, err := b.reserve(ctx, name)
	if err == nil {
		_, err = s.commit(ctx, c, s.Generation)
	}
	return err
}

// storeNaming writes a record that names blocks which were seen in another, in the given generation.
func (b *bucket) storeNaming(ctx context.Context, name string, c format.Content, generation uint64) (format.Summary, error) {
	s, err := b.reserve(ctx, name)
	if err != nil {
		return format.Summary{}, err
	}
	return s.commit(ctx, c, generation)
}

// erase writes a tombstone even if the name seems absent. An earlier write that failed may lie on one seat, and
// must not appear after this has been acknowledged.
func (b *bucket) erase(ctx context.Context, name string) error {
	return b.store(ctx, name, format.Content{Deleted: true})
}

// removeAll erases those of the names that are live. It is for tidying, which can be repeated.
func (b *bucket) removeAll(ctx context.Context, names ...string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCalls)
	for _, name := range names {
		group.Go(func() error {
			f, err := b.read(ctx, name)
			if err != nil || !f.live && !f.void {
				return err
			}
			return b.erase(ctx, name)
		})
	}
	return group.Wait()
}
