package index

import (
	"context"
	"errors"
	"fmt"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
)

// Surface implements Index.
func (c *Client) Surface(ctx context.Context, bucket Bucket, name Name) (Version, error) {
	r := &reading{key: record.Key{Bucket: bucket.ID(), Name: name}}
	result, err := quorum.Round[wire.GetRequest, wire.GetReply]{
		Method: wire.Get, Partition: bucket.Partition(), Everyone: true, Unanimous: true, Early: r.take,
		Body: wire.GetRequest{Bucket: bucket, Name: name},
	}.Run(ctx, c.directory)
	if err != nil {
		return Version{}, err
	}
	// A write-back is refused if its holder has a newer record by then, which a read that follows will find.
	if _, err := c.confirm(ctx, bucket, r, &result); errors.Is(err, errNotSent) {
		return Version{}, fmt.Errorf("%w: %s", ErrNoQuorum, err.Error())
	} else if err != nil && !errors.Is(err, ErrDenied) {
		return Version{}, err
	}
	version, _ := newest(result.Answers)
	return version, nil
}
