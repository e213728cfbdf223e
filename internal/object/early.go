package object

import (
	"context"
	"reflect"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/mesh/budget"
)

// atOnce is less than any round trip. A guess made within it came from memory, and one dropped within it cost nothing.
const atOnce = 2 * time.Millisecond

// newGuesses limits the blocks that are fetched for versions that turn out not to be current. A right guess
// moves no byte that the read would not have moved, so only wrong ones are paid for.
func newGuesses() *budget.Retry { return &budget.Retry{Share: 0.05, PerSecond: 0.2, Burst: 8} }

// earlyFetch is the first block of a read, fetched while the quorum confirms the version.
type earlyFetch struct {
	segments []format.Segment // of the version that was guessed
	piece    piece
	began    time.Time
	cancel   func()
	done     chan struct{}
	result   fetched
	err      error
}

// Open finds the current version, and meanwhile starts to fetch the version that is likely to be it. The guess
// comes from a listing, from the record that was read last time, or from the first seat to answer.
func (g *Gateway) Open(ctx context.Context, bucketName, key string, wanted func(Object) (offset, length int64)) (Object, error) {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return Object{}, err
	}
	var early *earlyFetch
	began := time.Now()
	guess := func(c format.Content) {
		if !early.isOf(c) {
			early.abandon(g)
			early = b.fetchEarly(ctx, key, c, wanted)
		}
	}
	guess(b.Listed(format.KindObject + key))
	b.followListing(key, wanted)
	f, err := b.readHinted(ctx, format.KindObject+key, func(record index.Record) { guess(b.openHint(record)) })
	var o Object
	if err == nil {
		o, err = f.latest(ctx, key)
	}
	if err != nil {
		early.abandon(g)
		return Object{}, err
	}
	if early.isOf(f.Content) {
		g.guesses.Earn()
		f.early = early
		b.Guessed(f.Summary, early.began.Sub(began) < atOnce)
	} else {
		early.abandon(g)
	}
	return o, nil
}

// openHint returns nothing for a deletion, or for a record that the keys at hand do not open.
func (b *objects) openHint(record index.Record) format.Content {
	keys := b.KeysAtHand()
	if keys != nil && !record.Entry.Deleted {
		if c, err := format.Open(keys, record); err == nil {
			return c
		}
	}
	return format.Content{}
}

// fetchEarly returns nil if the version calls for no bytes, or the gateway has no room for a guess.
func (b *objects) fetchEarly(ctx context.Context, key string, c format.Content, wanted func(Object) (offset, length int64)) *earlyFetch {
	if len(c.Detail.Segments) == 0 || b.g.guesses.Left(time.Now()) < 1 {
		return nil
	}
	guess := &found{Record: &bucket.Record{Content: c}, in: b}
	for p := range guess.answerPieces(wanted(guess.object(key))) {
		if !b.g.spare.TryAcquire(1) {
			break
		}
		ctx, cancel := context.WithCancel(ctx)
		e := &earlyFetch{segments: c.Detail.Segments, piece: p, began: time.Now(), cancel: cancel, done: make(chan struct{})}
		go func() {
			defer b.g.spare.Release(1)
			defer cancel()
			defer close(e.done)
			e.result, e.err = p.fetch(ctx, b.g)
		}()
		return e
	}
	return nil
}

// isOf reports whether e fetches the bytes of a version: the same blocks, opened with the same keys.
func (e *earlyFetch) isOf(c format.Content) bool {
	if e == nil {
		return false
	}
	segments := c.Detail.Segments
	return reflect.DeepEqual(e.segments, segments) || reflect.DeepEqual(e.segments, format.AsListed(segments))
}

func (e *earlyFetch) abandon(g *Gateway) {
	if e == nil {
		return
	}
	if e.cancel(); time.Since(e.began) >= atOnce {
		g.guesses.Spend(time.Now())
	}
}

// fetch returns a piece of the confirmed version, from the early fetch if that is for the same bytes.
func (e *earlyFetch) fetch(ctx context.Context, p piece, g *Gateway) (fetched, error) {
	if e == nil || e.piece.read.Block != p.read.Block || e.piece.read.Offset != p.read.Offset || e.piece.skip != p.skip || e.piece.keep != p.keep {
		return p.fetch(ctx, g)
	}
	select {
	case <-e.done:
		// A guess from a listing lacked the signer, so its signatures have yet to be checked.
		if e.err == nil && e.piece.signer != p.signer && p.verify(p.read.Offset, e.result.sealed) != nil {
			return p.fetch(ctx, g)
		}
		return e.result, e.err
	case <-ctx.Done():
		e.cancel()
		return fetched{}, bucket.Explain(ctx.Err())
	}
}
