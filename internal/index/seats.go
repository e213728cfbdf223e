package index

import (
	"context"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
)

// EpochOf is the epoch in which a quorum serves a bucket now.
func (c *Client) EpochOf(ctx context.Context, bucket Bucket) (seat.Config, error) {
	result, err := quorum.Round[wire.GetRequest, wire.GetReply]{
		Method: wire.Get, Partition: bucket.Partition(), Body: wire.GetRequest{Bucket: bucket, Name: PolicyName},
	}.Run(ctx, c.directory)
	return result.Config, err
}
