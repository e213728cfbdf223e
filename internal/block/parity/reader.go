package parity

import (
	"context"
	"errors"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// After a block has been rebuilt, the others of its volume go straight to parity for darkMemory, as long as its
	// holders seem to sleep. That is remembered of darkVolumes.
	darkMemory, darkVolumes = 30 * time.Second, 256
	// rebuildBytes is how much is rebuilt at once. Each read draws on Width lines, so a few blocks fill any downlink.
	rebuildBytes = 3 * block.MaxSize
)

// Reader is a gateway's blocks, with reads that fall back on parity.
type Reader struct {
	block.Blocks
	finder   Finder
	events   block.Events
	dark     *lru.Cache[block.Volume, time.Time]
	rebuilds *semaphore.Weighted
}

// NewReader adds parity to the reads of blocks.
func NewReader(blocks block.Blocks, endpoint rpc.Endpoint, source roster.Source, events block.Events) *Reader {
	dark, _ := lru.New[block.Volume, time.Time](darkVolumes) // fails only for a size below one
	return &Reader{
		Blocks: blocks, finder: Finder{Endpoint: endpoint, Roster: source}, events: events, dark: dark,
		rebuilds: semaphore.NewWeighted(rebuildBytes),
	}
}

// Read implements block.Blocks. A rebuilt read costs many times its bytes, so any copy comes first.
func (r *Reader) Read(ctx context.Context, read block.Read) ([]byte, error) {
	large := read.Block.Seq > 0 || placement.KindOf(int64(read.BlockSize)).Coverable()
	if !large || read.Length == 0 || read.Check() != nil || !r.inUse() {
		return r.Blocks.Read(ctx, read)
	}
	_, asleep := r.Asleep(read.Volume)
	rebuiltAt, _ := r.dark.Get(read.Volume)
	var failure error // of the read just as it was asked for, if that has been tried
	switch {
	case asleep && time.Since(rebuiltAt) < darkMemory:
	case asleep && !read.Refusable(): // it would wait long for the sleepers
		quick := read
		quick.Patient, quick.Retried = false, false
		data, err := r.Blocks.Read(ctx, quick)
		if errors.Is(err, block.ErrBusy) {
			return r.Blocks.Read(ctx, read)
		}
		if !noCopy(err) {
			return data, err
		}
	default:
		data, err := r.Blocks.Read(ctx, read)
		if !noCopy(err) {
			return data, err
		}
		failure = err
	}
	data := r.rebuild(ctx, read)
	if data != nil {
		r.dark.Add(read.Volume, time.Now())
		r.events.Count("from_parity")
		return data, nil
	}
	r.dark.Remove(read.Volume)
	if failure != nil {
		return nil, failure
	}
	return r.Blocks.Read(ctx, read)
}

func noCopy(err error) bool {
	return errors.Is(err, block.ErrAsleep) || errors.Is(err, block.ErrMissing)
}

func (r *Reader) inUse() bool {
	return layout.Of(r.finder.Roster.Current()).Homes() >= placement.ParityHomes
}

// rebuild returns a read's bytes, authenticated, or nil.
func (r *Reader) rebuild(ctx context.Context, read block.Read) []byte {
	for location := range r.finder.Find(ctx, block.Ref{ID: read.Block, Volume: read.Volume}) {
		if !r.awaitTurn(ctx, read) {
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
