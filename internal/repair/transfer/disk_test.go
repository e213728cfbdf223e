package transfer

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/repair/queue"
)

// One head serves everything in the order in which it comes, and 32 orders want it.
func TestMembersWaitBehindAtMostOneBlockOfRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockTime, readTime = 80 * time.Millisecond, 20 * time.Millisecond
		disk, head := newDisk(), make(chan struct{}, 1)
		spin := func(length time.Duration) error {
			head <- struct{}{}
			time.Sleep(length)
			<-head
			return nil
		}
		ctx, stop := context.WithCancel(t.Context())
		var orders sync.WaitGroup
		var repaired atomic.Int64
		for range 32 {
			orders.Go(func() {
				for disk.Use(ctx, queue.Last, func() error { return spin(blockTime) }) == nil {
					repaired.Add(int64(blockTime))
				}
			})
		}
		share := func() float64 { return float64(repaired.Swap(0)) / float64(time.Minute) }

		time.Sleep(time.Minute)
		if got := share(); got < 0.99 {
			t.Errorf("repair had %.2f of an idle disk", got)
		}
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(70 * time.Millisecond) {
			asked := time.Now()
			disk.NoteRead()
			_ = spin(readTime)
			if asked.Sub(began) > time.Second && time.Since(asked) > blockTime+readTime {
				t.Errorf("a read took %v", time.Since(asked))
			}
		}
		if got := share(); got < 0.15 || got > 0.27 {
			t.Errorf("repair had %.2f of a disk in use", got)
		}
		stop()
		orders.Wait()
	})
}
