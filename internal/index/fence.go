package index

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
)

// splitPatience is how long a Fence waits for the other seats when the first majority disagree.
const splitPatience = 500 * time.Millisecond

type fenceAnswer = quorum.Answer[wire.FenceReply]

// Fence implements Index.
func (c *Client) Fence(ctx context.Context, bucket Bucket, deletion Version, check func(Lookup) error) (uint64, error) {
	t, reserved := c.tickets.Peek(deletion)
	floor, ok := record.NextFloor(t.floor, deletion)
	if !reserved {
		return 0, ErrOutranked
	}
	if !ok {
		return 0, fmt.Errorf("%w: the bucket has been deleted too often today", ErrNoQuorum)
	}
	request, excused := wire.FenceRequest{Bucket: bucket, Epoch: t.Epoch, Version: deletion}, map[Name]Version{}
	for began := time.Now(); len(excused) <= wire.MaxExcused && time.Since(began) < 2*quorum.Patience; {
		request.Attempt, request.Excused = request.Attempt+1, nil
		for name, version := range excused {
			request.Excused = append(request.Excused, record.Stamp{Name: name, Version: version})
		}
		live, err := c.raiseFence(ctx, request)
		if err != nil || len(live) == 0 {
			return floor, err
		}
		// A seat may have missed a tombstone, or hold a write that is not yet acknowledged. A read tells.
		lookups := make([]Lookup, len(live))
		reads, ctx := errgroup.WithContext(ctx)
		for i, name := range live {
			reads.Go(func() (err error) {
				lookups[i], err = c.Get(ctx, bucket, name)
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return 0, err
		}
		for i, lookup := range lookups {
			entry := lookup.Record.Entry
			if !entry.Version.IsZero() && !entry.Deleted {
				if err := check(lookup); err != nil {
					return 0, err
				}
			}
			excused[live[i]] = entry.Version
		}
	}
	return 0, fmt.Errorf("%w: the seats do not agree that the bucket is empty", ErrNoQuorum)
}

// raiseFence returns neither names nor an error if a majority has raised its fence. Otherwise it lifts those
// that were raised.
func (c *Client) raiseFence(ctx context.Context, request wire.FenceRequest) ([]Name, error) {
	began := time.Now()
	round := quorum.Round[wire.FenceRequest, wire.FenceReply]{Method: wire.Fence, Partition: request.Bucket.Partition(), Everyone: true, Body: request}
	majority := seat.Wardens
	round.Enough = func(answers []fenceAnswer) bool {
		majority = min(majority, len(answers)) // the round first asks when a majority has answered
		n := raised(answers)
		return n == 0 || n == len(answers) || n >= majority || time.Since(began) >= splitPatience
	}
	result, err := round.Run(ctx, c.directory)
	if err == nil && raised(result.Answers) >= result.Config.Majority() {
		return nil, nil
	}
	round.Enough, round.Body.Lift, round.Body.Excused = nil, true, nil
	go round.Run(context.WithoutCancel(ctx), c.directory) //nolint:errcheck // a fence that stays ends with the epoch
	live := map[Name]bool{}
	for _, a := range result.Answers {
		for _, name := range a.Body.Live[:min(len(a.Body.Live), wire.MaxLive)] {
			live[name] = true
		}
	}
	if err == nil && len(live) == 0 {
		err = ErrOutranked
	}
	names := slices.Collect(maps.Keys(live))
	return names[:min(len(names), wire.MaxLive)], err
}

func raised(answers []fenceAnswer) (n int) {
	for _, a := range answers {
		if !a.Body.Outranked && len(a.Body.Live) == 0 {
			n++
		}
	}
	return n
}

// isLeftover reports whether an entry lies below its bucket's floor, and so ended when the bucket was deleted.
// claimed is the highest floor that a seat has named. Only the signed policy is believed.
func (c *Client) isLeftover(ctx context.Context, bucket Bucket, entry Entry, claimed uint64) (bool, error) {
	if entry.Name == PolicyName || entry.Version.IsZero() || entry.Version.Counter >= claimed {
		return false, nil
	}
	policy, err := c.Get(ctx, bucket, PolicyName)
	return entry.Version.Counter < policy.Record.Floor, err
}

// tooLate is the error of a write that met its bucket's deletion. Had anyone seen the write, the bucket could
// have been deleted only after a higher version had replaced it.
func (c *Client) tooLate(ctx context.Context, bucket Bucket, entry Entry) error {
	newest, _, err := c.read(ctx, bucket, entry.Name, nil)
	switch {
	case err != nil:
		return err
	case newest.Record.Entry.Version.Compare(entry.Version) > 0:
		return fmt.Errorf("%w: the bucket was deleted during the write, which may have taken effect before that", ErrNoQuorum)
	}
	return ErrDeleted
}
