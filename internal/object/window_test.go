package object

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
)

func TestAWindowFollowsItsLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spare, up := semaphore.NewWeighted(spareBlocks), &surplus{}
		w := newWindow(t.Context(), spare, up, writeAhead, writeCost, func(struct{}) error { return nil })
		free := time.Now()
		for _, step := range []struct {
			perBlock time.Duration
			want     int
		}{{450 * time.Millisecond, writeAhead}, {20 * time.Millisecond, 28}, {9 * time.Second, writeAhead}} {
			for range 100 {
				_ = w.reserve(1)
				free = free.Add(step.perBlock)
				wait := time.Until(free)
				w.start(1, func(context.Context) (struct{}, error) {
					time.Sleep(wait)
					return struct{}{}, nil
				})
			}
			if len(w.pending) != step.want {
				t.Errorf("at %v a block, %d are on their way", step.perBlock, len(w.pending))
			}
		}
		_ = w.finish()
		if w.close(); up.taken != 0 || !spare.TryAcquire(spareBlocks) {
			t.Error("some memory is still taken")
		}
	})
}

func TestManyRequestsOnAFastLineHoldNoMoreBlocksThanOneMay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			spare, down = semaphore.NewWeighted(spareBlocks), &surplus{}
			held        atomic.Int32
			requests    sync.WaitGroup
		)
		for i := range 10 {
			requests.Go(func() {
				time.Sleep(time.Duration(i) * time.Microsecond)
				w := newWindow(t.Context(), spare, down, readAhead, 1, func(struct{}) error {
					held.Add(-1)
					return nil
				})
				defer w.close()
				for end := time.Now().Add(time.Second); w.reserve(1) == nil && time.Now().Before(end); {
					if n := held.Add(1); n > readAhead+mostSurplus {
						t.Errorf("%d blocks are held", n)
						return
					}
					w.start(1, func(context.Context) (struct{}, error) {
						time.Sleep(20 * time.Millisecond)
						return struct{}{}, nil
					})
				}
				_ = w.finish()
			})
		}
		requests.Wait()
		time.Sleep(time.Second)
	})
}
