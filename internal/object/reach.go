package object

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/object/format"
)

const (
	// Spare copies are made for runs of probeEvery blocks, so one block speaks for its run.
	probeEvery = 8
	// maxProbes bounds the work before a long download's first byte.
	maxProbes = 32
)

// reachable fails if a range has blocks that nobody awake can serve. A client can do something useful with
// a refusal, and nothing with half an object. It costs no call while each volume has a required host awake.
func (f *found) reachable(ctx context.Context, offset, length int64) error {
	blocks, doubtful := f.bucket.g.Blocks, f.doubtful(offset, length)
	probes, ctx := errgroup.WithContext(ctx)
	for i := range min(len(doubtful), maxProbes) {
		read := doubtful[len(doubtful)-1-i*len(doubtful)/min(len(doubtful), maxProbes)]()
		probes.Go(func() error {
			if _, err := blocks.Read(ctx, read); errors.Is(err, block.ErrAsleep) || errors.Is(err, block.ErrMissing) {
				return explain(err)
			}
			return nil
		})
	}
	return probes.Wait()
}

// doubtful lists reads of one chunk from each run of a range's blocks whose required hosts all sleep.
func (f *found) doubtful(offset, length int64) (reads []func() block.Read) {
	asleep := map[block.Volume]bool{}
	for _, s := range f.Detail.Segments {
		from, to := max(offset, 0), min(offset+length, s.Size)
		offset -= s.Size
		for seq := from / format.PlainBlock; from < to && seq*format.PlainBlock < to; seq++ {
			volume, last := s.Volume(uint32(seq)), (seq+1)*format.PlainBlock >= to
			if _, known := asleep[volume]; !known {
				asleep[volume] = f.bucket.g.Blocks.Asleep(volume)
			}
			if asleep[volume] && (last || seq%probeEvery == probeEvery-1 || s.Volume(uint32(seq+1)) != volume) {
				reads = append(reads, func() block.Read {
					return pieceOf(s, f.bucket.id.Partition(), max(from, seq*format.PlainBlock), 1).read
				})
			}
		}
	}
	return reads
}
