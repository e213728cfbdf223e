package index

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/wire"
)

const (
	// parallelRounds is for rounds that look for a few changes. One that fetches a page counts as pageWeight of
	// them, which keeps five seats' uplinks busy with about 8 MB in flight.
	parallelRounds = 64
	pageWeight     = 4
	// A lead is replaced after leadPatience without a byte. Pages queue behind each other, so they get longer.
	leadPatience = 400 * time.Millisecond
	pagePatience = 3 * time.Second
)

type comparison = quorum.Answer[wire.CompareReply]

// follower is one call of Changes. It settles a range when its digest, with the entries that one seat sent,
// equals that of a majority: every entry is then on a majority, and no acknowledged write is missing. Other
// ranges are split, and in the end single names are read as Get reads them.
type follower struct {
	*Client
	bucket Bucket
	apply  func([]Entry) error
	group  *errgroup.Group
	slots  *semaphore.Weighted

	mu     sync.Mutex
	seen   *mirror
	policy Stamp
	rounds int
}

// Changes implements Index.
func (c *Client) Changes(ctx context.Context, bucket Bucket, since Cursor, apply func([]Entry) error) (Cursor, Stamp, error) {
	f := &follower{Client: c, bucket: bucket, apply: apply, seen: since.seen, slots: semaphore.NewWeighted(parallelRounds)}
	if f.seen == nil || f.seen.bucket != bucket.ID() {
		f.seen = newMirror(bucket.ID())
	}
	f.group, ctx = errgroup.WithContext(ctx)
	f.start(ctx, 1, func() error { return f.compare(ctx, record.Range{Bucket: f.seen.bucket}) })
	err := f.group.Wait()
	if err != nil {
		f.seen.failures++
	}
	return Cursor{seen: f.seen}, f.policy, err
}

func (f *follower) start(ctx context.Context, weight int64, round func() error) {
	f.group.Go(func() error {
		if err := f.slots.Acquire(ctx, weight); err != nil {
			return err
		}
		defer f.slots.Release(weight)
		return round()
	})
}

