package index

// A bucket may be deleted only while it is empty, and no write may slip in between the look and the deletion.
// So the owner's device first writes a policy that is marked as closing, and then looks. A write that the look
// misses is answered with that mark, and so is every read of it. Neither counts until the closing has an outcome.
//
// Only the device that has seen the bucket empty proposes to delete it. If that device stops, whoever else uses
// the bucket proposes to keep the bucket. The first of the two to be written, under a name of its own, holds for good.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
)

const (
	// closingGrace is how long others leave a closing to the device that began it.
	closingGrace = 2 * time.Second
	// knownOutcomes covers the closings that stay in their policies until the owner returns.
	knownOutcomes = 64
	// parallelLooks is how many records are read at once. A bucket that is deleted may hold thousands of parts.
	parallelLooks = 64
)

// closingWaits spaces the looks at a closing.
var closingWaits = budget.Backoff{First: 50 * time.Millisecond, Max: 500 * time.Millisecond}

// Contents implements Index.
func (c *Client) Contents(
	ctx context.Context, bucket Bucket, policy Record, seen *Cursor, place *admit.Request, check func(Lookup) error,
) (uint64, error) {
	f := &follower{Client: c, request: wire.ScanRequest{Bucket: bucket, Closing: &policy.Entry.Stamp}, cursor: seen}
	f.get = func(ctx context.Context, name Name) (Lookup, error) {
		lookup, _, err := c.readUnder(ctx, bucket, name, policy.Entry.Stamp, nil)
		return lookup, err
	}
	var failure error // after which check is passed nothing more
	f.apply = func(entries []Entry) error {
		var names []Name
		for _, entry := range entries {
			if entry.Name != PolicyName {
				names = append(names, entry.Name)
			}
		}
		for batch := range slices.Chunk(names, parallelLooks) {
			if failure == nil {
				failure = c.checkLive(ctx, bucket, policy, batch, check)
				place.Moved()
			}
		}
		place.Moved()
		return failure
	}
	err := f.run(ctx)
	return f.generation, err
}

