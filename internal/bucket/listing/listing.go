package listing

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/bucket/sorted"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
)

const (
	// snapshotPatience is how long a listing waits for a snapshot that it can use, before it asks to read all
	// the bucket's records instead. Seats copy a snapshot, and owners bring one up to date, in less.
	// A larger one takes longer to copy, and its records take far longer still.
	snapshotPatience, patiencePerRecord = 3 * time.Second, 25 * time.Microsecond
	// mostAhead bounds the entries that a first fetch is made for.
	mostAhead = 10_000
	// lostMemory is how long a gateway avoids snapshots whose pages it could not get.
	lostMemory = 10 * time.Minute
	// manyMarkers in a row mean that a folder has been deleted, and that a listing will need all of its pages.
	manyMarkers = 16
	// markerPatience is how long a page that may be short goes on through delete markers.
	markerPatience = 10 * time.Second
)

var snapshotPolls = budget.Backoff{First: 10 * time.Millisecond, Max: time.Second}

// pause waits before another look at the seats. The time is partly random, or gateways that began together would stay
// in step.
func pause(ctx context.Context, polls int) bool {
	most := snapshotPolls.After(polls)
	return wake.After(ctx, most-rand.N(most/2))
}

// seeker returns the first live record whose name is from or later. from never goes back.
type seeker func(ctx context.Context, from string) (s format.Summary, found bool, err error)

// Query selects a page of a listing.
type Query struct {
	Prefix, Delimiter string
	After             string // keys and common prefixes up to and including this one are skipped
	Max               int
	// MayBeShort lets a page end among delete markers, even with nothing on it. Its caller must pass Inside on.
	MayBeShort bool
	// Inside says that no page has shown the common prefix that After has, so that it is not skipped.
	Inside bool

	markers *int // counts those that have been met since the last object; may be nil
}

// Page is part of a listing, in byte order.
type Page struct {
	Objects   []format.Summary
	Prefixes  []string
	Truncated bool
	Next      string // the After of the following page
	Inside    bool   // likewise
}

// reporting counts each record as progress of a request, which may be nil.
func reporting(next seeker, place *admit.Request) seeker {
	return func(ctx context.Context, from string) (format.Summary, bool, error) {
		s, found, err := next(ctx, from)
		if found {
			place.Moved()
		}
		return s, found, err
	}
}

// Page answers a query for objects.
func (b *Bucket) Page(ctx context.Context, q Query, place *admit.Request) (page Page, err error) {
	q.markers = new(int)
	err = b.walk(ctx, format.KindObject, q, func(next seeker) (err error) {
		page, err = pageOf(ctx, reporting(next, place), q)
		return err
	})
	return page, err
}

// First returns the first live records whose names have a prefix, and go on with something later than after.
func (b *Bucket) First(
	ctx context.Context, prefix, after string, most int, place *admit.Request,
) (records []format.Summary, err error) {
	err = b.walk(ctx, prefix, Query{After: after, Max: most}, func(next seeker) error {
		records, next = nil, reporting(next, place)
		for from := startOf(prefix, Query{After: after}); len(records) < most; {
			s, found, err := next(ctx, from)
			if err != nil || !found || !strings.HasPrefix(s.Name, prefix) {
				return err
			}
			records, from = append(records, s), s.Name+"\x00"
		}
		return nil
	})
	return records, err
}

// walk gives read the bucket's records, with every write acknowledged before the call. It may start read
// again. kind and q say what read will ask for.
func (b *Bucket) walk(ctx context.Context, kind string, q Query, read func(seeker) error) error {
	began, patience := time.Now(), time.Duration(-1)
	for polls, losses, stalls := 1, 0, 0; ; polls++ {
		v, err := b.lookToList(ctx)
		if err != nil {
			return err
		}
		if v.awaitsFold(time.Since(began)) {
			if !wake.After(ctx, snapshotPolls.Max) {
				return ctx.Err()
			}
			continue
		}
		next, err := v.anySeeker(ctx, kind, q)
		if err == nil {
			err = read(next)
		}
		switch {
		case isLoss(err):
			b.replica.Store(nil)
			losses++
			if losses > 1 { // the first time, the snapshot may only have been replaced
				b.lose(v.Series)
			}
			continue
		case errors.Is(err, index.ErrNoQuorum) && !v.complete() && !v.access.Owner && stalls < crowdStalls:
			stalls++
			continue
		case !errors.Is(err, errNoSnapshot) && !errors.Is(err, index.ErrReplaced):
			return err
		}
		waited := time.Since(began)
		overdue := waited >= snapshotPatience+v.perRecord(patiencePerRecord)
		if overdue || !v.access.Keeper && v.needsRecords() {
			v.copyInTurn()
			if patience < 0 {
				patience = waited + v.turnPatience()
			}
		}
		if !v.access.Owner && patience >= 0 && waited >= patience {
			v.replicate()
			continue
		}
		if !pause(ctx, polls) {
			return ctx.Err()
		}
	}
}

