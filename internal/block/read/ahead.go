package read

import (
	"context"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
)

const (
	// maxAhead is how many blocks a gateway holds for requests that it expects: enough for two players.
	maxAhead = 6
	// aheadLife covers the two blocks that follow, in a stream of under 1 Mbit/s.
	aheadLife = 30 * time.Second
)

// ahead holds blocks that are being fetched, or have been, before anyone asked. They borrow their room from the
// cache. One that its reader has reached or skipped stays, for a step back, only until another needs that room.
type ahead struct {
	mu     sync.Mutex
	blocks []*expected // oldest first
}

type expected struct {
	id     block.ID
	cancel func() // ends the fetch and gives the room back
	done   chan struct{}
	passed bool   // it, or a later block of its upload, has been asked for
	data   []byte // set before done closes; nil if the fetch failed
}

// Prefetch implements Blocks.
func (c *Reader) Prefetch(read block.Read) {
	a := &c.ahead
	a.mu.Lock()
	defer a.mu.Unlock()
	if read.Check() != nil || read.Length != read.BlockSize {
		return
	}
	if i := a.index(read.Block); i >= 0 {
		a.blocks[i].passed = false
		return
	}
	for len(a.blocks) == maxAhead || !c.cache.Lend(read.BlockSize) {
		i := slices.IndexFunc(a.blocks, func(e *expected) bool { return e.passed })
		if i < 0 && len(a.blocks) < maxAhead {
			return
		}
		i = max(i, 0)
		a.blocks[i].cancel()
		a.blocks = slices.Delete(a.blocks, i, i+1)
	}
	ctx, stop := context.WithTimeout(context.Background(), aheadLife)
	cancel := sync.OnceFunc(func() { stop(); c.cache.GiveBack(read.BlockSize) })
	e := &expected{id: read.Block, cancel: cancel, done: make(chan struct{})}
	a.blocks = append(a.blocks, e)
	c.count("prefetch")
	context.AfterFunc(ctx, func() { a.forget(e) })
	go func() {
		defer close(e.done)
		if e.data, _ = c.read(ctx, read); e.data == nil { // a request for it will try again, and report why
			cancel()
		}
	}()
}

func (a *ahead) index(id block.ID) int {
	return slices.IndexFunc(a.blocks, func(e *expected) bool { return e.id == id })
}

func (a *ahead) forget(e *expected) {
	a.mu.Lock()
	defer a.mu.Unlock()
	e.cancel()
	a.blocks = slices.DeleteFunc(a.blocks, func(other *expected) bool { return other == e })
}

// await returns a whole block that was fetched ahead, once it has come, or else nil.
func (a *ahead) await(ctx context.Context, read block.Read) []byte {
	a.mu.Lock()
	for _, e := range a.blocks {
		e.passed = e.passed || e.id.Upload == read.Block.Upload && e.id.Seq <= read.Block.Seq
	}
	i := a.index(read.Block)
	if i < 0 {
		a.mu.Unlock()
		return nil
	}
	e := a.blocks[i]
	a.mu.Unlock()
	select {
	case <-e.done:
		return e.data
	case <-ctx.Done():
		return nil
	}
}

func (a *ahead) drop() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, e := range a.blocks {
		e.cancel()
	}
	a.blocks = nil
}
