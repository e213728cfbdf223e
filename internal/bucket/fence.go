package bucket

// A write is made under one versioning of its bucket, and must not take effect under the next. A plain record would then
// replace a version, or lie above a head that was acknowledged. But a record may be on its way for long, or lie on one
// seat and spread later.
//
// The end of an epoch settles all of those: the next one begins with a record or without it, and refuses the old
// certificates. So a policy that changes the versioning is fenced. It counts only from the next epoch, and no gateway
// remembers it, answers by it or writes under it before then.

import (
	"context"

	"keyroute.example/keyroute/internal/index"
)

// firstEpoch is the one from which the policy counts.
func (p *policy) firstEpoch() uint64 {
	if p.fenced {
		return p.stamp.Epoch() + 1
	}
	return p.stamp.Epoch()
}

// passFence returns once a policy counts, which seats of the given epoch have shown.
func (b *Bucket) passFence(ctx context.Context, p *policy, epoch uint64) error {
	if !p.fenced || epoch >= p.firstEpoch() {
		return nil
	}
	return Explain(b.Index().Fence(ctx, b.ID, p.stamp.Epoch()))
}

// predates reports whether a stamp was reserved in an epoch before the policy's first. An update then reserves again.
func predates(stamp index.Stamp, p *policy) bool { return stamp.Epoch() < p.firstEpoch() }
