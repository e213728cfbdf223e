package parity

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// rebuildBytes is how much is rebuilt at once. Each read draws on Width lines, so a few blocks fill any downlink.
	rebuildBytes = 3 * block.MaxSize
)

// Reader is a gateway's blocks, with reads that fall back on parity.
type Reader struct {
	block.Blocks
	finder   Finder
	events   block.Events
	rebuilds *semaphore.Weighted
}

// NewReader adds parity to the reads of blocks.
func NewReader(blocks block.Blocks, endpoint rpc.Endpoint, source roster.Source, events block.Events) *Reader {
	return &Reader{
		Blocks: blocks, finder: Finder{Endpoint: endpoint, Roster: source}, events: events,
		rebuilds: semaphore.NewWeighted(rebuildBytes),
	}
}

// Read implements block.Blocks. A rebuilt read costs many times its bytes, so any copy comes first.
func (r *Reader) Read(ctx context.Context, read block.Read) ([]byte, error) {
	coverable := read.Block.Seq > 0 || placement.KindOf(int64(read.BlockSize)).Coverable()
	if !coverable || read.Length == 0 || read.Check() != nil || !r.inUse() {
		return r.Blocks.Read(ctx, read)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stranded, rebuilt := make(chan struct{}), make(chan []byte, 1)
	begin := sync.OnceFunc(func() {
		go func() {
			data := r.rebuild(ctx, read, stranded)
			rebuilt <- data
			if data != nil {
				cancel() // the wait for a holder to wake
			}
		}()
	})
	read.Stranded = sync.OnceFunc(func() {
		close(stranded)
		begin()
	})
	_, asleep := r.Asleep(read.Volume)
	if asleep { // the stripe is found while the spare hosts are asked
		begin()
	}
	data, err := r.Blocks.Read(ctx, read)
	if err == nil || !noCopy(err) && ctx.Err() == nil {
		return data, err
	}
	read.Stranded()
	data = <-rebuilt
	if data == nil {
		return nil, err
	}
	r.events.Count("from_parity")
	return data, nil
}

// closes reports whether a channel is closed before ctx ends.
func closes(ctx context.Context, c <-chan struct{}) bool {
	select {
	case <-c:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

func noCopy(err error) bool {
	return errors.Is(err, block.ErrAsleep) || errors.Is(err, block.ErrMissing)
}

func (r *Reader) inUse() bool {
	return layout.Of(r.finder.Roster.Current()).Homes() >= placement.ParityHomes
}

// rebuild returns a read's bytes, authenticated, or nil. It fetches none until the read is stranded.
func (r *Reader) rebuild(ctx context.Context, read block.Read, stranded <-chan struct{}) []byte {
	for location := range r.finder.Find(ctx, block.Ref{ID: read.Block, Volume: read.Volume}) {
		if !closes(ctx, stranded) || !r.awaitTurn(ctx, read) {
			return nil
		}
		data := newGathering(r, read, location).run(ctx)
		r.rebuilds.Release(int64(read.Length))
		if data != nil {
			return data
		}
		r.events.Count("parity_short")
	}
	return nil
}

// awaitTurn waits behind other rebuilds. Each of those moves or soon ends, so the wait counts as progress.
func (r *Reader) awaitTurn(ctx context.Context, read block.Read) bool {
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for wake.After(waiting, time.Second) {
			read.Place.Moved()
		}
	}()
	return r.rebuilds.Acquire(ctx, int64(read.Length)) == nil
}
