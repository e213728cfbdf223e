package block

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// maxAhead is how many blocks a gateway holds for requests that it expects: enough for two players.
	maxAhead = 6
	// aheadLife covers the two blocks that follow, in a stream of under 1 Mbit/s.
	aheadLife = 30 * time.Second
)

// ahead holds blocks that are being fetched, or have been, before anyone asked. They borrow their room from the
// cache, until they have been read to the end.
type ahead struct {
	mu     sync.Mutex
	blocks []*expected // oldest first
}

type expected struct {
	id     ID
	cancel func() // ends the fetch and gives the room back
	done   chan struct{}
	data   []byte // set before done closes; nil if the fetch failed
}

// Prefetch implements Blocks.
func (c *Client) Prefetch(read Read) {
	a := &c.ahead
	a.mu.Lock()
	defer a.mu.Unlock()
	if read.check() != nil || read.Length != read.BlockSize || slices.ContainsFunc(a.blocks, func(e *expected) bool { return e.id == read.Block }) {
		return
	}
	if len(a.blocks) == maxAhead {
		a.blocks[0].cancel()
		a.blocks = slices.Delete(a.blocks, 0, 1)
	}
	if !c.cache.lend(read.BlockSize) {
		return
	}
	ctx, stop := context.WithTimeout(context.Background(), aheadLife)
	cancel := sync.OnceFunc(func() { stop(); c.cache.giveBack(read.BlockSize) })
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

func (a *ahead) forget(e *expected) {
	a.mu.Lock()
	defer a.mu.Unlock()
	e.cancel()
	a.blocks = slices.DeleteFunc(a.blocks, func(other *expected) bool { return other == e })
}

// await returns a whole block that was fetched ahead, once it has come, or else nil.
func (a *ahead) await(ctx context.Context, read Read) []byte {
	a.mu.Lock()
	i := slices.IndexFunc(a.blocks, func(e *expected) bool { return e.id == read.Block })
	if i < 0 {
		a.mu.Unlock()
		return nil
	}
	e := a.blocks[i]
	a.mu.Unlock()
	select {
	case <-e.done:
		if read.Offset+read.Length == read.BlockSize {
			a.forget(e)
		}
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
