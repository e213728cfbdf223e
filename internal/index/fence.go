package index

import (
	"context"
	"errors"
	"fmt"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/wire"
)

var errUnfenced = fmt.Errorf("%w: a change of the bucket's settings has not finished", ErrNoQuorum)

// Fence implements Index.
func (c *Client) Fence(ctx context.Context, bucket Bucket, epoch uint64) error {
	_, err := quorum.Round[wire.CutRequest, struct{}]{
		Method: wire.Cut, Partition: bucket.Partition(), Write: true,
		Body: wire.CutRequest{Bucket: bucket, Epoch: epoch, Fences: true},
	}.Run(ctx, c.directory)
	if errors.Is(err, ErrDenied) { // a reader has asked for another epoch than the policy's
		return errUnfenced
	}
	return err
}
