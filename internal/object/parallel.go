package object

import (
	"context"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/flow"
)

// calls runs one request's many index calls, parallelCalls at a time. Each that succeeds is progress, and the first
// to fail ends them all.
type calls struct {
	*errgroup.Group
	request *flow.Request
}

func newCalls(ctx context.Context) (calls, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCalls)
	return calls{group, flow.Of(ctx)}, ctx
}

func (c calls) Go(call func() error) {
	c.Group.Go(func() error {
		err := call()
		if err == nil {
			c.request.Moved()
		}
		return err
	})
}
