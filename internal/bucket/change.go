package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/bucket/attempt"
	"keyroute.example/keyroute/internal/index"
)

var (
	// ErrChangedMeanwhile refuses a change of a policy that is no longer as it was seen.
	ErrChangedMeanwhile = fmt.Errorf("%w: other devices changed this bucket meanwhile; see `keyroute bucket access`",
		ErrUnavailable)
	// errUnchanged ends an edit that finds nothing to do.
	errUnchanged = errors.New("the policy is to stay as it is")
	errNotOwner  = fmt.Errorf("%w: only the bucket's owner can do this", ErrDenied)
)

// changePolicy lets the owner edit the policy, and returns one that is final: every later policy descends from
// it, whatever the owner's other devices are doing or have left half done. edit may be run several times, but
// takes effect at most once. It must fail if the bucket is absent and stays so, and may not delete it.
//
// Even an edit that changes nothing is written, as an earlier change that failed could otherwise still appear.
func (b *Bucket) changePolicy(ctx context.Context, edit func(*policy) error) (*policy, error) {
	return b.changePolicyOnce(ctx, nil, edit)
}

// changePolicyOnce is changePolicy for an edit that a client may repeat. If an earlier attempt has made it, the present
// policy is returned.
func (b *Bucket) changePolicyOnce(ctx context.Context, id *attempt.Write, edit func(*policy) error) (*policy, error) {
	return b.changePolicyFrom(ctx, id, b.mendedUnasked, edit)
}

// policyWrite is the ID of the caller's change of a policy. It is nil unless the client has named its request.
func (b *Bucket) policyWrite(description string) (*attempt.Write, error) {
	request := b.set.Caller.Attempt
	if !request.IsNamed() {
		return nil, nil
	}
	id, err := request.Write(description)
	return id, Explain(err)
}

// recallPolicy reports whether an earlier attempt has made a change of the policy.
func (b *Bucket) recallPolicy(ctx context.Context, id *attempt.Write) (made bool, _ error) {
	if !id.WasSent() {
		return false, nil
	}
	_, err := b.updatePolicy(ctx, id, func(*policy) (*policy, error) { return nil, errUnchanged })
	if errors.Is(err, errUnchanged) {
		return false, nil
	}
	return err == nil, err
}

// mendedUnasked mends a spoilt policy if there is nothing to ask its owner: it has no grants to check, and it is of no
// later era. No rekeying finds it, if the thief has chosen a name that is on no list.
func (b *Bucket) mendedUnasked(p *policy) *policy {
	if era, _ := b.trusts(p); p.era > era || len(p.grants) > 0 {
		return p
	}
	return cmp.Or(b.mended(p), p)
}

// changePolicyFrom is changePolicy for an edit of what start makes of the current policy.
func (b *Bucket) changePolicyFrom(
	ctx context.Context, id *attempt.Write, start func(*policy) *policy, edit func(*policy) error,
) (p *policy, err error) {
	if b.ownKeys == nil {
		return nil, errNotOwner
	}
	b, conclude := b.Begin()
	defer conclude(&err)
	p, err = b.editPolicy(ctx, id, start, edit)
	if err == nil {
		defer b.bindSoon(p)
	}
	// A key that a final policy lists as due can seal new records.
	for err == nil && p.exists && p.closing == nil && p.due != nil {
		listed := p
		p, err = b.editPolicy(ctx, nil, start, func(next *policy) error {
			if !next.exists {
				listed = next
				return errUnchanged
			}
			if next.due != nil && *next.due == *listed.due {
				next.promote()
			}
			return nil
		})
		if errors.Is(err, errUnchanged) { // the edit got in, and the bucket has been deleted since
			return listed, nil
		}
	}
	return p, err
}

func (b *Bucket) editPolicy(
	ctx context.Context, id *attempt.Write, start func(*policy) *policy, edit func(*policy) error,
) (*policy, error) {
	return b.updatePolicy(ctx, id, func(current *policy) (*policy, error) {
		if err := b.set.stillAwaited(ctx); err != nil {
			return nil, err
		}
		return b.renewing(start(current), func(p *policy) (*policy, error) {
			next := *p
			next.grants, next.closing = slices.Clone(p.grants), nil
			return &next, edit(&next)
		})
	})
}

// updatePolicy replaces the policy by the one that successor makes of it, and returns that.
func (b *Bucket) updatePolicy(
	ctx context.Context, id *attempt.Write, successor func(current *policy) (*policy, error),
) (*policy, error) {
	made := map[index.Stamp]*policy{}
	plan := func(reserved index.Reservation) (*policy, error) {
		if reserved.Repeats {
			return new(*made[reserved.Current.Record.Entry.Stamp]), nil
		}
		current, err := b.decodePolicy(reserved.Current.Record)
		if err != nil {
			return nil, Explain(err)
		}
		if err := b.passFence(ctx, current, reserved.Stamp.Epoch()); err != nil {
			return nil, err
		}
		if predates(reserved.Stamp, current) {
			return nil, index.ErrOutranked
		}
		current.reserved = reserved.Taken
		b.remember(current)
		p, err := successor(current)
		if err != nil {
			return nil, err
		}
		p.fenced = current.exists && current.restorer == 0 && p.versioning != current.versioning
		return p, nil
	}
	next := func(reserved index.Reservation) (index.Record, uint64, error) {
		p, err := plan(reserved)
		if err == nil {
			err = p.place(reserved.Stamp)
		}
		if err != nil {
			return index.Record{}, 0, err
		}
		made[p.stamp] = p
		record, err := b.encodePolicy(p)
		return record, reserved.Generation, Explain(err)
	}
	result, err := b.Commit(ctx, Write{Hash: index.PolicyName, ID: id, policy: next})
	if err != nil {
		return nil, err
	}
	if result.Repeated { // the fetch passes the fence, which the earlier attempt may not have
		p, _, err := b.fetchPolicy(ctx)
		return p, err
	}
	p := made[result.Stamp]
	if err := b.passFence(ctx, p, result.Stamp.Epoch()); err != nil {
		return nil, err
	}
	if p.closing == nil { // a closing counts only with its outcome
		b.remember(p)
	}
	return p, nil
}

// place gives the policy its stamp, and its closing the floor that follows from that.
func (p *policy) place(stamp index.Stamp) error {
	p.stamp = stamp
	if p.closing == nil {
		return nil
	}
	floor, ok := index.NextFloor(p.floor, stamp)
	if !ok {
		return fmt.Errorf("%w: the bucket has been deleted too often today", ErrUnavailable)
	}
	p.closing = &index.Closing{ID: p.closing.ID, Floor: floor}
	return nil
}
