package flow

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// writer joins with a check that gives err.
func (l *Line) writer(ctx context.Context, moved func(), err error) (context.Context, *Request) {
	ctx, r := l.Join(ctx, moved)
	Needs(ctx, func(context.Context) error { return err })
	return ctx, r
}

func TestAFailureRefusesOnlyThoseWhoseOwnCheckFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLine()
		ctx, first := l.writer(t.Context(), func() {}, nil)
		turn, _ := Take(ctx, firstLimit)
		for _, want := range []error{nil, io.EOF} {
			ctx, _ := l.writer(t.Context(), func() {}, want)
			go func() {
				turn, err := Take(ctx, largest)
				if turn.End(false); !errors.Is(err, want) {
					t.Errorf("got %v, want %v", err, want)
				}
			}()
		}
		synctest.Wait()
		first.Failed()
		synctest.Wait()
		turn.End(false)
		synctest.Wait()
	})
}

// Holders whose disks have stalled answer every question, and take every block's bytes.
func TestAfterARequestSentInVainOnlyAStoredBlockIsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLine()
		ctx, first := l.writer(t.Context(), func() {}, nil)
		turn, _ := Take(ctx, largest)
		turn.End(false)
		first.Failed()
		ctx, _ = l.Join(t.Context(), func() {})
		turn, _ = Take(ctx, largest)
		var news atomic.Int32
		queued, _ := l.Join(t.Context(), func() { news.Add(1) })
		go func() { _, _ = Take(queued, firstLimit) }()
		synctest.Wait()
		if turn.Moved(); news.Load() != 0 {
			t.Error("bytes were taken for progress")
		}
		if turn.End(true); news.Load() != 1 {
			t.Error("a stored block was no progress")
		}
	})
}
