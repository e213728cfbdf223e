package admit

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// The tests keep each request with the context of its waits.
type carried struct {
	context.Context
	request *Request
}

func (l *line) carry(ctx context.Context, moved func()) (context.Context, *Request) {
	r := l.join(moved, 0)
	return carried{ctx, r}, r
}

func requestOf(ctx context.Context) *Request { return ctx.(carried).request }

func take(ctx context.Context, size int) (*Turn, error) { return requestOf(ctx).Take(ctx, size) }

// wire carries blocks one at a time, in order.
type wire struct {
	*line
	perBlock time.Duration
	busy     chan struct{}
}

func newWire(perBlock time.Duration) *wire { return &wire{newLine(), perBlock, make(chan struct{}, 1)} }

func (w *wire) send(ctx context.Context) {
	turn, _ := take(ctx, largest)
	w.busy <- struct{}{}
	for range 8 {
		time.Sleep(w.perBlock / 8)
		turn.Moved()
	}
	<-w.busy
	turn.End(true)
}

// gaps finds the longest time between events.
type gaps struct {
	sync.Mutex
	last    time.Time
	longest time.Duration
}

func (g *gaps) mark() {
	g.Lock()
	defer g.Unlock()
	if !g.last.IsZero() {
		g.longest = max(g.longest, time.Since(g.last))
	}
	g.last = time.Now()
}

func TestInvitedBodiesKeepMovingWhileTheRestWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWire(9 * time.Second)
		var requests sync.WaitGroup
		for range 128 {
			requests.Go(func() {
				var news, blocks gaps
				news.mark()
				ctx, r := w.carry(t.Context(), news.mark)
				defer r.leaveLine()
				_ = r.AwaitInvitation(ctx)
				blocks.mark()
				for range 8 {
					w.send(ctx)
					blocks.mark()
				}
				if news.longest > 2*time.Second || blocks.longest > 2*w.perBlock {
					t.Errorf("no news for %v, and no block for %v", news.longest, blocks.longest)
				}
			})
		}
		requests.Wait()
	})
}

func TestTheOldestRequestGoesFirstAndNoneStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requests, blocks = 5, 40
		w, start := newWire(9*time.Second), time.Now()
		var all sync.WaitGroup
		for i := range requests {
			ctx, _ := w.carry(t.Context(), func() {})
			all.Go(func() {
				var sent gaps
				var window sync.WaitGroup
				sent.mark()
				for range blocks {
					window.Go(func() { w.send(ctx); sent.mark() })
				}
				window.Wait()
				if took := time.Since(start); i == 0 && took > (2*blocks+8)*w.perBlock || sent.longest > (2*requests+8)*w.perBlock {
					t.Errorf("request %d took %v, and stood still for %v", i, took, sent.longest)
				}
			})
		}
		all.Wait()
	})
}

func TestAStuckBlockIsNotExcusedByLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWire(time.Second)
		var news atomic.Int32
		stuck, _ := w.carry(t.Context(), func() { news.Add(1) })
		turn, _ := take(stuck, largest)
		defer turn.End(false)
		other, _ := w.carry(t.Context(), func() {})
		for range 10 {
			w.send(other)
		}
		if news.Load() > 0 {
			t.Error("the stuck request was said to move")
		}
	})
}

func TestClientsThatStallOnceInvitedHoldNoPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := newLine(), time.Now()
		for range 10*leastInvited + 1 {
			ctx, r := l.carry(t.Context(), func() {})
			defer r.leaveLine()
			_ = r.AwaitInvitation(ctx)
		}
		if took := time.Since(start); took != 10*inviteLease {
			t.Errorf("the last was invited after %v", took)
		}
	})
}

func TestTheLimitFollowsTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWire(0)
		ctx, _ := w.carry(t.Context(), func() {})
		for _, step := range []struct {
			perBlock time.Duration
			want     int
		}{{8 * time.Millisecond, mostLimit}, {8 * time.Second, leastLimit}} {
			w.perBlock = step.perBlock
			var blocks sync.WaitGroup
			for range 200 {
				blocks.Go(func() { w.send(ctx) })
			}
			if blocks.Wait(); w.limit != step.want || w.bytes != 0 {
				t.Errorf("at %v a block the limit is %d, and %d bytes are left", w.perBlock, w.limit, w.bytes)
			}
		}
	})
}

func TestAStreamOfSmallBlocksDoesNotStarveALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLine()
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		var workers sync.WaitGroup
		for i := range 128 {
			workers.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond)
				for ctx.Err() == nil {
					small, _ := l.carry(ctx, func() {})
					turn, _ := take(small, 100_000)
					time.Sleep(time.Second)
					turn.End(false)
				}
			})
		}
		time.Sleep(5 * time.Second)
		large, _ := l.carry(ctx, func() {})
		turn, err := take(large, largest)
		if turn.End(false); err != nil {
			t.Error(err)
		}
		stop()
		workers.Wait()
	})
}

