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
	cost     int64 // in blocks of memory, of one transfer
	borrowed int
	surplus  *surplus
	extra    int // taken from it
	limit    int
	deliver  func(T) error
	pending  []chan T
}

func newWindow[T any](ctx context.Context, spare *semaphore.Weighted, s *surplus, limit int, cost int64,
	deliver func(T) error) *window[T] {
	ctx, cancel := context.WithCancelCause(ctx)
	s.count(1) // the block that it is delivering
	return &window[T]{ctx: ctx, cancel: cancel, spare: spare, surplus: s, limit: limit, cost: cost, deliver: deliver}
}

// reserve delivers results until there is room for one more transfer.
func (w *window[T]) reserve() error {
	for len(w.pending) > w.borrowed+w.extra {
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
func (w *window[T]) start(transfer func(context.Context) (T, error)) {
	result := make(chan T, 1)
	w.pending = append(w.pending, result)
	w.surplus.count(1)
	go func() {
		if value, err := transfer(w.ctx); err != nil {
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
		if w.borrowed > 0 && w.borrowed >= len(w.pending) { // the next request can use it
			w.borrowed--
			w.spare.Release(w.cost)
		}
	}
	return nil
}

func (w *window[T]) deliverOldest() error {
	select {
	case value := <-w.pending[0]:
		w.pending = w.pending[1:]
		w.surplus.count(-1)
		if len(w.pending) > 0 { // small objects say little of the line
			w.surplus.moved()
		}
		if w.extra > 0 { // so the window narrows again when the line slows
			w.extra--
			w.surplus.giveBack(1)
		}
		return w.deliver(value)
	case <-w.ctx.Done():
		return context.Cause(w.ctx)
	}
}

func (w *window[T]) close() {
	w.cancel(nil)
	w.surplus.count(-len(w.pending) - 1)
	w.surplus.giveBack(w.extra)
	w.spare.Release(int64(w.borrowed) * w.cost)
}
