package bucket

// A write is made under one versioning of its bucket, and must not take effect under the next. A plain record would then
// replace a version, or lie above a head that was acknowledged. But a record may be on its way for long, or lie on one
// seat and spread later.
//
// The end of an epoch settles all of those: the next one begins with a record or without it, and refuses the old
// tickets. So a policy that changes the versioning is fenced. It counts only from the next epoch, and no gateway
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

// withdraw gives a bucket its earlier versioning back, if the seats will not end a fenced policy's epoch. The bucket would
// otherwise stop until they do. It must be written in that same epoch, so that the policy has never counted.
//
// A gateway of release 0.5 knows no fence, and may have made or locked versions under the policy. So versioning and
// object lock are never switched off again.
func (b *Bucket) withdraw(ctx context.Context, fenced *policy, before Versioning) error {
	if before.Status == Unversioned || before.Locking != fenced.versioning.Locking {
		return errUnchanged
	}
	next := func(reserved index.Reservation) (index.Record, uint64, error) {
		replaced := !reserved.Repeats && reserved.Current.Record.Entry.Stamp != fenced.stamp
		if replaced || !predates(reserved.Stamp, fenced) {
			return index.Record{}, 0, errUnchanged
		}
		p := *fenced
		p.stamp, p.versioning, p.fenced = reserved.Stamp, before, false
		record, err := b.encodePolicy(&p)
		return record, reserved.Generation, err
	}
	_, err := b.Index().Update(context.WithoutCancel(ctx), b.ID, index.PolicyName, index.Edit{Next: next})
	return err
}
