package object

import (
	"context"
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
				_ = w.reserve()
				free = free.Add(step.perBlock)
				wait := time.Until(free)
				w.start(func(context.Context) (struct{}, error) {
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
