package bucket

import (
	"context"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/admit"
)

// calls runs one request's many index calls, ParallelCalls at a time if the gateway has room. Each that succeeds is
// progress, and the first to fail ends them all.
type calls struct {
	*errgroup.Group
	ctx   context.Context
	place *admit.Request
}

func (set *Set) newCalls(ctx context.Context) (calls, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(ParallelCalls)
	return calls{group, ctx, set.Caller.Place}, ctx
}

func (c calls) Go(call func() error) {
	done, err := c.place.Fork(c.ctx)
	c.Group.Go(func() error {
		if err != nil {
			return Explain(err)
		}
		defer done()
		if err = call(); err == nil {
			c.place.Moved()
		}
		return err
	})
}
