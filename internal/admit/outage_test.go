package admit

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// writer joins with a check that gives err.
func (l *line) writer(ctx context.Context, moved func(), err error) (context.Context, *Request) {
	ctx, r := l.carry(ctx, moved)
	doubts := r.Doubts()
	go func() {
		select {
		case <-doubts:
			if err != nil {
				r.Refuse(err)
			}
		case <-ctx.Done():
		}
	}()
	return ctx, r
}

func TestAFailureRefusesOnlyThoseWhoseOwnCheckFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLine()
		ctx, first := l.writer(t.Context(), func() {}, nil)
		turn, _ := take(ctx, firstLimit)
		for _, want := range []error{nil, io.EOF} {
			ctx, _ := l.writer(t.Context(), func() {}, want)
			go func() {
				turn, err := take(ctx, largest)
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
		l := newLine()
		ctx, first := l.writer(t.Context(), func() {}, nil)
		turn, _ := take(ctx, largest)
		turn.End(false)
		first.Failed()
		ctx, _ = l.carry(t.Context(), func() {})
		turn, _ = take(ctx, largest)
		var news atomic.Int32
		queued, _ := l.carry(t.Context(), func() { news.Add(1) })
		go func() { _, _ = take(queued, firstLimit) }()
		synctest.Wait()
		if turn.Moved(); news.Load() != 0 {
			t.Error("bytes were taken for progress")
		}
		if turn.End(true); news.Load() != 1 {
			t.Error("a stored block was no progress")
		}
	})
}
