package bucket

import (
	"context"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/level"
)

// StoresHashes reports whether new uploads get the hashes of their bytes. A device may know of a bucket that demands
// them before it has heard of the level.
func (b *Bucket) StoresHashes() bool {
	p := b.policy.Load()
	return b.set.Roster == nil || b.set.Roster.Current().Level() >= level.Fourth || p != nil && p.hashed
}

// DemandsHashes reports whether the bucket was first made when all uploads had hashes. In any other, an upload without
// them may be from an earlier release. That never changes, so any of its policies tells.
func (b *Bucket) DemandsHashes(ctx context.Context) (bool, error) {
	p, err := b.current(ctx, index.Stamp{})
	return err == nil && p.hashed, err
}
