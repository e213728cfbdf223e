package bucket

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	"keyroute.example/keyroute/internal/bucket/attempt"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
)

// deleteAttempts bounds the attempts that other devices may end.
const deleteAttempts = 8

var (
	errInUse = fmt.Errorf("%w: other devices keep using the bucket, which stays for now", ErrUnavailable)
	errKept  = errors.New("another device has ended the attempt")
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
	id, err := b.policyWrite("delete")
	if err != nil {
		return err
	}
	if made, err := b.recallPolicy(ctx, id); made || err != nil {
		return err
	}
	for range deleteAttempts {
		ended, err := b.destroy(ctx, id)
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
	return errInUse
}

// destroy makes one attempt, and returns the floor of the life that it has ended. Package index describes the steps.
func (b *Bucket) destroy(ctx context.Context, id *attempt.Write) (ended uint64, err error) {
	deleting, conclude := b.Begin()
	defer conclude(&err)
	b = b.Aside() // only the decision deletes the bucket
	p, _, err := b.fetchPolicy(ctx)
	if err != nil {
		return 0, err
	}
	if !p.exists {
		return 0, cmp.Or(b.bury(ctx, nil, p), ErrNoBucket)
	}
	search := &search{in: b, seen: index.Cursor{Dir: b.set.Scratch}, unfinished: map[string]index.Stamp{}}
	if err := search.prepare(ctx, p); err != nil {
		return 0, err
	}
	floor := p.floor
	p, err = b.changePolicy(ctx, func(p *policy) error {
		if p.exists && p.floor != floor { // the search was of an earlier life
			return errKept
		}
		if err := b.configure(p); err != nil {
			return err
		}
		p.closing = &index.Closing{ID: rand.Uint64() | 1}
		if p.exists && p.restorer != 0 { // the owner gives up a bucket of which nothing was found
			return nil
		}
		return p.usable()
	})
	if err != nil || p.closing == nil || !p.exists {
		return 0, cmp.Or(err, errKept)
	}
	generation, objection := search.look(ctx, p, search.note)
	deleted, err := b.Index().Decide(ctx, b.ID, *p.closing, objection == nil, cmp.Or(generation, b.generation.Load()))
	if err != nil {
		deleting.NoteEffect()
		return 0, Explain(err)
	}
	if !deleted {
		_, _ = b.changePolicy(ctx, (*policy).usable) // without the mark, others need not look for the outcome
		return 0, cmp.Or(objection, errKept)
	}
	deleting.NoteEffect()
	if len(search.unfinished) > 0 && b.sealsSafely(p) == nil {
		defer b.Linger(ctx, func(ctx context.Context, b *Bucket) { b.release(ctx, p, search.unfinished) })
	}
	gone := *p
	gone.end()
	return p.floor, b.bury(ctx, id, &gone)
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
	p.out, p.wrapTo, p.gate, p.restorer = excluded{}, nil, nil, 0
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
// A repeat of the deletion finds it by the ID.
func (b *Bucket) bury(ctx context.Context, id *attempt.Write, p *policy) error {
	if p.closing == nil {
		return nil
	}
	_, err := b.updatePolicy(ctx, id, func(current *policy) (*policy, error) {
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

// release frees the blocks of a deleted bucket's uploads, which seats would keep as long as they do its other
// leftovers. The tombstones' versions lie below the new floor, so they touch nothing in the bucket's next life.
func (b *Bucket) release(ctx context.Context, closed *policy, stamps map[string]index.Stamp) {
	group, ctx := b.set.newCalls(ctx)
	for name, stamp := range stamps {
		s := &Slot{Reservation: index.Reservation{Stamp: stamp}, bucket: b, name: name, policy: closed}
		group.Go(func() error {
			tombstone := s.Dated(format.Content{Deleted: true})
			_, err := b.Commit(ctx, s.Bound(tombstone, b.generation.Load(), nil))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		b.set.Log.Debug("could not free the parts in a deleted bucket", "error", err)
	}
}
