package object

import (
	"cmp"
	"context"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/clock"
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
	asked clock.Instant
}

// reserve is the first round of a write. It fails if the bucket is absent, or this member may not write there.
func (b *bucket) reserve(ctx context.Context, name string) (*slot, error) {
	return b.reserveBy(ctx, b.index().Reserve, name)
}

// reserver is one of the index's ways to reserve.
type reserver func(context.Context, index.Bucket, index.Name) (index.Reservation, error)

func (b *bucket) reserveBy(ctx context.Context, reserve reserver, name string) (*slot, error) {
	hash, err := b.hash(ctx, name)
	if err != nil {
		return nil, err
	}
	s, err := b.reserveHashed(ctx, reserve, hash)
	if err == nil {
		s.name = name
	}
	return s, err
}

func (b *bucket) reserveHashed(ctx context.Context, reserve reserver, name index.Name) (*slot, error) {
	s, err := b.reserveOnce(ctx, reserve, name)
	if err == nil && b.ownKeys != nil && b.wantsRenewal(s.policy) {
		if _, err = b.changePolicy(ctx, (*policy).usable); err == nil {
			s, err = b.reserveOnce(ctx, reserve, name)
		}
	}
	if err == nil {
		err = b.sealsSafely(s.policy)
	}
	return s, err
}

func (b *bucket) reserveOnce(ctx context.Context, reserve reserver, name index.Name) (_ *slot, err error) {
	s := &slot{bucket: b, asked: clock.Wall(b.g.Now).Now()}
	fetched := b.prefetchPolicy(ctx)
	s.Reservation, err = reserve(ctx, b.id, name)
	if fetched(); err != nil {
		return nil, b.explainRefusal(ctx, err)
	}
	b.noteGeneration(s.Generation)
	if s.policy, err = b.writable(ctx, s.Policy); err != nil {
		return nil, err
	}
	return s, b.g.stillAwaited(ctx)
}

// age is at least how long ago the stamp was asked for.
func (s *slot) age() time.Duration { return s.asked.Elapsed() }

// commit stores c under the reserved version. generation is the oldest in which c's segments were written or
// seen in another record.
func (s *slot) commit(ctx context.Context, c format.Content, generation uint64) (format.Summary, error) {
	c = s.dated(c)
	return c.Summary, s.put(ctx, s.Stamp, c, generation)
}

// commitUpload is commit for an object that has been on its way since began, and dates it then. A file that changed
// meanwhile is so newer than its backup, and a sync sends it again.
func (s *slot) commitUpload(ctx context.Context, c format.Content, generation uint64, began time.Time) (format.Summary, error) {
	c = s.dated(c)
	c.Summary.Modified = min(c.Summary.Modified, began.Add(-s.bucket.g.caller.ClockLag).UnixMilli())
	return c.Summary, s.put(ctx, s.Stamp, c, generation)
}

// dated dates an object by its client's clock, if that is slow. Uploads and parts expire by the gateway's.
func (s *slot) dated(c format.Content) format.Content {
	c.Summary.Name = s.name
	c.Summary.Modified = s.bucket.g.Now().UnixMilli()
	if strings.HasPrefix(s.name, format.KindObject) {
		c.Summary.Modified -= s.bucket.g.caller.ClockLag.Milliseconds()
	}
	return c
}

// put stores c under any version that no other record has.
func (s *slot) put(ctx context.Context, stamp index.Stamp, c format.Content, generation uint64) error {
	b := s.bucket
	s.noteEarlier(&c)
	c.Detail.AccessKey = b.g.caller.AccessKey
	record, err := format.Seal(s.policy.keys, s.policy.keyID(), stamp, c)
	if err != nil {
		return explain(err)
	}
	record.Undoes = b.g.caller.undoes
	if stamp == s.Stamp {
		_, err = b.index().Put(ctx, b.id, record, generation, b.g.caller.Client)
	} else {
		_, err = b.index().PutBelow(ctx, b.id, record, generation, s.Stamp, b.g.caller.Client)
	}
	if err != nil {
		return neverDenied(explain(err))
	}
	b.listing.Wrote()
	return nil
}

// noteEarlier records what a client can know of the versions that c replaces. A date has whole seconds, and is that of
// an upload's start on its writer's clock. So a condition needs more than c's own date to tell it from them.
func (s *slot) noteEarlier(c *format.Content) {
	if !strings.HasPrefix(s.name, format.KindObject) {
		return
	}
	var fetched, dated int64
	for _, entry := range s.Held {
		if !entry.Deleted {
			fetched = max(fetched, s.bucket.g.Now().UnixMilli())
		}
		held, err := format.OpenSummary(s.policy.keys, entry)
		if err != nil {
			continue
		}
		fetched = max(fetched, held.Earlier)
		if entry.Deleted { // the tombstones of release 0.4 have the date in Earlier
			dated = max(dated, cmp.Or(held.EarlierDate, held.Earlier))
		} else {
			dated = max(dated, held.EarlierDate, held.Modified)
		}
	}
	matters := func(millis int64) int64 {
		if c.Deleted || millis/1000 >= c.Summary.Modified/1000 {
			return millis
		}
		return 0
	}
	c.Summary.Earlier = matters(max(fetched, dated))
	c.Summary.EarlierDate = matters(dated)
}

// store writes a record that names no blocks.
func (b *bucket) store(ctx context.Context, name string, c format.Content) error {
	s, err := b.reserve(ctx, name)
	if err == nil {
		_, err = s.commit(ctx, c, s.Generation)
	}
	return err
}

// erase writes a tombstone even if the name seems absent. An earlier write that failed may lie on one seat, and
// must not appear after this has been acknowledged.
func (b *bucket) erase(ctx context.Context, name string) error {
	return b.store(ctx, name, format.Content{Deleted: true})
}

// removeAll erases those of the names that are live. It is for tidying, which can be repeated.
func (b *bucket) removeAll(ctx context.Context, names ...string) error {
	group, ctx := b.g.newCalls(ctx)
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
