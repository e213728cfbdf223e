package index

import (
	"context"
	"errors"
	"fmt"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/wire"
)

// ErrFenceRefused comes from seats of release 0.5, which end only so many epochs a day for one device.
var ErrFenceRefused = errors.New("until the bucket's laptops are upgraded, they allow this device only so many " +
	"changes of versioning a day: try again in an hour")

var errUnfenced = fmt.Errorf("%w: a change of the bucket's settings has not finished", ErrNoQuorum)

// Fence implements Index.
func (c *Client) Fence(ctx context.Context, bucket Bucket, epoch uint64) error {
	_, err := quorum.Round[wire.CutRequest, struct{}]{
		Method: wire.Cut, Partition: bucket.Partition(), Write: true,
		Body: wire.CutRequest{Bucket: bucket, Epoch: epoch, Fences: true},
	}.Run(ctx, c.directory)
	if errors.Is(err, ErrDenied) { // seats of release 0.5 end an epoch only for the owner
		return errUnfenced
	}
	if errors.Is(err, quorum.ErrRejected) {
		return ErrFenceRefused
	}
	return err
}
