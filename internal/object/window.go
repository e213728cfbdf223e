package object

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// window runs the block transfers of one request side by side and delivers their results in order.
// One transfer may always run, so no request waits on another; each further one needs a block of the
// gateway's spare memory, or its surplus.
type window[T any] struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	spare    *semaphore.Weighted
	cost     int64 // in blocks of memory, of each block of a transfer
	borrowed int
	surplus  *surplus
	extra    int // taken from it
	limit    int
	deliver  func(T) error
	pending  []transfer[T]
	blocks   int // of those
}

// transfer is one block, or a band of a stripe that counts for several.
type transfer[T any] struct {
	result chan T
	blocks int
}

func newWindow[T any](ctx context.Context, spare *semaphore.Weighted, s *surplus, limit int, cost int64,
	deliver func(T) error) *window[T] {
	ctx, cancel := context.WithCancelCause(ctx)
	s.join()
	return &window[T]{ctx: ctx, cancel: cancel, spare: spare, surplus: s, limit: limit, cost: cost, deliver: deliver}
}

// reserve delivers results until there is room for one more transfer, of so many blocks.
func (w *window[T]) reserve(blocks int) error {
	for w.blocks > 0 && w.blocks+blocks > 1+w.borrowed+w.extra {
		switch room := !w.surplus.crowded(w.limit); {
		case room && w.borrowed+1 < w.limit && w.spare.TryAcquire(w.cost):
			w.borrowed++
		case room && w.surplus.take():
			w.extra++
		default:
			err := w.deliverOldest()
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// start begins a transfer. The first to fail ends them all.
func (w *window[T]) start(blocks int, run func(context.Context) (T, error)) {
	result := make(chan T, 1)
	w.pending, w.blocks = append(w.pending, transfer[T]{result, blocks}), w.blocks+blocks
	w.surplus.count(blocks)
	go func() {
		if value, err := run(w.ctx); err != nil {
			w.cancel(err)
		} else {
			result <- value
		}
	}()
}

// finish delivers all remaining results.
func (w *window[T]) finish() error {
	for len(w.pending) > 0 {
		if err := w.deliverOldest(); err != nil {
			return err
		}
		for w.borrowed > 0 && w.borrowed >= w.blocks { // the next request can use it
			w.borrowed--
			w.spare.Release(w.cost)
		}
	}
	return nil
}

func (w *window[T]) deliverOldest() error {
	select {
	case value := <-w.pending[0].result:
		blocks := w.pending[0].blocks
		w.pending, w.blocks = w.pending[1:], w.blocks-blocks
		w.surplus.count(-blocks)
		if len(w.pending) > 0 { // small objects say little of the line
			w.surplus.moved(blocks)
		}
		extra := min(w.extra, blocks) // so the window narrows again when the line slows
		w.extra -= extra
		w.surplus.giveBack(extra)
		return w.deliver(value)
	case <-w.ctx.Done():
		return context.Cause(w.ctx)
	}
}

func (w *window[T]) close() {
	w.cancel(nil)
	w.surplus.count(-w.blocks)
	w.surplus.leave()
	w.surplus.giveBack(w.extra)
	w.spare.Release(int64(w.borrowed) * w.cost)
}
