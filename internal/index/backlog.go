package index

// While a bucket's owner is away, nobody adds the guests' writes to its snapshot. Once they are too many for one answer,
// a listing gets them in parts, by the first digits of their hashed names.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/wire"
)

// MaxBacklog is about the most changes that Backlog can return. They do not spread quite evenly over the parts.
const MaxBacklog = record.Fanout * record.Fanout * snapshot.MaxChanges * 3 / 4

var errNoBacklog = errors.New("no majority of the seats lists the changes since that snapshot")

// backlog is one call of Backlog.
type backlog struct {
	*Client
	behind *Delta
	known  map[record.Range][]snapshot.Change

	mu    sync.Mutex
	whole Delta
	base  record.Sum // of the parts so far
}

// Backlog implements Listings.
func (c *Client) Backlog(ctx context.Context, d, last *Delta) (*Delta, error) {
	b := &backlog{Client: c, behind: d, whole: *d}
	b.whole.Changes, b.whole.parts = nil, map[record.Range][]snapshot.Change{}
	if last != nil && last.Snapshot.Rank == d.Snapshot.Rank {
		b.known = last.parts
	}
	err := b.split(ctx, record.Range{Bucket: d.Bucket.ID()})
	if err != nil && !errors.Is(err, errNoBacklog) {
		return nil, err
	}
	// Without its changes each part is as it was in the snapshot. If they do not add up to that, a change is missing.
	if err != nil || b.base != d.Snapshot.Sum {
		return d, nil
	}
	b.whole.Standing = Complete
	slices.SortFunc(b.whole.Changes, func(a, b Change) int { return compareNames(a.Was.Name, b.Was.Name) })
	return &b.whole, nil
}

func (b *backlog) split(ctx context.Context, span record.Range) error {
	if span.Depth >= wire.MaxPartDepth {
		return errNoBacklog
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(record.Fanout >> (2 * span.Depth)) // 64 rounds in all
	for i := range record.Fanout {
		group.Go(func() error { return b.fetch(ctx, span.Child(i)) })
	}
	return group.Wait()
}

// fetch gets the changes in one part from a majority, as Since does for the whole bucket.
func (b *backlog) fetch(ctx context.Context, part record.Range) error {
	from := b.behind.Snapshot
	s := &survey{bucket: part.Bucket, part: true, known: account{snapshot: from, changes: b.known[part]}}
	result, err := s.round(wire.SinceRequest{Bucket: b.behind.Bucket, First: part.First[0], Depth: part.Depth}).Run(ctx, b.directory)
	if err != nil {
		return err
	}
	found := Delta{majority: result.Config.Majority()}
	accounts := s.agreed(result.Answers, found.majority)
	if accounts == nil {
		return errNoBacklog
	}
	found.settle(accounts)
	if found.Snapshot.Rank != from.Rank {
		return errNoBacklog
	}
	if found.Standing != Complete {
		return b.split(ctx, part)
	}
	return b.add(part, found, result, slices.Collect(maps.Values(accounts)))
}

func (b *backlog) add(part record.Range, found Delta, result quorum.Result[wire.SinceReply], accounts []*account) error {
	base := found.account.base
	if slices.ContainsFunc(accounts, func(a *account) bool { return a.base != base }) {
		return errNoBacklog
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.base = b.base.Add(base)
	b.whole.parts[part] = found.account.changes
	for _, change := range found.Changes {
		if part.Contains(change.Was.Name) { // a lying seat may list others
			b.whole.Changes = append(b.whole.Changes, change)
		}
	}
	if result.Policy.Compare(b.whole.Policy) > 0 {
		b.whole.Policy = result.Policy
	}
	return nil
}
