package object

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/mesh/budget"
)

// newGuesses limits the blocks that are fetched for versions that turn out not to be current. A right guess
// moves no byte that the read would not have moved, so only wrong ones are paid for.
func newGuesses() *budget.Retry { return &budget.Retry{Share: 0.05, PerSecond: 0.2, Burst: 8} }

// earlyFetch is the first block of a read, fetched while the quorum confirms the version.
type earlyFetch struct {
	version index.Version
	piece   piece
	cancel  func()
	done    chan struct{}
	plain   []byte
	err     error
}

// Open finds the current version, and meanwhile starts to fetch the version that is likely to be it.
func (g *Gateway) Open(ctx context.Context, bucket, key string, wanted func(Object) (offset, length int64)) (Object, error) {
	b, err := g.open(ctx, bucket)
	if err != nil {
		return Object{}, err
	}
	var early *earlyFetch
	abandon := func() {
		if early != nil {
			early.cancel()
			g.guesses.Spend(time.Now())
		}
	}
	f, err := b.readHinted(ctx, kindObject+key, func(record index.Record) {
		abandon()
		early = b.fetchEarly(ctx, key, record, wanted)
	})
	if err == nil && !f.live {
		err = ErrNoKey
	}
	if err != nil {
		abandon()
		return Object{}, err
	}
	if early != nil && early.version == f.lookup.Record.Entry.Version {
		g.guesses.Earn()
		f.early = early
	} else {
		abandon()
	}
	return f.object(key), nil
}

// fetchEarly returns nil if the record calls for no bytes, or the gateway has no room for a guess.
func (b *bucket) fetchEarly(ctx context.Context, key string, record index.Record, wanted func(Object) (offset, length int64)) *earlyFetch {
	keys := b.ownKeys
	if p := b.policy.Load(); keys == nil && p != nil {
		keys = p.keys
	}
	if keys == nil || record.Entry.Deleted || b.g.guesses.Left(time.Now()) < 1 {
		return nil
	}
	c, err := openRecord(keys, record)
	if err != nil {
		return nil
	}
	guess := &found{content: c, bucket: b}
	for p := range guess.pieces(wanted(guess.object(key))) {
		if !b.g.spare.TryAcquire(1) {
			break
		}
		ctx, cancel := context.WithCancel(ctx)
		e := &earlyFetch{version: record.Entry.Version, piece: p, cancel: cancel, done: make(chan struct{})}
		go func() {
			defer b.g.spare.Release(1)
			defer cancel()
			defer close(e.done)
			e.plain, e.err = p.fetch(ctx, b.g.Blocks)
		}()
		return e
	}
	return nil
}

// fetch returns a piece of the confirmed version, from the early fetch if that is for the same bytes.
func (e *earlyFetch) fetch(ctx context.Context, p piece, blocks block.Blocks) ([]byte, error) {
	if e == nil || e.piece.read.Block != p.read.Block || e.piece.read.Offset != p.read.Offset || e.piece.skip != p.skip || e.piece.keep != p.keep {
		return p.fetch(ctx, blocks)
	}
	select {
	case <-e.done:
		return e.plain, e.err
	case <-ctx.Done():
		e.cancel()
		return nil, explain(ctx.Err())
	}
}
