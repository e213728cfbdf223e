package bucket

import (
	"cmp"
	"context"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// IsOwn reports whether the bucket is this member's.
func (b *Bucket) IsOwn() bool { return b.ownKeys != nil }

// OwnKeys open all of an own bucket's records. They are nil for another member's.
func (b *Bucket) OwnKeys() *seal.Bucket { return b.ownKeys }

// KeysAtHand makes no call, and so may be nil or outdated.
func (b *Bucket) KeysAtHand() *seal.Bucket {
	if p := b.policy.Load(); b.ownKeys == nil && p != nil {
		return p.keys
	}
	return b.ownKeys
}

// SeemsPrivate reports whether only its owner uses the bucket, as far as earlier requests have seen.
func (b *Bucket) SeemsPrivate() bool {
	p := b.policy.Load()
	return b.IsOwn() && (p == nil || len(p.grants) == 0)
}

// PrivateAt reports whether only this member uses the bucket, under the policy that came with a record.
func (b *Bucket) PrivateAt(ctx context.Context, read *Record) (bool, error) {
	if !b.IsOwn() {
		return false, nil
	}
	p, err := b.existing(ctx, read.Lookup.Policy)
	return err == nil && len(p.grants) == 0, err
}

// LetsWrite reports whether a member may write, as far as earlier requests have seen.
func (b *Bucket) LetsWrite(member identity.Key) bool {
	p := b.policy.Load()
	return member == b.ID.Owner || p != nil && index.Allows(p.grants, member, true)
}

// SeemsWritable reports whether earlier requests have seen that this member may write, and in which generation.
func (b *Bucket) SeemsWritable() bool {
	p := b.policy.Load()
	return p != nil && b.writes(p) && b.knowsGeneration()
}

// Generation is the latest that the seats have reported, or zero.
func (b *Bucket) Generation() uint64 { return b.generation.Load() }

// CheckWritable asks the seats whether this member may write, and learns the generation.
func (b *Bucket) CheckWritable(ctx context.Context) error {
	p, _, err := b.fetchPolicy(ctx)
	if err == nil && !b.writes(p) {
		err = cmp.Or(p.usable(), Explain(index.ErrDenied))
	}
	return err
}

// WritableAt fails unless this member may write under the policy that came with a record.
func (b *Bucket) WritableAt(ctx context.Context, read *Record) error {
	_, err := b.writable(ctx, read.Lookup.Policy)
	return err
}

// FloorAt is the floor of the bucket's life under the policy that came with a record. The bucket must exist.
func (b *Bucket) FloorAt(ctx context.Context, read *Record) (uint64, error) {
	p, err := b.existing(ctx, read.Lookup.Policy)
	if err != nil {
		return 0, err
	}
	return p.floor, nil
}

// LatestLife returns the life that the bucket is in, or will begin if it does not exist. It fails with ErrNoBucket if
// there has never been one.
func (b *Bucket) LatestLife(ctx context.Context) (l Life, exists bool, err error) {
	p, _, err := b.fetchPolicy(ctx)
	if err != nil {
		return Life{}, false, err
	}
	if p.stamp.IsZero() {
		return Life{}, false, ErrNoBucket
	}
	return b.Life(p.floor), p.exists, nil
}
