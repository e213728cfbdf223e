package object

import (
	"context"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/object/format"
)

// cloneCalls blocks are cloned at once, for all of a gateway's requests. That keeps the holders' disks busy.
const cloneCalls = 48

// twin is a block of a new upload, and the stored block whose bytes it is to have.
type twin struct {
	block.Twin
	in     *format.Segment
	volume block.Volume
	stored bool
}

// clone stores the blocks of extents in a partition again, each extent as a new upload of this bucket.
func (b *objects) clone(
	ctx context.Context, partition uint16, extents []format.Extent, generation uint64,
) ([]format.Segment, error) {
	segments := make([]format.Segment, len(extents))
	var twins []*twin
	for i, e := range extents {
		key := block.NewUploadKey(b.g.Device)
		segments[i] = format.Segment{Upload: key.ID, Key: e.Key, Size: e.Size, Digests: e.Digests}
		for seq := range e.Blocks() {
			t := &twin{in: &segments[i], volume: e.Volume(e.First + seq)}
			t.Twin = block.Twin{Key: &key, Generation: generation, Total: e.Size}
			t.ID = block.ID{Partition: b.ID.Partition(), Upload: key.ID, Seq: seq}
			t.Source.ID = block.ID{Partition: partition, Upload: e.Upload, Seq: e.First + seq}
			t.Source.Volume = t.volume
			twins = append(twins, t)
		}
	}
	b.cloneInPlace(ctx, twins)
	if err := b.carry(ctx, twins); err != nil {
		return nil, err
	}
	volumes := map[*format.Segment][]block.Volume{}
	for _, t := range twins {
		volumes[t.in] = append(volumes[t.in], t.volume)
	}
	for s, ofBlocks := range volumes {
		s.Volumes = format.RunsOf(ofBlocks)
	}
	return segments, nil
}

// cloneInPlace has the holders store as many of the twins as they can.
func (b *objects) cloneInPlace(ctx context.Context, twins []*twin) {
	var calls errgroup.Group
	for _, t := range twins {
		if b.g.clones.Acquire(ctx, 1) != nil {
			break
		}
		calls.Go(func() error {
			defer b.g.clones.Release(1)
			err := b.g.Blocks.Clone(ctx, t.Twin)
			t.stored = err == nil
			b.g.Caller.Place.Moved()
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		b.g.Log.Debug("some blocks of a copy have to pass through this device", "error", err)
	}
}

// carry fetches the twins that are not yet stored, and stores them as any other blocks. Their holders may be asleep, or
// have no room.
func (b *objects) carry(ctx context.Context, twins []*twin) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ahead := newWindow(ctx, b.g.spare, b.g.up, writeAhead, writeCost, func(struct{}) error { return nil })
	defer ahead.close()
	affinity := block.NewAffinity()
	u := &writing{}
	for _, t := range twins {
		if t.stored {
			continue
		}
		if u.uploadKey.ID != t.Key.ID {
			u = &writing{in: b, write: write{affinity: affinity}, segment: *t.in, uploadKey: *t.Key}
			u.open(ctx)
		}
		if err := ahead.reserve(); err != nil {
			return err
		}
		upload := u.blocks
		ahead.start(func(ctx context.Context) (struct{}, error) {
			return struct{}{}, bucket.Explain(t.carry(ctx, b.g, upload))
		})
	}
	return ahead.finish()
}

func (t *twin) carry(ctx context.Context, g *Gateway, upload block.Upload) error {
	// The twin's key, size and place in its segment are those that authenticate the source's bytes.
	read := pieceOf(*t.in, t.ID.Partition, int64(t.ID.Seq)*format.PlainBlock, format.PlainBlock).read
	read.Block, read.Volume = t.Source.ID, t.Source.Volume
	read.Patient, read.Place = true, g.Caller.Place
	sealed, err := g.Blocks.Read(ctx, read)
	if err != nil {
		return err
	}
	if len(sealed) != read.BlockSize || read.Verify(0, sealed) != nil { // as in piece.fetch
		return block.ErrMissing
	}
	t.volume, err = upload.Put(ctx, t.ID.Seq, t.Generation, sealed)
	return err
}
