package object

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/sorted"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
)

const (
	// snapshotPatience is how long a listing waits for a snapshot that it can use, before it asks to read all
	// the bucket's records instead. Seats copy a snapshot, and writers bring one up to date, in less.
	snapshotPatience = 3 * time.Second
	// lostMemory is how long a gateway avoids snapshots whose pages it could not get.
	lostMemory = 10 * time.Minute
)

var snapshotPolls = budget.Backoff{First: 10 * time.Millisecond, Max: time.Second}

// listing is what a gateway remembers in order to list a bucket. None of it grows with the bucket, but for
// replica, which it has only while the bucket has no snapshot that it can use.
type listing struct {
	last      atomic.Pointer[index.Delta]
	replica   atomic.Pointer[replica]
	locations locations
	// Each is set while that work is under way or due.
	tidying, copying atomic.Bool

	mu         sync.Mutex
	lostSeries uint64
	lostAt     time.Time
}

// seeker returns the first live record whose name is from or later. from never goes back.
type seeker func(ctx context.Context, from string) (s summary, found bool, err error)

// List returns a page that reflects every write acknowledged before the call.
func (g *Gateway) List(ctx context.Context, name string, query Query) (page Page, err error) {
	b, err := g.open(ctx, name)
	if err != nil {
		return Page{}, err
	}
	err = b.walk(ctx, kindObject, query, func(next seeker) (err error) {
		page, err = pageOf(ctx, next, query)
		return err
	})
	if err == nil {
		b.hasUploads.Store(true) // a sweep finds out
	}
	return page, err
}

// under returns all live records whose names have a prefix.
func (b *bucket) under(ctx context.Context, prefix string) ([]summary, error) {
	return b.first(ctx, prefix, "", 1<<30)
}

// first returns the first live records whose names have a prefix, and go on with something later than after.
func (b *bucket) first(ctx context.Context, prefix, after string, most int) (records []summary, err error) {
	err = b.walk(ctx, prefix, Query{After: after, Max: most}, func(next seeker) error {
		records = nil
		for from := startOf(prefix, Query{After: after}); len(records) < most; {
			s, found, err := next(ctx, from)
			if err != nil || !found || !strings.HasPrefix(s.Name, prefix) {
				return err
			}
			records, from = append(records, s), s.Name+"\x00"
		}
		return nil
	})
	if len(records) > 0 && (strings.HasPrefix(prefix, kindUpload) || strings.HasPrefix(prefix, kindPart)) {
		b.hasUploads.Store(true)
	}
	return records, err
}

// walk gives read the bucket's records, with every write acknowledged before the call. It may start read
// again. kind and q say what read will ask for.
func (b *bucket) walk(ctx context.Context, kind string, q Query, read func(seeker) error) error {
	l, began := &b.listing, time.Now()
	for polls, losses := 1, 0; ; polls++ {
		v, err := b.look(ctx, false)
		if err != nil {
			return err
		}
		if v.writer && (!v.complete() || v.untidy()) {
			b.tidyAfter(0)
		}
		if v.complete() {
			l.replica.Store(nil)
			l.locations.view.Store(v)
			next, err := v.seeker(ctx, kind, q)
			if err == nil {
				err = read(next)
			}
			if !isLoss(err) {
				return err
			}
			// The first time, the snapshot may only have been replaced.
			if losses++; losses > 1 {
				l.lose(v.Series)
			}
			continue
		}
		if r := l.replica.Load(); r != nil {
			if err := r.follow(ctx); err != nil {
				return err
			}
			return read(r.next)
		}
		if time.Since(began) >= snapshotPatience || !v.writer && v.needsWriter() {
			b.copyInTurn()
		}
		if !wake.After(ctx, snapshotPolls.After(polls)) {
			return explain(ctx.Err())
		}
	}
}

func isLoss(err error) bool {
	return errors.Is(err, index.ErrLost) || errors.Is(err, sorted.ErrDamaged)
}

func (l *listing) lose(series uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lostSeries, l.lostAt = series, time.Now()
}

func (l *listing) lost(series uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lostSeries == series && time.Since(l.lostAt) < lostMemory
}

// startOf is the least name that a query can return.
func startOf(kind string, q Query) string {
	if q.After == "" {
		return kind + q.Prefix
	}
	return kind + max(q.Prefix, q.After+"\x00")
}

// planOf says which pages a query can do without: those past its prefix, and those inside one common prefix.
func planOf(kind string, q Query) sorted.Plan {
	prefix := kind + q.Prefix
	return sorted.Plan{Entries: min(q.Max, MaxParts), Skips: func(first, limit string) bool {
		if !strings.HasPrefix(first, prefix) {
			return first > prefix
		}
		group, grouped := commonPrefix(first[len(kind):], q)
		return grouped && strings.HasPrefix(limit, kind+group)
	}}
}

// pageOf answers a query. It seeks past each common prefix, so its cost follows the page, not the bucket.
func pageOf(ctx context.Context, next seeker, q Query) (page Page, err error) {
	for from := startOf(kindObject, q); q.Max > 0; {
		s, found, err := next(ctx, from)
		if err != nil || !found || !strings.HasPrefix(s.Name, kindObject+q.Prefix) {
			return page, err
		}
		key := s.Name[len(kindObject):]
		group, grouped := commonPrefix(key, q)
		if from = s.Name + "\x00"; grouped {
			from = successor(kindObject + group)
		}
		switch {
		case grouped && group <= q.After:
		case len(page.Objects)+len(page.Prefixes) == q.Max:
			page.Truncated = true
			return page, nil
		case grouped:
			page.Prefixes, page.Next = append(page.Prefixes, group), group
		default:
			page.Objects, page.Next = append(page.Objects, s.public(key)), key
		}
	}
	return page, nil
}

func commonPrefix(key string, q Query) (string, bool) {
	i := strings.Index(key[len(q.Prefix):], q.Delimiter)
	if q.Delimiter == "" || i < 0 {
		return "", false
	}
	return key[:len(q.Prefix)+i+len(q.Delimiter)], true
}

// successor is the least string above all that start with prefix. A name's kind is never 0xff, so there is one.
func successor(prefix string) string {
	next := []byte(prefix)
	for next[len(next)-1] == 0xff {
		next = next[:len(next)-1]
	}
	next[len(next)-1]++
	return string(next)
}
