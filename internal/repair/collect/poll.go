package collect

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// Calls is how many partitions are asked at once when a copy waits for the answer.
	Calls = 8
	// Patience is how long a copy waits for one partition.
	Patience = 3 * time.Second
)

// poll asks a partition about the uploads of blocks, each at the latest generation among them, and
// returns those that are unopposed with that generation.
func (c *Collector) poll(
	ctx context.Context, partition uint16, blocks []store.Info, header HeaderSource,
) (map[block.UploadID]uint64, index.Turnout, error) {
	latest, examples := map[block.UploadID]uint64{}, map[block.UploadID]block.Ref{}
	for _, info := range blocks {
		latest[info.ID.Upload] = max(latest[info.ID.Upload], info.Generation)
		examples[info.ID.Upload] = info.Ref
	}
	if partition >= index.Partitions {
		return latest, nil, nil // no record can name them
	}
	uploads := make([]index.Upload, 0, len(latest))
	for id, generation := range latest {
		upload := index.Upload{ID: id, Generation: generation}
		if c.WriterMatters(partition, generation) {
			upload.Member = c.writerOf(examples[id], header)
		}
		uploads = append(uploads, upload)
	}
	poll, err := c.cfg.Index.Poll(ctx, partition, uploads)
	if err != nil {
		return nil, nil, err
	}
	unopposed := make(map[block.UploadID]uint64, len(poll.Unopposed))
	for _, id := range poll.Unopposed {
		if generation, asked := latest[id]; asked {
			unopposed[id] = generation
		}
	}
	return unopposed, poll.Turnout, nil
}

// Upload names an upload in full. A writer chooses its IDs, so one could reuse another partition's.
type Upload struct {
	partition uint16
	id        block.UploadID
}

// UploadOf names a block's upload.
func UploadOf(id block.ID) Upload { return Upload{id.Partition, id.Upload} }

// Set is uploads that are garbage up to a generation.
type Set map[Upload]uint64

// Has reports whether a block of that generation is garbage.
func (g Set) Has(id block.ID, generation uint64) bool {
	limit, ok := g[UploadOf(id)]
	return ok && generation <= limit
}

// GarbageAmong is poll for blocks of any partitions, leaving out those that are slow to answer. What is unopposed is
// likely garbage. It is certain if every host has answered.
func (c *Collector) GarbageAmong(
	ctx context.Context, blocks []store.Info, header HeaderSource,
) (likely, certain Set) {
	byPartition := map[uint16][]store.Info{}
	for _, info := range blocks {
		byPartition[info.ID.Partition] = append(byPartition[info.ID.Partition], info)
	}
	var mu sync.Mutex
	likely, certain = Set{}, Set{}
	var polls errgroup.Group
	polls.SetLimit(Calls)
	for partition, blocks := range byPartition {
		polls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, Patience)
			defer cancel()
			garbage, turnout, _ := c.poll(ctx, partition, blocks, header)
			mu.Lock()
			defer mu.Unlock()
			for id, generation := range garbage {
				likely[Upload{partition, id}] = generation
				if turnout.IsComplete() {
					certain[Upload{partition, id}] = generation
				}
			}
			return nil
		})
	}
	_ = polls.Wait() // a partition that fails has named no garbage
	return likely, certain
}

// HeaderSource returns a block's header, which has been checked against its signature.
type HeaderSource func(block.Ref) (block.Header, error)

// WriterMatters reports whether a block's header is needed. Where the index has successors, whether a block is garbage also
// depends on who wrote it: its member may be restoring, or may have let go.
// It is false for all blocks of a cooperative that has never had a successor, which so reads no headers.
func (c *Collector) WriterMatters(partition uint16, generation uint64) bool {
	return len(successor.Chain(c.cfg.Roster.Current(), partition)) > 1 || !roster.Successor{}.Counts(generation)
}

// writerOf returns the zero key if the header cannot be had. The index then makes no exception for the block.
func (c *Collector) writerOf(ref block.Ref, header HeaderSource) identity.Key {
	h, err := header(ref)
	if err != nil {
		return identity.Key{}
	}
	member, _ := c.cfg.Roster.Current().Owner(h.Writer)
	return member
}
