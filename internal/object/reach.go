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
	"keyroute.example/keyroute/internal/seal"
)

const (
	// maxProbes bounds the reads before a long download's first byte.
	maxProbes = 32
	// A stripe's takes 16 chunks, and speaks for the others of its group.
	maxStripeProbes = 3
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
	var stripes errgroup.Group
	for _, read := range spaced(f.darkStripes(offset, length), maxStripeProbes) {
		stripes.Go(func() error { return f.probe(ctx, read) })
	}
	return func() error {
		probes, ctx := errgroup.WithContext(ctx)
		probes.Go(stripes.Wait)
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
	for read := range o.stored.wholeReads() {
		for _, at := range locationsOf(read) {
			if _, allAsleep := blocks.Asleep(at.Volume); !allAsleep {
				reads[block.Ref{ID: at.Block, Volume: at.Volume}] = read
			}
		}
	}
	return slices.ContainsFunc(blocks.Unseen(ctx, slices.Collect(maps.Keys(reads))), func(ref block.Ref) bool {
		return errors.Is(o.stored.probe(ctx, reads[ref]), block.ErrMissing)
	})
}

// spaced picks up to so many of the blocks, evenly from the last one back.
func spaced[T any](refs []T, most int) (picked []T) {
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
			if s.Striped {
				continue
			}
			volume := s.Volume(uint32(seq))
			if _, known := thin[volume]; !known {
				thin[volume], _ = f.in.g.Blocks.Asleep(volume)
			}
			if thin[volume] {
				ref := block.Ref{ID: block.ID{Partition: partition, Upload: s.Upload, Seq: uint32(seq)}, Volume: volume}
				refs = append(refs, ref)
				probeOf[ref] = func() block.Read { return pieceOf(s, partition, max(from, seq*format.PlainBlock), 1, 0).read }
			}
		}
	}
	return refs, probeOf
}

// darkStripes has a read of one chunk for each stripe of a range that has a slice whose holders all sleep. The first is
// left out, as the range's own first read speaks for it.
func (f *found) darkStripes(offset, length int64) (reads []block.Read) {
	darkSlice := map[block.Volume]int{} // the first of each group, or -1
	first := true
	for _, s := range f.Detail.Segments {
		from, to := max(offset, 0), min(offset+length, s.Size)
		offset -= s.Size
		for at := from / format.Stretch * format.Stretch; from < to && at < to; at, first = at+format.Stretch, false {
			if first || !s.Striped {
				continue
			}
			group := s.Volume(0)
			if _, known := darkSlice[group]; !known {
				darkSlice[group] = f.firstDark(group)
			}
			if chunk := at + int64(darkSlice[group])*seal.PlainChunk; darkSlice[group] >= 0 && chunk < to {
				reads = append(reads, pieceOf(s, f.in.ID.Partition(), chunk, 1, format.Stretch).read)
			}
		}
	}
	return reads
}

func (f *found) firstDark(group block.Volume) int {
	for i := range block.Slices {
		if _, dark := f.in.g.Blocks.Asleep(group + block.Volume(i)); dark {
			return i
		}
	}
	return -1
}
