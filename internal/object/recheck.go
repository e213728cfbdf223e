package object

import (
	"context"
	"sync/atomic"

	"keyroute.example/keyroute/internal/flow"
)

// recheck looks at a bucket's entry in the catalog once after each rescue. The catalog may not serve for a day after its
// rescue is noted, so no request fails for that, and only the first waits a while.
type recheck struct {
	claimed atomic.Uint64 // the rescue whose look has succeeded, or is under way
	tried   atomic.Uint64
}

// after runs look, unless that is under way or has succeeded since the rescue.
func (r *recheck) after(ctx context.Context, rescue uint64, look func(context.Context) error) {
	before := r.claimed.Load()
	if rescue == before || !r.claimed.CompareAndSwap(before, rescue) {
		return
	}
	try := func(ctx context.Context) {
		if look(ctx) != nil {
			r.claimed.Store(before)
		}
	}
	if r.tried.Swap(rescue) == rescue {
		go try(flow.Detached(ctx))
	} else {
		linger(ctx, try)
	}
}
