package index

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/wire"
)

// Named returns those of the uploads that a current record names on any seat of a majority. It serves quotas. It is
// no ground for deleting the rest, which a slow reader or a pending write may still need: see Garbage.
func (c *Client) Named(ctx context.Context, partition uint16, uploads [][16]byte) (map[[16]byte]bool, error) {
	return c.naming(ctx, quorum.Round[[][16]byte, [][16]byte]{Method: wire.Named, Partition: partition}, uploads)
}

// Kept is Named for the records that have been replaced or deleted, and that the seats keep so that this can be undone.
func (c *Client) Kept(ctx context.Context, partition uint16, uploads [][16]byte) (map[[16]byte]bool, error) {
	return c.naming(ctx, quorum.Round[[][16]byte, [][16]byte]{Method: wire.Kept, Partition: partition}, uploads)
}

func (c *Client) naming(
	ctx context.Context, round quorum.Round[[][16]byte, [][16]byte], uploads [][16]byte,
) (map[[16]byte]bool, error) {
	return c.across(ctx, round.Partition, func(ctx context.Context, index *Client) (map[[16]byte]bool, error) {
		return index.namingHere(ctx, round, uploads)
	})
}

func (c *Client) namingHere(
	ctx context.Context, round quorum.Round[[][16]byte, [][16]byte], uploads [][16]byte,
) (map[[16]byte]bool, error) {
	named := map[[16]byte]bool{}
	for batch := range slices.Chunk(uploads, wire.MaxUploads) {
		round.Body = batch
		result, err := round.Run(ctx, c.directory)
		if err != nil {
			return nil, err
		}
		for _, a := range result.Answers {
			for _, id := range a.Body {
				named[id] = true
			}
		}
	}
	return named, nil
}
