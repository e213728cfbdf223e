package bucket

import (
	"context"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
)

// Slot is a version that has been reserved for one name.
type Slot struct {
	index.Reservation
	bucket   *Bucket
	name     string
	policy   *policy
	prepared *prepared // nil unless Prepare has sealed its record
	// When it was asked for, by the clock that stops while a lid is closed and by the one that can be set.
	asked clock.Instant
	// When it was given, by time.Now and by the seats' clocks.
	reserved, seatsTime time.Time
}

// Reserve takes the first round of a blind write ahead of its Commit. It changes nothing.
// It fails if the bucket is absent, or this member may not write there.
func (b *Bucket) Reserve(ctx context.Context, name string) (*Slot, error) {
	hash, err := b.Hash(ctx, name)
	if err != nil {
		return nil, err
	}
	s, err := b.reserveOnce(ctx, name, hash)
	if err == nil && b.ownKeys != nil && b.wantsRenewal(s.policy) {
		if _, err = b.Aside().changePolicy(ctx, (*policy).usable); err == nil {
			s, err = b.reserveOnce(ctx, name, hash)
		}
	}
	if err == nil {
		err = b.sealsSafely(s.policy)
	}
	return s, err
}

func (b *Bucket) reserveOnce(ctx context.Context, name string, hash index.Name) (*Slot, error) {
	fetched := b.prefetchPolicy(ctx)
	s, err := b.promise(ctx, name, hash)
	fetched()
	if err != nil {
		return nil, err
	}
	if s.policy, err = b.writable(ctx, s.Policy); err != nil {
		return nil, err
	}
	return s, b.set.stillAwaited(ctx)
}

// promise reserves a stamp. The slot lacks its policy.
func (b *Bucket) promise(ctx context.Context, name string, hash index.Name) (*Slot, error) {
	asked, reserve := clock.Wall(b.set.Now).Now(), b.Index().Reserve
	if b.set.Caller.Batches {
		reserve = b.Index().ReserveInBatch
	}
	reserved, err := reserve(ctx, b.ID, hash)
	if err != nil {
		return nil, b.explainRefusal(ctx, err)
	}
	return b.newSlot(name, asked, reserved), nil
}

// newSlot takes a reservation that the seats have just made.
func (b *Bucket) newSlot(name string, asked clock.Instant, reserved index.Reservation) *Slot {
	b.noteGeneration(reserved.Generation)
	s := &Slot{Reservation: reserved, bucket: b, name: name, asked: asked}
	now := b.set.Now().Round(0)
	s.reserved, s.seatsTime = time.Now(), now.Add(skewOf(reserved.Taken, now, asked.Awake()))
	return s
}

// Floor is that of the bucket's present life. See index.Record.
func (s *Slot) Floor() uint64 { return s.policy.floor }

// Keys are what a record is to be sealed with.
func (s *Slot) Keys() (*seal.Bucket, seal.KeyID) { return s.policy.keys, s.policy.keyID() }

// Age is at least how long ago the stamp was asked for.
func (s *Slot) Age() time.Duration { return s.asked.Elapsed() }

// holdsObject reports whether the slot is for an object's own record.
func (s *Slot) holdsObject() bool { return strings.HasPrefix(s.name, format.KindObject) }

// sealingPolicy returns the policy under which to seal a record, whose stamp has just been reserved under the given
// one.
func (b *Bucket) sealingPolicy(ctx context.Context, named index.Stamp) (*policy, error) {
	p, err := b.writable(ctx, named)
	if err == nil && b.ownKeys != nil && b.wantsRenewal(p) {
		p, err = b.Aside().changePolicy(ctx, (*policy).usable)
	}
	if err != nil {
		return nil, err
	}
	if err := p.usable(); err != nil {
		return nil, err
	}
	if err := b.sealsSafely(p); err != nil {
		return nil, err
	}
	return p, b.set.stillAwaited(ctx)
}