var errNoSnapshot = errors.New("the bucket has no snapshot that can be used")

// anySeeker walks the view or, if that is not complete, a replica.
func (v *view) anySeeker(ctx context.Context, kind string, q Query) (seeker, error) {
	if v.complete() {
		return v.seeker(ctx, kind, q)
	}
	if r := v.replica(); r != nil {
		return r.seeker(ctx, v, kind, q)
	}
	return nil, errNoSnapshot
}

// perRecord is so much time for each of the bucket's records.
func (v *view) perRecord(each time.Duration) time.Duration {
	return each * time.Duration(v.Records)
}

// lookToList is look for a listing, which also has the snapshot brought up to date.
func (b *Bucket) lookToList(ctx context.Context) (*view, error) {
	v, err := b.lookTogether(ctx)
	if err != nil {
		return nil, err
	}
	if v.untidy() {
		b.tidyAfter(0)
	}
	if v.complete() {
		b.locations.view.Store(v)
		b.replica.Store(nil)
	}
	return v, nil
}

// lookTogether is look. While the bucket is busy, listings that overlap fetch and open its changes once.
func (b *Bucket) lookTogether(ctx context.Context) (*view, error) {
	if !b.last.Load().Busy() {
		return b.look(ctx, false)
	}
	err := b.looks.Join(ctx, func() error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), backgroundLimit)
		defer cancel()
		defer b.restAfterLook(time.Now())
		v, err := b.look(ctx, false)
		if err != nil {
			return err
		}
		b.looked.Store(v.Delta)
		_, err = v.open(ctx, v.Changes)
		return err
	})
	if err != nil {
		return nil, err
	}
	return b.viewOf(ctx, b.looked.Load())
}

func isLoss(err error) bool {
	return errors.Is(err, index.ErrLost) || errors.Is(err, sorted.ErrDamaged)
}

func (b *Bucket) lose(series uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.lostSeries, b.lostAt = series, time.Now()
}

func (b *Bucket) lost(series uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.lostSeries == series && time.Since(b.lostAt) < lostMemory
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
	fromStart := kind == format.KindObject && q.Prefix == "" && q.After == ""
	return sorted.Plan{Entries: min(q.Max, mostAhead), FromStart: fromStart, Skips: func(first, limit string) bool {
		if !strings.HasPrefix(first, prefix) {
			return first > prefix
		}
		if q.markers != nil && *q.markers >= manyMarkers {
			return false
		}
		group, grouped := commonPrefix(first[len(kind):], q)
		return grouped && strings.HasPrefix(limit, kind+group)
	}}
}

// pageOf answers a query. It seeks past each common prefix, so its cost follows the page, not the bucket.
// It leaves out the objects that are hidden, and so the folders that hold no others.
func pageOf(ctx context.Context, next seeker, q Query) (page Page, err error) {
	markers, began := cmp.Or(q.markers, new(int)), time.Now()
	for from := startOf(format.KindObject, q); q.Max > 0; {
		s, found, err := next(ctx, from)
		if err != nil || !found || !strings.HasPrefix(s.Name, format.KindObject+q.Prefix) {
			return page, err
		}
		key := s.Name[len(format.KindObject):]
		group, grouped := commonPrefix(key, q)
		skipped := grouped && group <= q.After && !q.Inside
		from = s.Name + "\x00"
		if s.IsMarker() && !skipped {
			if q.MayBeShort && time.Since(began) >= markerPatience {
				page.Truncated, page.Next, page.Inside = true, key, grouped
				return page, nil
			}
			*markers++
			continue
		}
		*markers = 0
		if grouped {
			from = successor(format.KindObject + group)
		}
		switch {
		case skipped:
		case len(page.Objects)+len(page.Prefixes) == q.Max:
			page.Truncated = true
			return page, nil
		case grouped:
			page.Prefixes, page.Next = append(page.Prefixes, group), group
		default:
			page.Objects, page.Next = append(page.Objects, s), key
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
