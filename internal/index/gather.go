package index

import (
	"context"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/wake"
)

// gatherer collects the items that callers bring at about the same time, and works on them together.
type gatherer[K comparable, T any] struct {
	mu   sync.Mutex
	open map[K]*gathering[T]
}

type gathering[T any] struct {
	items      []T
	waiting    int // callers; the work ends with the last of them
	cancel     context.CancelFunc
	full, done chan struct{}
}

// job says how the items of one key are gathered, and what is done with them.
type job[T any] struct {
	most int
	wait time.Duration // from the first item
	work func(context.Context, []T)
}

// join returns once the work on the item has ended. If ctx ends first, the work may still use the item.
func (g *gatherer[K, T]) join(ctx context.Context, key K, item T, j job[T]) error {
	joined := g.add(ctx, key, item, j)
	defer g.leave(key, joined)
	select {
	case <-joined.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *gatherer[K, T]) add(ctx context.Context, key K, item T, j job[T]) *gathering[T] {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open == nil {
		g.open = map[K]*gathering[T]{}
	}
	joined := g.open[key]
	if joined == nil {
		working, cancel := context.WithCancel(context.WithoutCancel(ctx))
		joined = &gathering[T]{cancel: cancel, full: make(chan struct{}), done: make(chan struct{})}
		g.open[key] = joined
		go g.run(working, key, joined, j)
	}
	joined.items = append(joined.items, item)
	joined.waiting++
	if len(joined.items) >= j.most {
		g.shut(key, joined)
	}
	return joined
}

func (g *gatherer[K, T]) run(ctx context.Context, key K, joined *gathering[T], j job[T]) {
	defer close(joined.done)
	wake.AfterOr(ctx, j.wait, joined.full)
	g.mu.Lock()
	g.shut(key, joined)
	g.mu.Unlock()
	j.work(ctx, joined.items)
}

func (g *gatherer[K, T]) leave(key K, joined *gathering[T]) {
	g.mu.Lock()
	defer g.mu.Unlock()
	joined.waiting--
	if joined.waiting == 0 {
		g.shut(key, joined)
		joined.cancel()
	}
}

// shut lets no more items in. It needs g.mu.
func (g *gatherer[K, T]) shut(key K, joined *gathering[T]) {
	if g.open[key] == joined {
		delete(g.open, key)
		close(joined.full)
	}
}
