package object

// A write decides all that it changes in one compare-and-swap of the object's head. Each change is then filed, which
// copies it to its version's own record. Any gateway can do that, and the head carries a change until one knows it
// done.

import (
	"context"
	"errors"
	"strconv"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/format"
)

// rememberedFilings spares a gateway the check that a change has been filed.
const rememberedFilings = 4096

// filings is what a gateway knows of changes, by their tokens.
type filings struct {
	done     *lru.Cache[uint64, struct{}]
	underWay singleflight.Group
}

func newFilings() *filings {
	done, _ := lru.New[uint64, struct{}](rememberedFilings) // fails only for a size below one
	return &filings{done: done}
}

// refusal is the seats' last word against a change, which has to do with a lock.
type refusal struct {
	cause error          // ErrLocked or ErrLockTooLong
	held  *bucket.Record // which stays
}

func (r refusal) Error() string { return r.cause.Error() }

// refusals are by the tokens of their changes.
type refusals map[uint64]refusal

// fileChanges files a head's changes, and returns the refusals of those that can never be.
func (b *objects) fileChanges(ctx context.Context, head format.Head) (refusals, error) {
	var (
		group   errgroup.Group
		mu      sync.Mutex
		refused = refusals{}
	)
	group.SetLimit(bucket.ParallelCalls)
	for _, change := range head.Changes {
		group.Go(func() error {
			err := b.fileOnce(ctx, head.Key, change)
			r, isRefusal := errors.AsType[refusal](err)
			if !isRefusal {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			refused[change.Token] = r
			return nil
		})
	}
	return refused, group.Wait()
}

// fileOnce joins this gateway's other requests that need the change filed. The work goes on if they leave.
func (b *objects) fileOnce(ctx context.Context, key string, change format.Change) error {
	known := b.g.filings
	if known.done.Contains(change.Token) {
		return nil
	}
	outcome := known.underWay.DoChan(strconv.FormatUint(change.Token, 16), func() (any, error) {
		err := file(context.WithoutCancel(ctx), b.Unawaited().Tidying(), key, change)
		if err == nil {
			known.done.Add(change.Token, struct{}{})
		}
		return nil, err
	})
	select {
	case result := <-outcome:
		return result.Err
	case <-ctx.Done():
		return bucket.Explain(ctx.Err())
	}
}

// file writes one change to its version's record.
//
// The head is read after the stamp has been reserved. If it still has the change, then any later change to the version
// is decided later, and is filed under a higher stamp. So a slow gateway brings nothing back.
func file(ctx context.Context, b *bucket.Bucket, key string, change format.Change) error {
	name := change.Summary.Name
	slot, err := b.Reserve(ctx, name)
	if err != nil {
		return err
	}
	records, err := b.ReadAll(ctx, format.KindObject+key, name)
	if err != nil {
		return err
	}
	head, held := records[0], records[1]
	due := headOf(head).Change(change.ID())
	outdated := due == nil || due.Token != change.Token
	if outdated && !lacksRetention(held, change, slot.Slowest) || isFiled(change, held) {
		return nil
	}
	err = slot.File(ctx, change.Content, held, head.Lookup.Generation)
	if errors.Is(err, index.ErrOutranked) { // another gateway has filed a large version directly
		return file(ctx, b, key, change)
	}
	if errors.Is(err, ErrLockTooLong) {
		return refusal{ErrLockTooLong, held}
	}
	if !errors.Is(err, ErrLocked) {
		return err
	}
	now, readErr := b.Read(ctx, name)
	switch {
	case readErr != nil:
		return readErr
	case isFiled(change, now):
		return nil
	case now.Stamp() != held.Stamp(): // another gateway has filed it, and perhaps a later change too
		return file(ctx, b, key, change)
	case now.Lookup.Record.Lock.IsZero(): // the lock is one seat's word
		return bucket.Unsettled(err)
	}
	return refusal{ErrLocked, now}
}

// isFiled reports whether a version's record says what the change does. A deletion needs its tombstone even if there
// is no record, as one may be on its way.
func isFiled(change format.Change, record *bucket.Record) bool {
	if change.Deleted {
		return record.Lookup.Record.Entry.Deleted
	}
	return record.Live && record.Repeats(change.Content) && record.Detail.Lock == change.Detail.Lock
}

// lacksRetention reports whether a change has a compliance lock that its version's record lacks. No later change can have
// ended that, so a head without the change is a thief's.
func lacksRetention(record *bucket.Record, change format.Change, now index.Moment) bool {
	asked, has := change.Detail.Lock, record.Detail.Lock
	if asked.Mode != Compliance || !asked.Retains(now) {
		return false
	}
	return asked.Exceeds(has, now) || !record.HasContentsOf(change.Content)
}
