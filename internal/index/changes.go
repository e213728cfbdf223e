package index

// This is the one way to go through a whole bucket. A follower asks a majority about a range of hashed names. If they
// have nothing new, that is all. If the range is too large for one reply, it asks about the children. Otherwise one seat
// sends the entries, and the others vouch for them. So its memory follows the size of a reply, and not of the bucket.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/scratch"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// parallelRounds keeps the seats' uplinks busy, with a few megabytes in flight.
	parallelRounds = 24
	// A lead is replaced after leadPatience without a byte. Whole ranges queue behind each other, so they get longer.
	leadPatience = 400 * time.Millisecond
	pagePatience = 3 * time.Second
	// cellSize is about how many entries are sent again beside each that has changed.
	cellSize = 12
	// If a lead leaves over manyDoubts names to be read one by one, the range is asked of others, up to mostLeads.
	manyDoubts, mostLeads = 64, 3
	// mostLoneSplits is how often in a row one seat's word splits a range. A liar could keep that up for ever.
	mostLoneSplits = 2
)

// ErrReplaced ends the changes since a snapshot.
var ErrReplaced = errors.New("the laptops no longer have that snapshot of the bucket")

// follower is one call of Changes.
type follower struct {
	*Client
	request  wire.ScanRequest // what all its rounds share
	get      func(context.Context, Name) (Lookup, error)
	apply    func([]Entry) error
	applying chan struct{} // held to call that
	group    *errgroup.Group

	mu         sync.Mutex
	cursor     *Cursor
	reached    map[record.Range]*record.Sum // of ranges that were split; each holds once all its children are done
	policy     Stamp
	generation uint64
}

// Changes implements Index.
func (c *Client) Changes(ctx context.Context, bucket Bucket, cursor *Cursor, apply func([]Entry) error) (Stamp, error) {
	f := &follower{Client: c, request: wire.ScanRequest{Bucket: bucket, Since: cursor.Since}, apply: apply, cursor: cursor}
	f.get = func(ctx context.Context, name Name) (Lookup, error) { return c.Get(ctx, bucket, name) }
	err := f.run(ctx)
	return f.policy, err
}

func (f *follower) run(ctx context.Context) error {
	if f.cursor.ranges == nil {
		f.cursor.ranges = map[record.Range]seenRange{}
		f.cursor.stamps = scratch.In(f.cursor.Dir)
	}
	spans := f.cursor.Within
	if spans == nil {
		spans = []record.Range{{Bucket: f.request.Bucket.ID()}}
	}
	f.applying = make(chan struct{}, 1)
	f.reached = map[record.Range]*record.Sum{}
	f.group, ctx = errgroup.WithContext(ctx)
	f.group.SetLimit(parallelRounds)
	f.group.Go(func() error { return f.visitAll(ctx, spans, 0) })
	if err := f.group.Wait(); err != nil {
		return err
	}
	for span, sum := range f.reached {
		f.cursor.ranges[span] = seenRange{sum: sum, split: true}
	}
	return nil
}

// visitAll does itself the work that no other goroutine is free for, so that no queue grows with the bucket.
func (f *follower) visitAll(ctx context.Context, spans []record.Range, loneSplits int) error {
	for _, span := range spans {
		visit := func() error { return f.visit(ctx, span, loneSplits) }
		if f.group.TryGo(visit) {
			continue
		}
		if err := visit(); err != nil {
			return err
		}
	}
	return nil
}

func (f *follower) visit(ctx context.Context, span record.Range, loneSplits int) error {
	for lead := 1; ; lead++ {
		s, err := f.ask(ctx, span, lead > 1)
		switch {
		case err != nil || s.suffice(s.same):
			return err
		case s.same+len(s.listings)+len(s.outlines) < s.majority:
			return ErrReplaced
		case s.asked.Split || s.same+len(s.listings) < s.majority:
			return f.descend(ctx, s, loneSplits)
		}
		v, ok := s.judge()
		if ok && (len(v.doubted) <= manyDoubts || lead == mostLeads) {
			return f.settle(ctx, s, v)
		}
	}
}

