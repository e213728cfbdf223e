package object

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/object/format"
)

const (
	// Spare copies are made for runs of probeEvery blocks, so one block speaks for its run.
	probeEvery = 8
	// maxProbes bounds the work before a long download's first byte.
	maxProbes = 32
	// A required host that is awake lacks the blocks that it slept through, until it hears from one that has them. That is
	// rarer, and most volumes have a sleeper, so those get few probes, and only where they cost little beside the download.
	thinProbes, thinFrom = 8, (probeEvery - 1) * format.PlainBlock
)

// reachable fails if a range has blocks that nobody awake can serve. A client can do something useful with
// a refusal, and nothing with half an object. It costs no call while every required host is awake.
func (f *found) reachable(ctx context.Context, offset, length int64) error {
	blocks := f.in.g.Blocks
	asleep, thin := f.doubtful(offset, length)
	if length < thinFrom {
		thin = nil
	}
	probes, ctx := errgroup.WithContext(ctx)
	for _, read := range slices.Concat(spaced(asleep, maxProbes), spaced(thin, thinProbes)) {
		probes.Go(func() error {
			if _, err := blocks.Read(ctx, read); errors.Is(err, block.ErrAsleep) || errors.Is(err, block.ErrMissing) {
				return bucket.Explain(err)
			}
			return nil
		})
	}
	return probes.Wait()
}

// spaced picks up to so many of the reads, evenly from the last one back.
func spaced(reads []func() block.Read, most int) (picked []block.Read) {
	most = min(most, len(reads))
	for i := range most {
		picked = append(picked, reads[len(reads)-1-i*len(reads)/most]())
	}
	return picked
}

// doubtful lists reads of one chunk from each run of a range's blocks whose required hosts all sleep, and from each of which only some do.
func (f *found) doubtful(offset, length int64) (asleep, thin []func() block.Read) {
	lists := map[block.Volume]*[]func() block.Read{}
	for _, s := range f.Detail.Segments {
		from, to := max(offset, 0), min(offset+length, s.Size)
		offset -= s.Size
		for seq := from / format.PlainBlock; from < to && seq*format.PlainBlock < to; seq++ {
			volume, last := s.Volume(uint32(seq)), (seq+1)*format.PlainBlock >= to
			list, known := lists[volume]
			if !known {
				if some, all := f.in.g.Blocks.Asleep(volume); all {
					list = &asleep
				} else if some {
					list = &thin
				}
				lists[volume] = list
			}
			if list != nil && (last || seq%probeEvery == probeEvery-1 || s.Volume(uint32(seq+1)) != volume) {
				*list = append(*list, func() block.Read {
					return pieceOf(s, f.in.ID.Partition(), max(from, seq*format.PlainBlock), 1).read
				})
			}
		}
	}
	return asleep, thin
}
