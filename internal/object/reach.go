package object

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
)

const (
	// maxProbes bounds the reads before a long download's first byte.
	maxProbes = 32
	// A range of up to shortRange is fetched all at once, so its probes only wait for that, and cost no call.
	shortRange = 2 * format.PlainBlock
)

// reachable returns a function that fails if a range has blocks that nobody awake can serve. A client can do something
// useful with a refusal, and nothing with half an object. It costs no call while every required host is awake.
//
// A holder that is awake may have slept through part of the upload. So the holders say which blocks they have, while
// the first one is fetched. One chunk is then read of each other block, which may still have a spare copy.
func (f *found) reachable(ctx context.Context, offset, length int64) func() error {
	refs, probeOf := f.doubtful(offset, length)
	unseen := make(chan []block.Ref, 1)
	if length <= shortRange || len(refs) == 0 {
		unseen <- refs
	} else {
		go func() { unseen <- f.in.g.Blocks.Unseen(ctx, refs) }()
	}
	return func() error {
		probes, ctx := errgroup.WithContext(ctx)
		for _, ref := range spaced(<-unseen, maxProbes) {
			probes.Go(func() error { return f.probe(ctx, probeOf[ref]()) })
		}
		return probes.Wait()
	}
}

func (f *found) probe(ctx context.Context, read block.Read) error {
	read.Place = f.in.g.Caller.Place
	_, err := f.in.g.Blocks.Read(ctx, read)
	if errors.Is(err, block.ErrAsleep) || errors.Is(err, block.ErrMissing) {
		return bucket.Explain(err)
	}
	return nil
}

// IsLost reports whether an object that Stat returned has a block that its holders lack, although all of them answer,
// and of which no other copy is found. It reads only the blocks that no holder lists.
func (o Object) IsLost(ctx context.Context) bool {
	blocks, reads := o.stored.in.g.Blocks, map[block.Ref]block.Read{}
	for p := range o.stored.pieces(0, o.Size) {
		if _, allAsleep := blocks.Asleep(p.read.Volume); !allAsleep {
			reads[block.Ref{ID: p.read.Block, Volume: p.read.Volume}] = p.read
		}
	}
	return slices.ContainsFunc(blocks.Unseen(ctx, slices.Collect(maps.Keys(reads))), func(ref block.Ref) bool {
		return errors.Is(o.stored.probe(ctx, reads[ref]), block.ErrMissing)
	})
}

// spaced picks up to so many of the blocks, evenly from the last one back.
func spaced(refs []block.Ref, most int) (picked []block.Ref) {
	most = min(most, len(refs))
	for i := range most {
		picked = append(picked, refs[len(refs)-1-i*len(refs)/most])
	}
	return picked
}

// doubtful lists a range's blocks after its first that have some required host away, and a read of one chunk of each.
func (f *found) doubtful(offset, length int64) (refs []block.Ref, probeOf map[block.Ref]func() block.Read) {
	probeOf = map[block.Ref]func() block.Read{}
	partition := f.in.ID.Partition()
	thin := map[block.Volume]bool{}
	first := true
	for _, s := range f.Detail.Segments {
		from, to := max(offset, 0), min(offset+length, s.Size)
		offset -= s.Size
		for seq := from / format.PlainBlock; from < to && seq*format.PlainBlock < to; seq++ {
			if first {
				first = false
				continue
			}
			volume := s.Volume(uint32(seq))
			if _, known := thin[volume]; !known {
				thin[volume], _ = f.in.g.Blocks.Asleep(volume)
			}
			if thin[volume] {
				ref := block.Ref{ID: block.ID{Partition: partition, Upload: s.Upload, Seq: uint32(seq)}, Volume: volume}
				refs = append(refs, ref)
				probeOf[ref] = func() block.Read { return pieceOf(s, partition, max(from, seq*format.PlainBlock), 1).read }
			}
		}
	}
	return refs, probeOf
}
