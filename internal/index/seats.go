package index

import (
	"context"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// EpochOf is the epoch in which a quorum serves a bucket now.
func (c *Client) EpochOf(ctx context.Context, bucket Bucket) (seat.Config, error) {
	result, err := quorum.Round[wire.GetRequest, wire.GetReply]{
		Method: wire.Get, Partition: bucket.Partition(), Body: wire.GetRequest{Bucket: bucket, Name: PolicyName},
	}.Run(ctx, c.directory)
	return result.Config, err
}

// ShutOut returns once no quorum of a partition will serve a revoked device of this member, now or in a later epoch. It needs
// level 4.
func (c *Client) ShutOut(ctx context.Context, partition uint16, device identity.Key) error {
	_, err := quorum.Round[identity.Key, struct{}]{Method: wire.ShutOut, Partition: partition, Body: device, Write: true}.Run(ctx, c.directory)
	return err
}
