package listing

// A listing says where each small object is, so that a GET which follows it need not wait for a seat before it
// starts to fetch. Whoever opens a few objects of a small bucket usually opens more, so a gateway then reads that
// bucket's listing unasked.

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/bucket/sorted"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/snapshot"
)

const (
	// A listing is read unasked at the second GET that had to wait for a seat, and again after every learnAgain more.
	learnAfter, learnAgain = 2, 32
	// In a bucket of more than learnMost names, few of them would ever be opened.
	learnMost = 2048
	// Those listings may take learnShare of the bytes that GETs have fetched, beyond a reserve that fits the cache.
	learnShare   = 0.04
	learnReserve = pageBytes / 2
	learnLimit   = time.Minute
	// listedSize is about what a name with a location takes in a page.
	listedSize = 110
)

// locations is what a gateway knows of where a bucket's objects are. It is only ever a guess.
type locations struct {
	view   atomic.Pointer[view] // the last that was listed
	waited atomic.Uint32        // GETs that had no guess of their own
}

// Listed returns what the last listing said of an object, if that is still in memory.
func (b *Bucket) Listed(name string) format.Content {
	v := b.locations.view.Load()
	if v == nil {
		return format.Content{}
	}
	var e sorted.Entry
	hash := index.Name(v.access.Keys.Name(name))
	if i := slices.IndexFunc(v.Changes, func(c index.Change) bool { return c.Was.Name == hash }); i >= 0 {
		e, _ = b.shared.opened.Get(openedKey{v.pages.Bucket, hash, v.Changes[i].Now})
	} else {
		e = v.pages.Peek(v.set.Runs(), name)
	}
	if len(e.Value) == 0 {
		return format.Content{}
	}
	s, _ := summaryOf(e) // a malformed one has no location
	return format.Located(s)
}

// Guessed notes a GET whose guess was right, and whether it had that guess without asking a seat.
func (b *Bucket) Guessed(s format.Summary, known bool) {
	if s.Notes == nil {
		return
	}
	b.shared.learning.Refund(learnShare * float64(s.Size))
	if known || b.locations.waited.Add(1)%learnAgain != learnAfter {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), learnLimit)
		defer cancel()
		if err := b.learn(ctx); err != nil {
			b.shared.log.Debug("could not read a listing ahead", "error", err)
		}
	}()
}

// learn reads a small bucket's listing into the caches, behind all that a client is waiting for.
func (b *Bucket) learn(ctx context.Context) error {
	if last := b.last.Load(); last != nil && last.Snapshot.Sum.Count > learnMost {
		return nil
	}
	v, err := b.look(ctx, false)
	if err != nil || !v.complete() || v.Snapshot.Sum.Count > learnMost {
		return err
	}
	names := len(v.Changes)
	for _, run := range v.set.Runs() {
		names += run.Count
	}
	if !b.shared.learning.Take(time.Now(), float64(names*listedSize), 0) {
		return nil
	}
	v.pages.Fetch = func(ctx context.Context, spans []snapshot.Span, accept func([]byte) bool) error {
		return b.shared.index.Pages(ctx, v.Delta, spans, false, accept)
	}
	b.locations.view.Store(v)
	next, err := v.seeker(ctx, format.KindObject, Query{Max: learnMost})
	for s, more := (format.Summary{Name: format.KindObject}), true; more && err == nil; {
		s, more, err = next(ctx, s.Name+"\x00")
	}
	return err
}
