package object

// A listing says where each small object is, so that a GET which follows it need not wait for a seat before it
// starts to fetch. Whoever opens a few objects of a small bucket usually opens more, so a gateway then reads that
// bucket's listing unasked.

import (
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/object/sorted"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/budget"
)

const (
	// A listing is read unasked at the third GET that had to wait for a seat, and again after every learnAgain more.
	learnAfter, learnAgain = 3, 32
	// In a bucket of more than learnMost names, few of them would ever be opened.
	learnMost = 2048
	// Those listings may take learnShare of the bytes that GETs have fetched, beyond a reserve that fits the cache.
	learnShare   = 0.04
	learnReserve = pageBytes / 2
	learnLimit   = time.Minute
	// listedSize is about what a name with a location takes in a page.
	listedSize = 110
)

const locationSize = len(block.UploadID{}) + len(seal.Key{}) + 2

func newLearning() *budget.Retry { return &budget.Retry{Burst: learnReserve} }

// locations is what a gateway knows of where a bucket's objects are. It is only ever a guess.
type locations struct {
	view   atomic.Pointer[view] // the last that was listed
	waited atomic.Uint32        // GETs that had no guess of their own
}

// location encodes where an object of one block is, and is nil for any other. A larger one gains little from it.
func (c content) location() []byte {
	if len(c.detail.Segments) != 1 || c.summary.Size == 0 || c.summary.Size > plainBlock {
		return nil
	}
	s := c.detail.Segments[0]
	return codec.Marshal(binary.BigEndian.AppendUint16(slices.Concat(s.Upload[:], s.Key[:]), uint16(s.volume(0))))
}

// located reverses location. It returns nothing if the summary has none.
func located(s summary) content {
	var raw []byte
	if codec.Unmarshal(s.notes, &raw) != nil || len(raw) != locationSize || s.Size <= 0 || s.Size > plainBlock {
		return content{}
	}
	only := segment{Upload: block.UploadID(raw), Key: seal.Key(raw[len(block.UploadID{}):]), Size: s.Size}
	only.Volumes = []volumeRun{{Volume: block.Volume(binary.BigEndian.Uint16(raw[locationSize-2:]))}}
	return content{summary: s, detail: detail{Segments: []segment{only}}}
}

// listed returns what the last listing said of an object, if that is still in memory.
func (b *bucket) listed(name string) content {
	v := b.listing.locations.view.Load()
	if v == nil {
		return content{}
	}
	var e sorted.Entry
	hash := index.Name(v.policy.keys.Name(name))
	if i := slices.IndexFunc(v.Changes, func(c index.Change) bool { return c.Was.Name == hash }); i >= 0 {
		e, _ = b.g.lists.opened.Get(openedKey{v.pages.Bucket, hash, v.Changes[i].Now})
	} else {
		e = v.pages.Peek(v.set.Runs(), name)
	}
	if len(e.Value) == 0 {
		return content{}
	}
	s, _ := summaryOf(e) // a malformed one has no location
	return located(s)
}

// guessed notes a GET whose guess was right, and whether it had that guess without asking a seat.
func (b *bucket) guessed(s summary, known bool) {
	if s.notes == nil {
		return
	}
	b.g.lists.learning.Refund(learnShare * float64(s.Size))
	if known || b.listing.locations.waited.Add(1)%learnAgain != learnAfter {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), learnLimit)
		defer cancel()
		if err := b.learn(ctx); err != nil {
			b.g.Log.Debug("could not read a listing ahead", "error", err)
		}
	}()
}

// learn reads a small bucket's listing into the caches, behind all that a client is waiting for.
func (b *bucket) learn(ctx context.Context) error {
	if last := b.listing.last.Load(); last != nil && last.Snapshot.Sum.Count > learnMost {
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
	if !b.g.lists.learning.Take(time.Now(), float64(names*listedSize), 0) {
		return nil
	}
	v.pages.Fetch = func(ctx context.Context, spans []snapshot.Span, accept func([]byte) bool) error {
		return b.g.Index.Pages(ctx, v.Delta, spans, false, accept)
	}
	b.listing.locations.view.Store(v)
	next, err := v.seeker(ctx, kindObject, Query{Max: learnMost})
	for s, more := (summary{Name: kindObject}), true; more && err == nil; {
		s, more, err = next(ctx, s.Name+"\x00")
	}
	return err
}