// checkLive passes check those of the names that are live. A seat that named one may have missed its tombstone, or hold a
// write that is not yet acknowledged, so a read decides. That hears only seats which have the policy: any other may
// still be storing the write, and will answer it without the closing's mark.
func (c *Client) checkLive(ctx context.Context, bucket Bucket, policy Record, names []Name, check func(Lookup) error) error {
	lookups := make([]Lookup, len(names))
	reads, ctx := errgroup.WithContext(ctx)
	for i, name := range names {
		reads.Go(func() (err error) {
			lookups[i], _, err = c.readUnder(ctx, bucket, name, policy.Entry.Stamp, nil)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	for _, lookup := range lookups {
		if entry := lookup.Record.Entry; !entry.Stamp.IsZero() && !entry.Deleted && !lookup.Record.Ended(policy.Floor) {
			if err := check(lookup); err != nil {
				return err
			}
		}
	}
	return nil
}

// Decide implements Index.
func (c *Client) Decide(ctx context.Context, bucket Bucket, closing Closing, deleted bool, generation uint64) (bool, error) {
	var consent []byte
	if deleted {
		if c.member == nil || c.member.Key() != bucket.Owner {
			return false, ErrDenied
		}
		consent = closing.Consent(*c.member, bucket.ID())
	}
	return c.propose(ctx, bucket, closing, consent, generation)
}

var errDecided = errors.New("the closing has an outcome")

// propose writes an outcome unless there is one, and reports whether the one that holds deletes the bucket.
func (c *Client) propose(ctx context.Context, bucket Bucket, closing Closing, consent []byte, generation uint64) (bool, error) {
	deleted := len(consent) > 0
	next := func(reserved Reservation) (Record, uint64, error) {
		if earlier := reserved.Current.Record; !earlier.Entry.Stamp.IsZero() && !reserved.Repeats {
			deleted = earlier.Deletes()
			return Record{}, 0, errDecided
		}
		return closing.Outcome(reserved.Stamp, consent), generation, nil
	}
	_, err := c.Update(ctx, bucket, closing.OutcomeName(), Edit{Next: next, deletes: deleted})
	if err != nil && !errors.Is(err, errDecided) {
		return false, err
	}
	c.outcomes.Add(closingOf{bucket, closing}, deleted)
	return deleted, nil
}

// closingOf names an outcome.
type closingOf struct {
	bucket  Bucket
	closing Closing
}

// settle returns a policy no older than the given one, with the outcome on its closing, if any, worked in.
func (c *Client) settle(ctx context.Context, bucket Bucket, policy Lookup) (Lookup, error) {
	for wait, began := time.Duration(0), time.Now(); policy.Record.Closing != nil; {
		closing := *policy.Record.Closing
		if deleted, known := c.outcomes.Get(closingOf{bucket, closing}); known {
			if deleted {
				policy.Record.Entry.Deleted, policy.Record.Floor = true, closing.Floor
			}
			return policy, nil
		}
		if time.Since(began) >= quorum.Patience {
			return Lookup{}, fmt.Errorf("%w: the bucket's deletion was cut off, and its outcome is not yet decided", ErrNoQuorum)
		}
		decided, err := c.learnOutcome(ctx, bucket, closing, time.Since(began) >= closingGrace || c.abandoned.Contains(closingOf{bucket, closing}))
		if err == nil && !decided {
			wait = closingWaits.Next(wait)
			wake.After(ctx, wait)
			if policy, _, err = c.read(ctx, bucket, PolicyName, nil); err == nil && policy.Record.Closing != nil && *policy.Record.Closing != closing {
				began = time.Now()
			}
		}
		if err != nil {
			return Lookup{}, err
		}
	}
	return policy, nil
}

// learnOutcome puts the outcome into c.outcomes if one has been chosen. If none has and it is overdue, it proposes one.
func (c *Client) learnOutcome(ctx context.Context, bucket Bucket, closing Closing, overdue bool) (decided bool, err error) {
	lookup, _, err := c.read(ctx, bucket, closing.OutcomeName(), nil)
	if err != nil {
		return false, err
	}
	if !lookup.Record.Entry.Stamp.IsZero() {
		c.outcomes.Add(closingOf{bucket, closing}, lookup.Record.Deletes())
		return true, nil
	}
	if !overdue {
		return false, nil
	}
	if _, err = c.propose(ctx, bucket, closing, nil, lookup.Generation); errors.Is(err, ErrDenied) {
		return false, nil // the seats hold another outcome by now, or guests have used up their attempts
	}
	return err == nil, err
}

// isLeftover reports whether a record ended when its bucket was deleted.
// claimed is the highest floor that a seat has named, even of a closing. Only the signed policy is believed.
func (c *Client) isLeftover(ctx context.Context, bucket Bucket, r Record, claimed uint64) (bool, error) {
	if entry := r.Entry; entry.Name == PolicyName || entry.Deleted || entry.Stamp.IsZero() || !r.Ended(claimed) {
		return false, nil
	}
	policy, err := c.Get(ctx, bucket, PolicyName)
	return r.Ended(policy.Record.Floor), err
}

// checkInTime fails a write that is stored, but has met its bucket's deletion. A bucket is deleted only when it is empty,
// so the write can have been visible only if a higher stamp has since replaced it. If there is none, it had no
// effect.
func (c *Client) checkInTime(ctx context.Context, bucket Bucket, written Record, floor uint64) error {
	late, err := c.isLeftover(ctx, bucket, written, floor)
	if err != nil || !late {
		return err
	}
	entry := written.Entry
	newest, _, err := c.read(ctx, bucket, entry.Name, nil)
	switch {
	case err != nil:
		return err
	case newest.Record.Entry.Stamp.Compare(entry.Stamp) > 0:
		return fmt.Errorf("%w: the bucket was deleted during the write, which may have taken effect before that", ErrNoQuorum)
	}
	return ErrDeleted
}
