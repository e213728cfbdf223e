package object

// An upload of over one block is striped wherever the cooperative is large enough. Package block/stripe has the layout.

import (
	"context"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// No slice is complete before its stripe is. So uploads hold whole stripes in memory, up to so many blocks in all.
	dealtBlocks = 12 * format.StretchBlocks
	// stripeClones is what the clone of one stripe counts for, among the cloneCalls.
	stripeClones = 8
)

// storeStripes is storeBlocks for a body that may turn out to be of over one block.
func (u *writing) storeStripes(ctx context.Context, stripes block.Stripes) error {
	s, g := &u.segment, u.in.g
	ahead := newWindow(ctx, g.spare, g.up, writeAhead, writeCost, func(struct{}) error { return nil })
	defer ahead.close()
	body := io.TeeReader(u.body.Reader, u.digests)
	s.Striped, s.Volumes = true, []format.VolumeRun{{Volume: stripes.First()}}
	for number := uint32(0); int64(number)*format.Stretch < s.Size; number++ {
		if err := u.storeStripe(ahead, stripes, number, body); err != nil {
			return err
		}
	}
	if err := u.endBody(ctx, body); err != nil {
		return err
	}
	return ahead.finish()
}

// storeStripe reads one stripe of the body, and returns once all of it is on its way.
func (u *writing) storeStripe(ahead *window[struct{}], stripes block.Stripes, number uint32, body io.Reader) error {
	s, first := &u.segment, number*format.StretchBlocks
	var sealed [][]byte
	for seq := first; seq < min(s.Blocks(), first+format.StretchBlocks); seq++ {
		// A body may wait long for leave to be sent, behind others that need the memory. So its first block takes none.
		if seq == first+1 {
			release, err := u.in.g.holdStripe(ahead.ctx, min(s.Blocks()-first, format.StretchBlocks))
			if err != nil {
				return err
			}
			defer release()
		}
		data, err := u.nextBlock(seq, body)
		if err != nil {
			return err
		}
		if len(data) > 0 {
			sealed = append(sealed, data)
		}
	}
	switch {
	case s.Size <= format.PlainBlock: // it was shorter than its bound
		return u.storeOnly(ahead, sealed)
	case len(sealed) == 0:
		return nil
	}
	return u.in.g.sendStripe(ahead, stripes, stripes.Cut(number, u.generation, sealed...), len(sealed))
}

// storeOnly stores a body of at most one block as any other small one.
func (u *writing) storeOnly(ahead *window[struct{}], sealed [][]byte) error {
	s := &u.segment
	s.Striped, s.Volumes = false, nil
	if len(sealed) == 0 {
		return nil
	}
	u.only = sealed[0]
	volume, err := u.blocks.Put(ahead.ctx, 0, u.generation, u.only)
	s.Volumes = []format.VolumeRun{{Volume: volume}}
	return bucket.Explain(err)
}

// holdStripe waits for the memory of so many blocks. Those who have it move or soon end, so the wait counts as progress.
func (g *Gateway) holdStripe(ctx context.Context, blocks uint32) (release func(), _ error) {
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for wake.After(waiting, time.Second) {
			g.Caller.Place.Moved()
		}
	}()
	if g.dealt.Acquire(ctx, int64(blocks)) != nil {
		return nil, context.Cause(ctx)
	}
	return func() { g.dealt.Release(int64(blocks)) }, nil
}

// sendStripe starts a stripe's blocks in so many lots, each of which counts as one whole block.
func (g *Gateway) sendStripe(ahead *window[struct{}], stripes block.Stripes, blocks []block.Block, lots int) error {
	lots = min(lots, len(blocks))
	for i := range lots {
		if err := ahead.reserve(1); err != nil {
			return err
		}
		lot, sent := blocks[i*len(blocks)/lots:(i+1)*len(blocks)/lots], g.Caller.Place.Announce()
		ahead.start(1, func(ctx context.Context) (struct{}, error) {
			defer sent()
			return struct{}{}, bucket.Explain(stripes.Put(ctx, lot...))
		})
	}
	return nil
}

// cloneStripes stores a striped extent of a partition again, in the same group. Slices that their holders cannot clone
// are carried.
func (b *objects) cloneStripes(ctx context.Context, partition uint16, e format.Extent, generation uint64) (format.Segment, error) {
	g, key := b.g, block.NewUploadKey(b.g.Device)
	s := format.Segment{Upload: key.ID, Key: e.Key, Size: e.Size, Volumes: e.Volumes, Digests: e.Digests}
	cloning, ctx := errgroup.WithContext(ctx)
	upload := g.Blocks.NewUpload(ctx, b.ID.Partition(), key, key.ID, s.Size)
	upload.TakeTurns(g.Caller.Place)
	stripes := upload.StripesIn(e.Volume(0))
	for number := range uint32((s.Size + format.Stretch - 1) / format.Stretch) {
		if err := g.clones.Acquire(ctx, stripeClones); err != nil {
			cloning.Go(func() error { return err })
			break
		}
		cloning.Go(func() error {
			defer g.clones.Release(stripeClones)
			source := block.StripeID(partition, e.Upload, e.First/format.StretchBlocks+number)
			// The twin's key, size and place in its segment are those that authenticate the source's bytes.
			read := pieceOf(s, partition, int64(number)*format.Stretch, format.Stretch, format.Stretch).read
			read.Block, read.Patient, read.Place = source, true, g.Caller.Place
			whole, err := stripes.Clone(ctx, source, read.BlockSize, number, generation)
			if g.Caller.Place.Moved(); whole || err != nil {
				return err
			}
			return g.carryStripe(ctx, read, func(sealed []byte) error {
				for _, slice := range stripes.Cut(number, generation, sealed) {
					if err := stripes.Put(ctx, slice); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
	return s, bucket.Explain(cloning.Wait())
}

func (g *Gateway) carryStripe(ctx context.Context, read block.Read, store func(sealed []byte) error) error {
	release, err := g.holdStripe(ctx, format.StretchBlocks)
	if err != nil {
		return err
	}
	defer release()
	sealed, err := g.Blocks.Read(ctx, read)
	if err != nil {
		return err
	}
	return store(sealed)
}
