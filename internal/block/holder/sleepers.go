package holder

// A sleeper cannot learn that a member has deleted what it holds, and would keep that part of the quota until the
// morning. So each host names a few of the member's uploads with its count, and the others ask the index about those.

import (
	"context"
	"math/rand/v2"
	"sync"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// drawing draws examples from a series of uploads, each with a chance that follows its size.
type drawing struct {
	examples block.Examples
	bytes    int64 // of the uploads so far
}

func (d *drawing) add(upload block.Example, bytes int64) {
	d.bytes += bytes
	for i := range d.examples {
		if bytes > 0 && rand.Int64N(d.bytes) < bytes { // no member can see or steer it
			d.examples[i] = upload
		}
	}
}

// deletedOnSilent estimates how many of the live bytes that silent hosts last reported have been deleted since.
func (s *Server) deletedOnSilent(ctx context.Context, view roster.View, member identity.Key,
	answers map[identity.Key]block.Usage) (deleted float64) {
	var silent []block.Holding
	for host, holding := range s.onOthers(view, member) {
		_, answered := answers[host]
		if !answered && holding.Examples != (block.Examples{}) {
			silent = append(silent, holding)
		}
	}
	ended := s.ended(ctx, silent)
	for _, holding := range silent {
		each := s.limits(view).For(member).Believed(holding).Live / float64(len(holding.Examples))
		for _, example := range holding.Examples {
			if ended[example] {
				deleted += each
			}
		}
	}
	return deleted
}

// ended finds the examples that no live record names. Those of a partition that does not answer count as live.
func (s *Server) ended(ctx context.Context, holdings []block.Holding) map[block.Example]bool {
	if s.cfg.Index == nil {
		return nil
	}
	uploads := map[uint16][][16]byte{}
	for _, holding := range holdings {
		for _, example := range holding.Examples {
			uploads[example.Partition] = append(uploads[example.Partition], example.Upload)
		}
	}
	ended := map[block.Example]bool{}
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(countCalls)
	for partition, ids := range uploads {
		asking.Go(func() error {
			named, err := s.cfg.Index.Named(ctx, partition%record.Partitions, ids) // the number is another host's word
			mu.Lock()
			defer mu.Unlock()
			for _, id := range ids {
				ended[block.Example{Partition: partition, Upload: id}] = err == nil && !named[id]
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return ended
}