// ask runs one round.
func (f *follower) ask(ctx context.Context, span record.Range, again bool) (*sighting, error) {
	f.mu.Lock()
	seen := f.cursor.ranges[span]
	held, err := f.cursor.load(span)
	f.cursor.rounds++
	spread := f.cursor.rounds - 1
	f.mu.Unlock()
	if err != nil {
		return nil, err
	}
	q := f.request
	q.First, q.Depth = span.First, span.Depth
	q.Have, q.Split = seen.sum, seen.split
	q.Cells = wire.HashCells(held, 1+len(held)/cellSize)
	q.Prints = again || len(held) > 0
	round := quorum.Round[wire.ScanRequest, wire.ScanReply]{
		Method: wire.Scan, Partition: span.Bucket.Partition(), Body: q,
		Bulk: leadPatience, Spread: spread, Punch: len(held) == 0, Enough: enoughToScan(q),
		Valid: func(_ identity.Key, _ uint64, reply wire.ScanReply) bool { return kindOf(q, reply) != malformed },
	}
	if span.Depth > 0 && len(held) == 0 {
		round.Bulk = pagePatience
	}
	result, err := round.Run(ctx, f.directory)
	if err != nil {
		return nil, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if result.Policy.Compare(f.policy) > 0 {
		f.policy = result.Policy
	}
	f.generation = max(f.generation, result.Config.Generation)
	s := sortAnswers(q, result.Answers)
	s.span, s.held, s.majority = span, held, result.Config.Majority()
	return s, nil
}

// enoughToScan waits a little for a majority that describe the range in one way, and for a lead if there are entries.
func enoughToScan(q wire.ScanRequest) func([]quorum.Answer[wire.ScanReply]) bool {
	alike := unlessStraggling(func(answers []quorum.Answer[wire.ScanReply], majority int) bool {
		return sortAnswers(q, answers).alike() >= majority
	})
	return func(answers []quorum.Answer[wire.ScanReply]) bool {
		led := slices.ContainsFunc(answers, func(a quorum.Answer[wire.ScanReply]) bool { return a.Lead })
		return alike(answers) && (led || len(sortAnswers(q, answers).listings) == 0)
	}
}

// descend visits the children in which the follower may lack something.
func (f *follower) descend(ctx context.Context, s *sighting, loneSplits int) error {
	if len(s.outlines) == 1 && s.majority > 1 && !s.asked.Split {
		loneSplits++
	}
	if loneSplits > mostLoneSplits || !s.span.Splits() {
		return fmt.Errorf("%w (its laptops disagree on its size)", ErrNoQuorum)
	}
	f.mu.Lock()
	err := f.cursor.split(s.span)
	f.reached[s.span] = s.agreedSum()
	var children []record.Range
	for i := range record.Fanout {
		if !s.unchanged(i, f.cursor.ranges[s.span.Child(i)].sum) {
			children = append(children, s.span.Child(i))
		}
	}
	f.mu.Unlock()
	if err != nil {
		return err
	}
	return f.visitAll(ctx, children, loneSplits)
}

// settle reads the names that are in doubt, and delivers what is new in a range.
func (f *follower) settle(ctx context.Context, s *sighting, v verdict) error {
	read, err := f.readAll(ctx, v.doubted)
	if err != nil {
		return err
	}
	was, now := s.heldByName(), s.heldByName()
	var news []Entry
	for _, entry := range slices.Concat(v.agreed, read) {
		stamp, held := was[entry.Name]
		// A name that is gone matters only if the follower has it, or the snapshot may.
		gone := entry.Stamp.IsZero() && (held || s.sinceSnapshot())
		if gone || entry.Stamp.Compare(stamp) > 0 {
			news = append(news, entry)
			now[entry.Name] = entry.Stamp
		}
	}
	for _, name := range v.unlisted {
		delete(now, name)
	}
	f.applying <- struct{}{}
	defer func() { <-f.applying }()
	if err := f.apply(news); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.cursor.advance(s.span, s.agreedSum(), was, now)
}

func (f *follower) readAll(ctx context.Context, names []Name) ([]Entry, error) {
	entries := make([]Entry, len(names))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelRounds)
	for i, name := range names {
		reads.Go(func() error {
			lookup, err := f.get(ctx, name)
			entries[i] = lookup.Record.Entry
			if entries[i].Stamp.IsZero() {
				entries[i] = Entry{Name: name, Deleted: true}
			}
			return err
		})
	}
	return entries, reads.Wait()
}
