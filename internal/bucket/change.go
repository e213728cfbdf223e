package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
)

// rememberedEdits is how many edits a policy names, so that a device can tell whether its own got in.
const rememberedEdits = 16

// Yielding bounds the random wait of a device that another has outranked. It starts at about the two rounds
// that the other needs.
var Yielding = budget.Backoff{First: 200 * time.Millisecond, Max: 4 * time.Second}

var (
	errOvertaken = fmt.Errorf("%w: other devices changed this bucket meanwhile; see `keyroute bucket access`", ErrUnavailable)
	errNotOwner  = fmt.Errorf("%w: only the bucket's owner can do this", ErrDenied)
)

// changePolicy lets the owner edit the policy, and returns one that is final: every later policy descends from
// it, whatever the owner's other devices are doing or have left half done. edit may be run several times, but
// takes effect at most once. It must fail if the bucket is absent and stays so, and may not delete it.
//
// This is Paxos. The reservation is the ballot, and seats refuse a policy once they have promised a higher one.
// Even an edit that changes nothing is written, as an earlier change that failed could otherwise still appear.
func (b *Bucket) changePolicy(ctx context.Context, edit func(*policy) error) (*policy, error) {
	return (&change{Bucket: b, edit: edit}).run(ctx)
}

func (c *change) run(ctx context.Context) (*policy, error) {
	if c.ownKeys == nil {
		return nil, errNotOwner
	}
	c.tag = rand.Uint64()
	for wait := time.Duration(0); ; {
		p, err := c.attempt(ctx)
		switch {
		case errors.Is(err, index.ErrOutranked):
			if wait = Yielding.Next(wait); !wake.After(ctx, rand.N(wait)) {
				return nil, Explain(ctx.Err())
			}
		case err != nil && c.since > 0:
			return nil, NeverDenied(err)
		case err != nil:
			return nil, err
		case !p.exists || p.closing != nil:
			return p, nil
		case p.due == nil:
			return p, nil
		default:
			c.promote = p.due
		}
	}
}

// change is one call of changePolicy.
type change struct {
	*Bucket
	tag     uint64 // names the edit
	edit    func(*policy) error
	mends   bool        // it may start from a mended policy
	since   uint64      // the serial of the first policy that was sent with the edit, or zero
	promote *seal.KeyID // a key that a final policy has listed as due
	refusal error       // the edit's, in this attempt
}

// attempt writes the policy at most once.
func (c *change) attempt(ctx context.Context) (*policy, error) {
	reserved, err := c.Index().Reserve(ctx, c.ID, index.PolicyName)
	if err != nil {
		return nil, Explain(err)
	}
	if err := c.set.stillAwaited(ctx); err != nil {
		return nil, err
	}
	current, err := c.decodePolicy(reserved.Replaces)
	if err != nil {
		return nil, Explain(err)
	}
	c.noteGeneration(reserved.Generation)
	c.remember(current)
	if !current.exists && (c.promote != nil || slices.Contains(current.edits, c.tag)) {
		return current, nil // the edit got in, and the bucket has been deleted since
	}
	if c.mends {
		current = cmp.Or(c.mended(current), current)
	}
	c.refusal = nil
	next, err := c.renewing(current, c.apply)
	if err != nil {
		return nil, err
	}
	if next.stamp = reserved.Stamp; next.closing != nil {
		var ok bool
		if next.closing.Floor, ok = index.NextFloor(next.floor, next.stamp); !ok {
			return nil, fmt.Errorf("%w: the bucket has been deleted too often today", ErrUnavailable)
		}
	}
	record, err := c.encodePolicy(next)
	if err != nil {
		return nil, Explain(err)
	}
	if c.since == 0 {
		c.since = next.serial
	}
	if _, err := c.Index().Put(ctx, c.ID, record, reserved.Generation); err != nil {
		return nil, Explain(err)
	}
	if next.closing == nil { // a closing counts only with its verdict
		c.remember(next)
	}
	return next, c.refusal
}

// apply returns a copy of p that has the edit. To make an edit twice could undo what was done in between.
func (c *change) apply(p *policy) (*policy, error) {
	next := *p
	next.grants, next.closing = slices.Clone(p.grants), nil
	if c.promote != nil { // the edit is final already
		if p.due != nil && *p.due == *c.promote {
			next.promote()
		}
		return &next, nil
	}
	if slices.Contains(p.edits, c.tag) {
		return &next, nil
	}
	if c.since > 0 && p.serial >= c.since+rememberedEdits {
		return nil, errOvertaken
	}
	edited := next
	edited.serial++
	edited.grants = slices.Clone(p.grants)
	edited.edits = append(slices.Clone(p.edits[max(0, len(p.edits)+1-rememberedEdits):]), c.tag)
	err := c.edit(&edited)
	if err != nil && c.since > 0 && p.exists {
		// An earlier attempt may lie on a few seats, and could yet outrank p. So p is written over it before the edit fails.
		c.refusal = err
		return &next, nil
	}
	return &edited, err
}
