package object

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
)

// cloneCalls blocks are cloned at once, for all of a gateway's requests. That keeps the holders' disks busy.
const cloneCalls = 48

// cloneTries is how often a copy begins again with clones, before all that is left of it is carried.
const cloneTries = 3

// maxRedone is the most blocks that an upload gives up in order to be rid of strays. They count against the quota for a
// while, so more could have the copy refused.
const maxRedone = 16

// twin is a block of a new upload, and the stored block whose bytes it is to have.
type twin struct {
	block.Twin
	in     *format.Segment
	volume block.Volume
	stored bool
	failed bool // to be cloned, so that it must be carried
	half   bool // one holder may have cloned it all the same
}

// clone stores the blocks of extents in a partition again, each extent as a new upload of this bucket.
func (b *objects) clone(
	ctx context.Context, partition uint16, extents []format.Extent, generation uint64,
) ([]format.Segment, error) {
	segments := make([]format.Segment, len(extents))
	var twins []*twin
	var striped []int
	for i, e := range extents {
		if e.Striped {
			striped = append(striped, i)
			continue
		}
		key := block.NewUploadKey(b.g.Device)
		segments[i] = format.Segment{Upload: key.ID, Key: e.Key, Size: e.Size, Digests: e.Digests}
		begun := map[block.Volume]bool{}
		for seq := range e.Blocks() {
			t := &twin{in: &segments[i], volume: e.Volume(e.First + seq)}
			t.Twin = block.Twin{Key: &key, Generation: generation, Total: e.Size, Begins: !begun[t.volume]}
			begun[t.volume] = true
			t.ID = block.ID{Partition: b.ID.Partition(), Upload: key.ID, Seq: seq}
			t.Source.ID = block.ID{Partition: partition, Upload: e.Upload, Seq: e.First + seq}
			t.Source.Volume = t.volume
			twins = append(twins, t)
		}
	}
	cloning, live := errgroup.WithContext(ctx)
	cloning.SetLimit(cloneCalls / stripeClones)
	for _, i := range striped {
		cloning.Go(func() (err error) {
			segments[i], err = b.cloneStripes(live, partition, extents[i], generation)
			return err
		})
	}
	if err := cloning.Wait(); err != nil {
		return nil, err
	}
	for try, done := 0, false; !done; try++ {
		var err error
		done, err = b.storeTwins(ctx, twins, try < cloneTries)
		if err != nil {
			return nil, err
		}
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

// storeTwins stores those that are not yet stored, and reports false if some must be stored once more. Those that begin
// go first, so that a full quota turns a copy away as early as it does a PUT.
func (b *objects) storeTwins(ctx context.Context, twins []*twin, mayClone bool) (done bool, _ error) {
	first := slices.DeleteFunc(slices.Clone(twins), func(t *twin) bool { return !t.Begins })
	for _, some := range [][]*twin{first, twins} {
		if mayClone {
			if strayed := worthRedoing(twins, b.cloneInPlace(ctx, some)); len(strayed) > 0 {
				b.renameUploads(twins, strayed)
				return false, nil
			}
		}
		if err := b.carry(ctx, some); err != nil {
			return false, err
		}
	}
	return true, nil
}

// worthRedoing leaves out the segments that have come too far to begin again.
func worthRedoing(twins []*twin, segments map[*format.Segment]bool) map[*format.Segment]bool {
	tried := map[*format.Segment]int{}
	for _, t := range twins {
		if t.stored || t.failed {
			tried[t.in]++
		}
	}
	maps.DeleteFunc(segments, func(s *format.Segment, _ bool) bool { return tried[s] > maxRedone })
	return segments
}

// renameUploads has some segments begin again as new uploads. Blocks are collected by the upload, so a stray one would
// stay, and be repaired, for as long as a record named its upload.
func (b *objects) renameUploads(twins []*twin, segments map[*format.Segment]bool) {
	keys := map[*format.Segment]*block.UploadKey{}
	for s := range segments {
		keys[s] = new(block.NewUploadKey(b.g.Device))
		s.Upload = keys[s].ID
	}
	for _, t := range twins {
		if key := keys[t.in]; key != nil {
			t.Key, t.ID.Upload, t.volume, t.stored, t.half = key, key.ID, t.Source.Volume, false, false
		}
	}
}

// cloneInPlace has the holders store as many of the twins as they can. It returns the segments of which a twin may
// have been left on too few.
func (b *objects) cloneInPlace(ctx context.Context, twins []*twin) (strayed map[*format.Segment]bool) {
	var calls sync.WaitGroup
	failures := make([]error, len(twins))
	for i, t := range twins {
		if t.stored || t.failed {
			continue
		}
		if b.g.clones.Acquire(ctx, 1) != nil {
			break
		}
		calls.Go(func() {
			defer b.g.clones.Release(1)
			failures[i] = b.g.Blocks.Clone(ctx, t.Twin)
			t.stored, t.failed = failures[i] == nil, failures[i] != nil
			b.g.Caller.Place.Moved()
		})
	}
	calls.Wait()
	strayed = map[*format.Segment]bool{}
	for i, t := range twins {
		if errors.Is(failures[i], block.ErrHalfCloned) {
			t.half, strayed[t.in] = true, true
		}
	}
	return strayed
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
		if err := ahead.reserve(1); err != nil {
			return err
		}
		upload := u.blocks
		ahead.start(1, func(ctx context.Context) (struct{}, error) {
			return struct{}{}, bucket.Explain(t.carry(ctx, b.g, upload))
		})
	}
	return ahead.finish()
}

func (t *twin) carry(ctx context.Context, g *Gateway, upload block.Upload) error {
	// The twin's key, size and place in its segment are those that authenticate the source's bytes.
	read := pieceOf(*t.in, t.ID.Partition, int64(t.ID.Seq)*format.PlainBlock, format.PlainBlock, 0).read
	read.Block, read.Volume = t.Source.ID, t.Source.Volume
	read.Patient, read.Place = true, g.Caller.Place
	sealed, err := g.Blocks.Read(ctx, read)
	if err != nil {
		return err
	}
	if len(sealed) != read.BlockSize || read.Verify(0, sealed) != nil { // as in piece.fetch
		return block.ErrMissing
	}
	if t.half && upload.PutIn(ctx, t.volume, t.ID.Seq, t.Generation, sealed) == nil { // so that clone is no stray
		t.stored = true
		return nil
	}
	t.volume, err = upload.Put(ctx, t.ID.Seq, t.Generation, sealed)
	t.stored = err == nil
	return err
}
