package bucket

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
)

// Slot is a version that has been reserved for one name.
type Slot struct {
	index.Reservation
	bucket *Bucket
	name   string
	policy *policy
	// When it was asked for, by the clock that stops while a lid is closed and by the one that can be set.
	asked clock.Instant
}

// Reserve is the first round of a write. It fails if the bucket is absent, or this member may not write there.
func (b *Bucket) Reserve(ctx context.Context, name string) (*Slot, error) {
	hash, err := b.Hash(ctx, name)
	if err != nil {
		return nil, err
	}
	s, err := b.reserveOnce(ctx, name, hash)
	if err == nil && b.ownKeys != nil && b.wantsRenewal(s.policy) {
		if _, err = b.changePolicy(ctx, (*policy).usable); err == nil {
			s, err = b.reserveOnce(ctx, name, hash)
		}
	}
	if err == nil {
		err = b.sealsSafely(s.policy)
	}
	return s, err
}

func (b *Bucket) reserveOnce(ctx context.Context, name string, hash index.Name) (_ *Slot, err error) {
	s := &Slot{bucket: b, name: name, asked: clock.Wall(b.set.Now).Now()}
	fetched := b.prefetchPolicy(ctx)
	reserve := b.Index().Reserve
	if b.set.Caller.Batches {
		reserve = b.Index().ReserveInBatch
	}
	s.Reservation, err = reserve(ctx, b.ID, hash)
	fetched()
	if err != nil {
		return nil, b.explainRefusal(ctx, err)
	}
	b.noteGeneration(s.Generation)
	if s.policy, err = b.writable(ctx, s.Policy); err != nil {
		return nil, err
	}
	return s, b.set.stillAwaited(ctx)
}

// Floor is that of the bucket's present life. See index.Record.
func (s *Slot) Floor() uint64 { return s.policy.floor }

// Keys are what a record is to be sealed with.
func (s *Slot) Keys() (*seal.Bucket, seal.KeyID) { return s.policy.keys, s.policy.keyID() }

// Age is at least how long ago the stamp was asked for.
func (s *Slot) Age() time.Duration { return s.asked.Elapsed() }

// Commit stores c under the reserved version. generation is the oldest in which c's segments were written or
// seen in another record.
func (s *Slot) Commit(ctx context.Context, c format.Content, generation uint64) (format.Summary, error) {
	c = s.Dated(c)
	return c.Summary, s.Put(ctx, c, generation)
}

// DatedBy is Dated for an object that has been on its way since began, unless that is zero.
func (s *Slot) DatedBy(c format.Content, began time.Time) format.Content {
	c = s.Dated(c)
	if !began.IsZero() {
		c.Summary.Modified = min(c.Summary.Modified, began.Add(-s.bucket.set.Caller.ClockLag).UnixMilli())
	}
	return c
}

// Dated dates an object by its client's clock, if that is slow. Uploads and parts expire by the gateway's.
func (s *Slot) Dated(c format.Content) format.Content {
	c.Summary.Name = s.name
	c.Summary.Modified = s.bucket.set.Now().UnixMilli()
	if strings.HasPrefix(s.name, format.KindObject) {
		c.Summary.Modified -= s.bucket.set.Caller.ClockLag.Milliseconds()
	}
	return c
}

// Put stores c as it is. If a conditional write or a new policy has come between, it goes on under a later stamp.
func (s *Slot) Put(ctx context.Context, c format.Content, generation uint64) error {
	b := s.bucket
	record, err := s.seal(c)
	if err != nil {
		return err
	}
	if strings.HasPrefix(c.Summary.Name, format.KindObject) {
		record.Under = s.policy.stamp
	}
	_, err = b.Index().Put(ctx, b.ID, record, generation)
	if barred, resumable := errors.AsType[*index.Barred](err); resumable {
		again := func(later *Slot, _ *Record) (format.Content, uint64, error) {
			// It would replace a head, and with it versions that nothing else has yet.
			if later.Versioning().Status != Unversioned && strings.HasPrefix(c.Summary.Name, format.KindObject) {
				return c, generation, ErrNowVersioned
			}
			return c, generation, nil
		}
		_, err = b.update(ctx, c.Summary.Name, index.Edit{Resumes: barred}, again)
		return NeverDenied(err)
	}
	if err != nil {
		return NeverDenied(Explain(err))
	}
	b.listing.Wrote()
	return nil
}

