package object

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// ballotsName is the bucket that holds a ballot for each of a member's buckets. S3 cannot name it, and
	// it has no grants: a guest who could raise a ballot could put off their own revocation.
	ballotsName = "/ballots"
	// rememberedEdits is how many edits a policy names, so that a device can tell whether its own got in.
	rememberedEdits = 64
	// A device that meets another's ballot waits a random time up to firstYield, about the few calls that
	// the other needs on a home line, and up to twice as long each further time.
	firstYield, lastYield = 250 * time.Millisecond, 4 * time.Second
)

var errOvertaken = fmt.Errorf("%w: other devices changed this bucket meanwhile; see `keyroute bucket access`", ErrUnavailable)

// changePolicy lets the owner edit the policy, and returns one that is final: every later policy descends
// from it, whatever the owner's other devices are doing or have left half done. edit reports whether it
// changed anything. It may be run several times, but takes effect at most once.
//
// The index keeps only the highest version, so a slow device's write could replace one that it never saw.
// Hence Paxos, over two records. A device raises the bucket's ballot, then reads the policy, then writes
// its successor with the ballot as its version. If the ballot, read after a policy, is no higher than that
// policy, whoever writes a higher one has yet to raise the ballot, and so to read.
func (b *bucket) changePolicy(ctx context.Context, edit func(*policy) (changed bool, err error)) (*policy, error) {
	if b.ownKeys == nil {
		return nil, fmt.Errorf("%w: only the bucket's owner can do this", ErrDenied)
	}
	c := change{bucket: b, tag: rand.Uint64(), edit: edit, yield: firstYield}
	for {
		if p, err := c.step(ctx); p != nil || err != nil {
			return p, err
		}
	}
}

// change is one call of changePolicy.
type change struct {
	*bucket
	tag   uint64 // names the edit
	edit  func(*policy) (bool, error)
	since uint64        // the counter of the first policy that was sent with the edit, or zero
	held  index.Version // the ballot that was last raised or waited for
	yield time.Duration
}

// step writes the policy at most once. It returns the policy if nothing is left to do.
func (c *change) step(ctx context.Context) (*policy, error) {
	current, lookup, err := c.fetchPolicy(ctx)
	if err != nil {
		return nil, err
	}
	next, changed, err := c.apply(current)
	switch {
	case err != nil:
		return nil, err
	case current.version.IsZero() && !changed:
		return current, nil
	case current.version.IsZero():
		// A bucket's first policy needs no ballot: all are alike, and lower than any other.
		return next, c.write(ctx, next, lookup.Next(), lookup.Generation)
	}

	ballots, name := index.Bucket{Owner: c.id.Owner, Salt: c.g.member.Salt(ballotsName)}, index.Name(c.id.ID())
	ballot, err := c.g.Index.Get(ctx, ballots, name)
	if err != nil {
		return nil, explain(err)
	}
	highest := ballot.Record.Entry.Version
	switch final := highest.Compare(current.version) <= 0; {
	case final && !changed && current.due == nil:
		return current, nil
	case final && !changed:
		next.promote()
	case !final && highest != c.held:
		c.held = highest
		wake.After(ctx, rand.N(c.yield))
		c.yield = min(2*c.yield, lastYield)
		return nil, ctx.Err()
	}

	c.held = index.Version{Counter: max(highest.Counter, current.version.Counter) + 1, Tie: rand.Uint64()}
	// As a deletion, it has the same room past a full quota as the revocation that it serves.
	raised := index.Record{Entry: index.Entry{Name: name, Version: c.held, Deleted: true}}
	if _, err := c.g.Index.Put(ctx, ballots, raised, ballot.Generation); err != nil {
		return nil, explain(err)
	}
	if again, _, err := c.fetchPolicy(ctx); err != nil || again.version != current.version {
		return nil, err
	}
	if changed && c.since == 0 {
		c.since = c.held.Counter
	}
	return nil, c.write(ctx, next, c.held, lookup.Generation)
}

// apply returns a copy of p that has the edit. To make an edit twice could undo what was done in between.
func (c *change) apply(p *policy) (next *policy, changed bool, err error) {
	edited := *p
	edited.grants = slices.Clone(p.grants)
	if slices.Contains(p.edits, c.tag) {
		return &edited, false, nil
	}
	if c.since > 0 && p.version.Counter >= c.since+rememberedEdits {
		return nil, false, errOvertaken
	}
	if changed, err = c.edit(&edited); changed {
		edited.edits = append(slices.Clone(p.edits[max(0, len(p.edits)+1-rememberedEdits):]), c.tag)
	}
	return &edited, changed, err
}

func (c *change) write(ctx context.Context, p *policy, version index.Version, generation uint64) error {
	p.version = version
	record, err := c.encodePolicy(p)
	if err == nil {
		_, err = c.g.Index.Put(ctx, c.id, record, generation)
	}
	if err == nil {
		c.remember(p)
	}
	return explain(err)
}
