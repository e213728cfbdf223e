package object

// A write decides all that it changes in one compare-and-swap of the object's head. Each change is then filed, which
// copies it to its version's own record. Any gateway can do that, and the head carries a change until one knows it
// done.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strconv"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/wake"
)

// rememberedFilings spares a gateway the check that a change has been filed.
const rememberedFilings = 4096

// filingAttempts bounds the stamps that one filing reserves. Each but the last was lost to another writer, or met the end of a lock.
const filingAttempts = 16

// longFiling is the most that an attempt counts for in the pause after it. A longer one has waited for the seats.
const longFiling = 250 * time.Millisecond

// A change that a lock refuses is sent again every lockEndGap, if the lock has under lockEndPatience left.
const lockEndGap, lockEndPatience = 500 * time.Millisecond, 5 * time.Second

var (
	errFileAgain   = errors.New("the change must be filed again")
	errBusyVersion = fmt.Errorf("%w: another device keeps writing this version", ErrUnavailable)
)

// filings is what a gateway knows of changes, by their tokens.
type filings struct {
	done     *lru.Cache[uint64, bool] // true if the seats acknowledged this gateway's own record
	underWay singleflight.Group
}

func newFilings() *filings {
	done, _ := lru.New[uint64, bool](rememberedFilings) // fails only for a size below one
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
		f := &filing{in: b.Unawaited().Tidying(), key: key, change: change}
		err := f.run(context.WithoutCancel(ctx))
		if err == nil {
			known.done.Add(change.Token, f.acknowledged)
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

// secureLock sees to it that no write which began before a change can still hide its lock. It is not enough that the record
// has the lock. Seats vouch for that only by acknowledging a write of it.
func (b *objects) secureLock(ctx context.Context, key string, change format.Change) error {
	acknowledged, _ := b.g.filings.done.Peek(change.Token)
	if acknowledged || change.Deleted || change.Detail.Lock.IsZero() {
		return nil
	}
	return (&filing{in: b.Unawaited().Tidying(), key: key, change: change, secures: true}).run(ctx)
}

// filing writes one change to its version's record.
type filing struct {
	in      *bucket.Bucket
	key     string
	change  format.Change
	secures bool // a locked record is written again, even if it needs no change

	acknowledged bool // the seats have acknowledged its write of the change
}

func (f *filing) run(ctx context.Context) error {
	for lost := range filingAttempts {
		began := time.Now()
		if err := f.attempt(ctx); !errors.Is(err, errFileAgain) {
			return err
		}
		// Rivals that all tried again at once would go on outbidding each other.
		took := min(time.Since(began), longFiling)
		wake.After(ctx, rand.N(took*time.Duration(lost)+1))
	}
	return errBusyVersion
}

// attempt reserves one stamp.
//
// The head is read after the stamp has been reserved. If it still has the change, then any later change to the version
// is decided later, and is filed under a higher stamp. So a slow gateway brings nothing back.
func (f *filing) attempt(ctx context.Context) error {
	b, change, name := f.in, f.change, f.change.Summary.Name
	slot, err := b.Reserve(ctx, name)
	if err != nil {
		return err
	}
	records, err := b.ReadAll(ctx, format.KindObject+f.key, name)
	if err != nil {
		return err
	}
	head, held := records[0], records[1]
	due := headOf(head).Change(change.ID())
	outdated := due == nil || due.Token != change.Token
	if outdated && !lacksRetention(held, change, slot.Slowest) || isFiled(change, held) {
		if f.secures && held.Live && !held.Lookup.Record.Lock.IsZero() {
			return f.rewrite(ctx)
		}
		return nil
	}
	_, failure := b.Commit(ctx, slot.Bound(change.Content, head.Lookup.Generation, held))
	f.acknowledged = failure == nil
	err = bucket.Cause(failure)             // what follows finds the outcome out by reading
	if errors.Is(err, index.ErrOutranked) { // another gateway is writing the same record
		return errFileAgain
	}
	if errors.Is(err, ErrLockTooLong) {
		return refusal{ErrLockTooLong, held}
	}
	if !errors.Is(err, ErrLocked) {
		return failure
	}
	now, readErr := b.Read(ctx, name)
	switch {
	case readErr != nil:
		return readErr
	case isFiled(change, now):
		return nil
	case now.Stamp() != held.Stamp(): // another gateway has filed it, and perhaps a later change too
		return errFileAgain
	case now.Lookup.Record.Lock.IsZero(): // the lock is one seat's word
		return failure
	case isEnding(now.Lookup.Record.Lock, slot.Slowest):
		time.Sleep(lockEndGap)
		return errFileAgain
	}
	return refusal{ErrLocked, now}
}

// isEnding reports whether a lock is worth waiting for. Seats' clocks differ a little, so the majority that files a change
// may be a moment behind the one that allowed it.
func isEnding(lock index.Lock, now index.Moment) bool {
	return lock.Holds(now) && !lock.Holds(now.Add(lockEndPatience))
}

// rewrite stores a locked record again under a new stamp. It swaps, as the head may have a later change.
func (f *filing) rewrite(ctx context.Context) error {
	again := func(s *bucket.Slot, held *bucket.Record) (format.Content, uint64, error) {
		if !held.Live || held.Lookup.Record.Lock.IsZero() || lacksRetention(held, f.change, s.Slowest) {
			return format.Content{}, 0, errFileAgain
		}
		return held.Content, s.Generation, nil
	}
	result, err := f.in.Commit(ctx, bucket.Write{Name: f.change.Summary.Name, Edit: again, Exclusive: true})
	cause := bucket.Cause(err)
	// A seat refuses it for a lock if a later change has reached that seat first.
	if errors.Is(cause, index.ErrInDoubt) || errors.Is(cause, index.ErrOvertaken) || errors.Is(cause, ErrLocked) {
		return errFileAgain
	}
	if err != nil {
		return err
	}
	// A swap also succeeds if a later record says that it was made from this one, which a thief's may.
	now, err := f.in.Read(ctx, f.change.Summary.Name)
	if err == nil && now.Stamp() != result.Stamp {
		return errFileAgain
	}
	return err
}

// isFiled reports whether a version's record says what the change does. A deletion needs its tombstone even if there
// is no record, as one may be on its way.
func isFiled(change format.Change, record *bucket.Record) bool {
	if change.Deleted {
		return record.Lookup.Record.Entry.Deleted
	}
	if b := format.BindingOf(change.Detail.Segments); b != nil && !reflect.DeepEqual(b, format.BindingOf(record.Detail.Segments)) {
		return false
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