// seal makes the record that stores c under the slot's stamp.
func (s *Slot) seal(c format.Content) (index.Record, error) {
	caller := s.bucket.set.Caller
	s.noteEarlier(&c)
	c.Detail.AccessKey = caller.AccessKey
	record, err := format.Seal(s.policy.keys, s.policy.keyID(), s.Stamp, c)
	record.Undoes, record.Tidies = caller.Undoes, caller.tidies
	return record, Explain(err)
}

// noteEarlier records what a client can know of the versions that c replaces. A date has whole seconds, and is that of
// an upload's start on its writer's clock. So a condition needs more than c's own date to tell it from them.
func (s *Slot) noteEarlier(c *format.Content) {
	if !strings.HasPrefix(s.name, format.KindObject) {
		return
	}
	var fetched, dated, sole int64
	for _, entry := range s.Held {
		held, err := format.OpenSummary(s.policy.keys, entry)
		if err == nil && !entry.Deleted && len(s.Held) == 1 {
			sole = soleDate(held)
			if held.IsMarker() && uncovers(c, held) && c.Summary.Modified == sole { // the marker has hidden this very version
				fetched = s.bucket.set.Now().UnixMilli()
				continue
			}
		}
		if err == nil && !entry.Deleted && !c.Deleted && isSameVersion(held, c.Summary) {
			fetched, dated = max(fetched, held.Earlier), max(dated, held.EarlierDate)
			continue
		}
		if !entry.Deleted {
			fetched = max(fetched, s.bucket.set.Now().UnixMilli())
		}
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
	if c.Summary.IsMarker() && sole != 0 && sole/1000 < c.Summary.Modified/1000 {
		c.Summary.EarlierDate = sole
	}
}

// soleDate is the date of the version that a head shows or hides, if every earlier one had an earlier second. Otherwise it
// is zero. A marker has it as an EarlierDate that lies before its own second.
func soleDate(head format.Summary) int64 {
	switch {
	case head.IsMarker() && head.EarlierDate/1000 < head.Modified/1000:
		return head.EarlierDate
	case !head.IsMarker() && head.EarlierDate == 0:
		return head.Modified
	}
	return 0
}

// uncovers reports whether c makes an object current that is older than the head's version.
func uncovers(c *format.Content, head format.Summary) bool {
	return !c.Deleted && !c.Summary.IsMarker() && c.Summary.Label.ID.Compare(head.Label.ID) < 0
}

// isSameVersion reports whether two records of an object have the same ID, date and ETag. They do if only tags, a lock or
// other versions have changed.
func isSameVersion(a, b format.Summary) bool {
	return a.Label.ID == b.Label.ID && a.Modified == b.Modified && a.MD5 == b.MD5 && a.Parts == b.Parts
}

// Store writes a record that names no blocks.
func (b *Bucket) Store(ctx context.Context, name string, c format.Content) error {
	s, err := b.Reserve(ctx, name)
	if err == nil {
		_, err = s.Commit(ctx, c, s.Generation)
	}
	return err
}

// Erase writes a tombstone even if the name seems absent. An earlier write that failed may lie on one seat, and
// must not appear after this has been acknowledged.
func (b *Bucket) Erase(ctx context.Context, name string) error {
	return b.Store(ctx, name, format.Content{Deleted: true})
}

// EraseAll erases names that a listing has just shown. If they are many, they share their rounds.
func (b *Bucket) EraseAll(ctx context.Context, names ...string) error {
	caller := b.set.Caller
	caller.Batches = len(names) > 1
	b = b.set.As(caller).use(b.state)
	group, ctx := b.set.newCalls(ctx)
	for some := range slices.Chunk(names, index.BatchWidth/ParallelCalls) {
		group.Go(func() error {
			var each errgroup.Group
			for _, name := range some {
				each.Go(func() error { return b.Erase(ctx, name) })
			}
			return each.Wait()
		})
	}
	return group.Wait()
}