func (f *follower) compare(ctx context.Context, span record.Range) error {
	f.mu.Lock()
	ours := f.seen.children(span)
	round := quorum.Round[wire.CompareRequest, wire.CompareReply]{
		Method: wire.Compare, Partition: span.Bucket.Partition(), Bulk: leadPatience, Spread: f.rounds + f.seen.failures,
		Body: wire.CompareRequest{Bucket: f.bucket, First: span.First, Depth: span.Depth, Sum: total(ours)},
	}
	f.rounds++
	f.mu.Unlock()
	asked := round.Body.Sum
	if round.Punch = asked.Count == 0; round.Punch && span.Depth > 0 {
		round.Bulk = pagePatience
	}
	round.Enough = func(answers []comparison) bool {
		return slices.ContainsFunc(answers, func(a comparison) bool { return a.Lead }) ||
			!slices.ContainsFunc(answers, func(a comparison) bool { return a.Body.Sum != asked })
	}
	result, err := round.Run(ctx, f.directory)
	if err != nil {
		return err
	}

	offered, err := f.offered(ctx, span, result)
	if err != nil {
		return err
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	if result.Policy.Compare(f.policy) > 0 {
		f.policy = result.Policy
	}
	hoped := slices.Clone(ours)
	for name, entry := range offered {
		hoped[span.Branch(name)] = hoped[span.Branch(name)].Add(f.seen.change(name, entry.Stamp))
	}
	agreed := func(same func(a wire.CompareReply) bool) bool {
		n := 0
		for _, a := range result.Answers {
			if same(a.Body) {
				n++
			}
		}
		return n >= result.Config.Majority()
	}
	switch sum := total(hoped); {
	case agreed(func(a wire.CompareReply) bool { return a.Sum == sum }):
		return f.deliver(offered, func(Name) bool { return true })
	case agreed(func(a wire.CompareReply) bool { return a.Sum == asked }):
		return nil // the lead has a write that is not yet acknowledged
	}

	// From here on, each answer describes its seat's range in full.
	small := true
	for i := range result.Answers {
		a := &result.Answers[i].Body
		switch {
		case a.Sum == asked && asked.Count > leafLimit:
			a.Outline = wire.Outline{Children: ours}
		case a.Sum == asked:
			a.Outline = wire.Outline{NameStamps: f.seen.within(span)}
		}
		small = small && len(a.Outline.Children) != record.Fanout
	}
	if small || !span.Child(0).Splits() {
		return f.settleNames(ctx, span, result, offered)
	}
	for i := range result.Answers {
		if a := &result.Answers[i].Body.Outline; len(a.Children) != record.Fanout {
			a.Children = childSums(span, a.NameStamps)
		}
	}
	settled := make([]bool, record.Fanout)
	for i := range settled {
		settled[i] = agreed(func(a wire.CompareReply) bool { return a.Outline.Children[i] == hoped[i] })
		if !settled[i] && !agreed(func(a wire.CompareReply) bool { return a.Outline.Children[i] == ours[i] }) {
			weight := int64(1)
			if ours[i].Count == 0 {
				weight = pageWeight
			}
			f.start(ctx, weight, func() error { return f.compare(ctx, span.Child(i)) })
		}
	}
	return f.deliver(offered, func(name Name) bool { return settled[span.Branch(name)] })
}

// leafLimit is the size up to which a range that a seat shares with the follower is settled name by name.
const leafLimit = 64

// offered collects the leads' entries that are new to the follower, and on a majority. Mostly the other seats have
// vouched for the very same entries, and need not be asked again.
func (f *follower) offered(ctx context.Context, span record.Range, result quorum.Result[wire.CompareReply]) (map[Name]Entry, error) {
	vouchers := map[snapshot.Hash]int{}
	for _, a := range result.Answers {
		counted := map[snapshot.Hash]bool{}
		for _, hash := range a.Body.Vouches {
			if !counted[hash] {
				counted[hash] = true
				vouchers[hash]++
			}
		}
	}
	offered, doubted := map[Name]Entry{}, map[Name]bool{}
	for _, a := range result.Answers {
		hashes := snapshot.Vouch(a.Body.Entries)
		f.mu.Lock()
		for i, entry := range a.Body.Entries {
			if span.Contains(entry.Name) && entry.Stamp.Compare(f.seen.stamp(entry.Name)) > 0 &&
				entry.Stamp.Compare(offered[entry.Name].Stamp) > 0 {
				offered[entry.Name], doubted[entry.Name] = entry, vouchers[hashes[min(i, len(hashes)-1)]] < result.Config.Majority()
			}
		}
		f.mu.Unlock()
	}
	maps.DeleteFunc(doubted, func(_ Name, doubt bool) bool { return !doubt })
	agreed, err := f.attest(ctx, f.bucket, slices.Collect(maps.Keys(doubted)))
	maps.DeleteFunc(offered, func(name Name, entry Entry) bool { return doubted[name] && !agreed.has(entry) })
	return offered, err
}

// settleNames delivers the newest stamp of each name if a majority holds it, and otherwise reads it.
func (f *follower) settleNames(ctx context.Context, span record.Range, result quorum.Result[wire.CompareReply], offered map[Name]Entry) error {
	highest, holders := map[Name]Stamp{}, map[record.NameStamp]int{}
	for i, a := range result.Answers {
		for _, holding := range a.Body.Outline.NameStamps {
			holders[holding] = min(holders[holding], i) + 1
			if span.Contains(holding.Name) && holding.Stamp.Compare(highest[holding.Name]) > 0 {
				highest[holding.Name] = holding.Stamp
			}
		}
	}
	settled := map[Name]bool{}
	for _, holding := range f.seen.within(span) {
		if highest[holding.Name].IsZero() { // it has expired
			offered[holding.Name], settled[holding.Name] = Entry{Name: holding.Name, Deleted: true}, true
		}
	}
	for name, stamp := range highest {
		switch {
		case stamp.Compare(f.seen.stamp(name)) <= 0:
		case offered[name].Stamp == stamp && holders[record.NameStamp{Name: name, Stamp: stamp}] >= result.Config.Majority():
			settled[name] = true
		default:
			f.start(ctx, 1, func() error { return f.read(ctx, name) })
		}
	}
	return f.deliver(offered, func(name Name) bool { return settled[name] })
}

func (f *follower) read(ctx context.Context, name Name) error {
	lookup, err := f.Get(ctx, f.bucket, name)
	if err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	entry, seen := lookup.Record.Entry, f.seen.stamp(name)
	news := entry.Stamp.Compare(seen) > 0
	if entry.Stamp.IsZero() && !seen.IsZero() { // it was deleted, and the tombstone has expired
		entry, news = Entry{Name: name, Deleted: true}, true
	}
	return f.deliver(map[Name]Entry{name: entry}, func(Name) bool { return news })
}

// deliver needs f.mu.
func (f *follower) deliver(offered map[Name]Entry, settled func(Name) bool) error {
	var entries []Entry
	for name, entry := range offered {
		if settled(name) {
			entries = append(entries, entry)
		}
	}
	if len(entries) == 0 {
		return nil
	}
	if err := f.apply(entries); err != nil {
		return err
	}
	for name, entry := range offered {
		if settled(name) {
			f.seen.set(name, entry.Stamp)
		}
	}
	return nil
}