func TestABlockThatIsSentAgainIsBehindTheOthers(t *testing.T) {
	l, news := newLine(), 0
	ctx, _ := l.carry(t.Context(), func() { news++ })
	again, _ := take(ctx, largest)
	ctx, _ = l.carry(t.Context(), func() {})
	other, _ := take(ctx, largest)
	again.Resend()
	if other.Moved(); news != 1 {
		t.Errorf("it was told of progress %d times", news)
	}
}

func TestLongBodiesDoNotShutShortOnesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWire(2 * time.Second)
		var requests sync.WaitGroup
		put := func(blocks int64) {
			ctx, r := w.carry(t.Context(), func() {})
			defer r.leaveLine()
			r.long = blocks<<20 > longBody
			_ = r.AwaitInvitation(ctx)
			for range blocks {
				w.send(ctx)
			}
		}
		for range 4 {
			requests.Go(func() { put(200) })
		}
		time.Sleep(10 * time.Second)
		start := time.Now()
		put(2)
		if took := time.Since(start); took > 30*time.Second {
			t.Errorf("2 MiB took %v", took)
		}
		requests.Wait()
	})
}

func TestRequestsThatFailInAnOutageAreNoProgressForThoseBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failsAfter = 6 * time.Second
		l, start := newLine(), time.Now()
		var requests sync.WaitGroup
		for range 30 {
			requests.Go(func() {
				var told atomic.Int64
				ctx, r := l.writer(t.Context(), func() { told.Store(int64(time.Since(start))) }, nil)
				defer r.leaveLine()
				_ = r.AwaitInvitation(ctx)
				if last := time.Duration(told.Load()); last > failsAfter {
					t.Errorf("a request heard of progress after %v", last)
				}
				turn, _ := take(ctx, largest)
				time.Sleep(time.Second)
				turn.Moved()
				time.Sleep(failsAfter - time.Second)
				turn.End(false)
				r.Failed()
			})
		}
		requests.Wait()
	})
}

// rclone sends four long bodies at once, and gives up on one after five minutes.
func TestMoreLongBodiesAreInvitedOnlyWhileAllKeepMoving(t *testing.T) {
	for perBlock, invitedWithin := range map[time.Duration]time.Duration{400 * time.Millisecond: time.Minute, 9 * time.Second: 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			w, start := newWire(perBlock), time.Now()
			var requests sync.WaitGroup
			var invited atomic.Int32
			for range 20 {
				requests.Go(func() {
					const blocks, ahead = 180, 6
					ctx, r := w.carry(t.Context(), func() {})
					defer r.leaveLine()
					r.long = blocks<<20 > longBody
					_ = r.AwaitInvitation(ctx)
					if n, took := invited.Add(1), time.Since(start); n <= 4 && took > invitedWithin {
						t.Errorf("at %v a block, body %d was invited after %v", perBlock, n, took)
					}
					var sent gaps
					sent.mark()
					var window sync.WaitGroup
					for range ahead {
						window.Go(func() {
							for range blocks / ahead {
								w.send(ctx)
								sent.mark()
							}
						})
					}
					if window.Wait(); sent.longest > max(22*time.Second, (ahead+4)*perBlock) {
						t.Errorf("at %v a block, a body stood still for %v", perBlock, sent.longest)
					}
				})
			}
			requests.Wait()
		})
	}
}

func TestBlocksThatAreALittleLateTogetherDoNotEmptyTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLine()
		l.limit, l.usedAt = mostLimit, time.Now()
		ctx, _ := l.carry(t.Context(), func() {})
		var blocks sync.WaitGroup
		for i := range 2 * mostLimit / largest {
			turn, _ := take(ctx, largest)
			took := time.Duration(i+1) * time.Millisecond
			if i >= mostLimit/largest {
				took = turnTime * 11 / 10
			}
			blocks.Go(func() {
				time.Sleep(took)
				turn.End(true)
			})
		}
		if blocks.Wait(); l.limit < mostLimit*8/10 || l.limit == mostLimit {
			t.Errorf("the limit is %d blocks", l.limit/largest)
		}
	})
}

func TestASmallSaveThatFoundNoRoomDoesNotWaitForLargeBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLine()
		hold := func(blocks, size int, span time.Duration) {
			ctx, _ := l.carry(t.Context(), func() {})
			for range blocks {
				go func() {
					turn, _ := take(ctx, size)
					time.Sleep(span)
					turn.End(true)
				}()
			}
			synctest.Wait()
		}
		hold(20, largest, time.Minute)
		hold(4, brief, time.Second)
		ctx, _ := l.carry(t.Context(), func() {})
		began := time.Now()
		turn, _ := take(ctx, 20_000)
		if time.Since(began) > time.Second {
			t.Error("it waited for", time.Since(began))
		}
		turn.End(true)
		time.Sleep(time.Hour)
	})
}
