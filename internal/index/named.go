package index

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/wire"
)

// Named returns those of the uploads that a record names on any seat of a majority. It serves quotas. It is
// no ground for deleting the rest, which a slow reader or a pending write may still need: see Garbage.
func (c *Client) Named(ctx context.Context, partition uint16, uploads [][16]byte) (map[[16]byte]bool, error) {
	named := map[[16]byte]bool{}
	for batch := range slices.Chunk(uploads, wire.MaxUploads) {
		result, err := quorum.Round[[][16]byte, [][16]byte]{Method: wire.Named, Partition: partition, Body: batch}.Run(ctx, c.directory)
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
