package bucket

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"strings"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/format"
	"keyroute.example/keyroute/internal/seal"
)

var (
	errHasUploads = errors.New("the bucket has unfinished uploads")
	errKept       = errors.New("another device has ended the attempt")
)

// objectSeen names an object whose record the seats have. It may yet turn out to have come too late for another
// device's deletion, so only a read says whether it counts.
type objectSeen string

func (objectSeen) Error() string { return "the bucket seems to hold an object" }

// NotEmpty is an ErrNotEmpty that names one of the bucket's records.
type NotEmpty struct{ Name string }

func (NotEmpty) Error() string { return ErrNotEmpty.Error() }

func (NotEmpty) Unwrap() error { return ErrNotEmpty }

// DeleteBucket deletes an empty bucket. For another member's bucket, see forget.
func (set *Set) DeleteBucket(ctx context.Context, name string) error {
	b, err := set.OpenBucket(ctx, name)
	if err != nil {
		return err
	}
	if b.ownKeys == nil {
		return set.forget(ctx, name)
	}
	for {
		ended, err := b.destroy(ctx)
		switch seen, full := errors.AsType[objectSeen](err); {
		case full:
			if f, err := b.Read(ctx, string(seen)); err != nil || f.Live {
				return cmp.Or[error](err, NotEmpty{Name: string(seen)})
			}
		case errors.Is(err, errKept):
		case err != nil:
			return err
		default:
			if err := set.Catalog().Erase(ctx, b.Life(ended).Entry()); err != nil {
				set.Log.Debug("a deleted bucket keeps its entry in the catalog, which listings skip", "error", err)
			}
			return nil
		}
	}
}

// destroy makes one attempt, and returns the floor of the life that it has ended. Package index describes the steps.
func (b *Bucket) destroy(ctx context.Context) (ended uint64, err error) {
	p, _, err := b.fetchPolicy(ctx)
	if err != nil {
		return 0, err
	}
	if !p.exists {
		return 0, cmp.Or(b.bury(ctx, p), ErrNoBucket)
	}
	if err := b.seemsEmpty(ctx, p); err != nil { // a closing would hold up the users of a full bucket
		return 0, err
	}
	p, err = b.changePolicy(ctx, func(p *policy) error {
		p.closing = &index.Closing{ID: rand.Uint64() | 1}
		if p.exists && p.restorer != 0 { // the owner gives up a bucket of which nothing was found
			return nil
		}
		return p.usable()
	})
	if err != nil || p.closing == nil || !p.exists {
		return 0, cmp.Or(err, errKept)
	}
	unfinished := map[string]index.Stamp{}
	generation, objection := b.checkEmpty(ctx, p, func(name string, lookup index.Lookup) error {
		unfinished[name] = lookup.Next()
		return nil
	})
	deleted, err := b.Index().Decide(ctx, b.ID, *p.closing, objection == nil, cmp.Or(generation, b.generation.Load()))
	if err != nil {
		return 0, NeverDenied(Explain(err))
	}
	if !deleted {
		_, _ = b.changePolicy(ctx, (*policy).usable) // without the mark, others need not look for the outcome
		return 0, cmp.Or(objection, errKept)
	}
	if len(unfinished) > 0 && b.sealsSafely(p) == nil {
		defer b.Linger(ctx, func(ctx context.Context, b *Bucket) { b.release(ctx, p, unfinished) })
	}
	gone := *p
	gone.end()
	return p.floor, NeverDenied(b.bury(ctx, &gone))
}

// end works into a closing policy the outcome that its bucket is deleted. Every device must arrive at the
// same new key, as either of two rival policies may be the one that is read for a while.
func (p *policy) end() {
	if len(p.grants) > 0 {
		id := seal.FirstKeyID(p.era)
		binary.LittleEndian.PutUint32(id[:], uint32(p.closing.ID))
		p.rotateTo(id)
	}
	p.exists, p.floor, p.grants, p.link = false, p.closing.Floor, nil, nil
	p.grantees, p.wrapTo, p.restorer = nil, nil, 0
	p.rules = 0
}

// begin makes the bucket exist.
func (p *policy) begin() {
	p.exists = true
	if p.due != nil { // the deletion that drew this key is final
		p.promote()
	}
}

// bury writes down the deletion of a bucket whose policy is still closing, so that seats refuse its guests.
func (b *Bucket) bury(ctx context.Context, p *policy) error {
	if p.closing == nil {
		return nil
	}
	_, err := b.updatePolicy(ctx, func(current *policy) (*policy, error) {
		if current.closing == nil || current.closing.ID != p.closing.ID {
			return nil, errUnchanged // another device has buried it, or made it again
		}
		buried, err := b.rewritable(current)
		buried.closing = nil
		return &buried, err
	})
	if errors.Is(err, errUnchanged) {
		return nil
	}
	return err
}

// seemsEmpty is checkEmpty for a bucket that is not closing. It lists the objects rather than read thousands of parts.
func (b *Bucket) seemsEmpty(ctx context.Context, p *policy) error {
	_, err := b.checkEmpty(ctx, p, func(string, index.Lookup) error { return errHasUploads })
	if !errors.Is(err, errHasUploads) {
		return err
	}
	if objects, err := b.First(ctx, format.KindObject, "", 1); err != nil || len(objects) > 0 {
		return cmp.Or(err, ErrNotEmpty)
	}
	return nil
}

// checkEmpty fails if the bucket holds objects, and passes unfinished the records of uploads and parts. Those end with
// the bucket, as do settings and guests' records that do not open.
func (b *Bucket) checkEmpty(
	ctx context.Context, p *policy, unfinished func(name string, lookup index.Lookup) error,
) (generation uint64, err error) {
	var objection error
	record := index.Record{Entry: index.Entry{Stamp: p.stamp}, Floor: p.floor}
	generation, err = b.Index().Contents(ctx, b.ID, record, b.set.Caller.Place, func(lookup index.Lookup) error {
		c, err := format.Open(b.ownKeys, lookup.Record)
		switch name := c.Summary.Name; {
		case err != nil && !lookup.Guest && !lookup.Record.Entry.Name.IsLockable():
			return err
		case err != nil:
		case strings.HasPrefix(name, format.KindObject), format.IsVersion(name):
			objection = objectSeen(name)
		case strings.HasPrefix(name, format.KindUpload), strings.HasPrefix(name, format.KindPart):
			objection = unfinished(name, lookup)
		}
		return objection
	})
	return generation, cmp.Or(objection, Explain(err))
}

// release frees the blocks of a deleted bucket's uploads, which seats would keep as long as they do its other
// leftovers. The tombstones' versions lie below the new floor, so they touch nothing in the bucket's next life.
func (b *Bucket) release(ctx context.Context, closed *policy, stamps map[string]index.Stamp) {
	group, ctx := b.set.newCalls(ctx)
	for name, stamp := range stamps {
		s := &Slot{Reservation: index.Reservation{Stamp: stamp}, bucket: b, name: name, policy: closed}
		group.Go(func() error {
			return s.Put(ctx, s.Dated(format.Content{Deleted: true}), b.generation.Load())
		})
	}
	if err := group.Wait(); err != nil {
		b.set.Log.Debug("could not free the parts in a deleted bucket", "error", err)
	}
}
