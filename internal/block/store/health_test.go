package store

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
)

func TestAnUnpluggedDiskIsSickUntilItIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir() + "/blocks"
		s, held := openStore(t, dir, 1<<30), fixture.TestBlock(1, 100)
		go s.WatchDisk(t.Context())
		fixture.Must(t, s.Put(held, held.Writer))
		time.Sleep(time.Second)
		fixture.Must(t, os.Rename(dir, dir+".away"))
		fixture.Must(t, os.Mkdir(dir, 0o700)) // the mount point
		if err := s.Put(fixture.TestBlock(2, 100), held.Writer); err == nil {
			t.Fatal("a block went to the disk under the mount point")
		}
		time.Sleep(2 * tick)
		if err := s.Put(held, held.Writer); s.Health().Fault() == nil || !errors.Is(err, block.ErrRetiring) {
			t.Fatalf("fault %v, put %v", s.Health().Fault(), err)
		}
		synctest.Wait() // Windows removes no directory while this tick's proof reads it
		fixture.Must(t, os.Remove(dir))
		fixture.Must(t, os.Rename(dir+".away", dir))
		time.Sleep((firstCure + 1) * tick)
		fixture.Must(t, s.Health().Fault())
		fixture.Must(t, s.Confirm(held.Header))
	})
}

func TestAStalledDiskLetsItsCallersGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, thaw := newHealth(orDiscard(nil)), make(chan struct{})
		hang := func() error { <-thaw; return nil }
		go h.run(t.Context(), hang)
		start := time.Now()
		if err := h.do(writing, hang); !errors.Is(err, ErrSick) || time.Since(start) > (stallTicks+2)*tick {
			t.Fatalf("after %v: %v", time.Since(start), err)
		}
		fixture.Must(t, h.do(reading, func() error { return nil })) // it may have the last copy
		for range 3 * sickReads {
			if err := h.do(reading, hang); !errors.Is(err, ErrSick) {
				t.Fatal(err)
			}
			time.Sleep(tick)
		}
		if start = time.Now(); h.do(reading, hang) == nil || h.do(writing, hang) == nil || time.Since(start) > 0 {
			t.Fatal("more work was left to wait for a stalled disk")
		}
		close(thaw)
		time.Sleep((firstCure + 1) * tick)
		fixture.Must(t, h.Fault())
	})
}

func TestSlowAndFullDisksAreNotSick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, full := newHealth(orDiscard(nil)), &os.PathError{Err: syscall.ENOSPC}
		h.Watch(func(fault error) { t.Errorf("sick: %v", fault) })
		go h.run(t.Context(), func() error {
			select {
			case <-time.After(3 * stallTicks * tick): // behind the other writes
			case <-t.Context().Done():
			}
			return full
		})
		for range 20 {
			fixture.Must(t, h.do(writing, func() error { time.Sleep(stallTicks * tick / 2); return nil }))
			for range maxFailures {
				h.do(writing, func() error { return full })
			}
		}
	})
}

func TestADiskThatPassesProofsButFailsWritesStaysOutForLongerEachTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, falls := newHealth(orDiscard(nil)), atomic.Int64{}
		h.Watch(func(error) { falls.Add(1) })
		go h.run(t.Context(), func() error { return nil })
		for range 1000 {
			h.do(writing, func() error { return &os.PathError{Err: syscall.EIO} })
			time.Sleep(tick)
		}
		if n := falls.Load(); n == 0 || n > 2*10 {
			t.Fatalf("its health changed %d times", n)
		}
	})
}

func TestAStoreOnTheSameDiskFallsSickAndRecoversWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, follower, thaw := newHealth(orDiscard(nil)), newHealth(orDiscard(nil)), make(chan struct{})
		hang := func() error { <-thaw; return nil }
		follower.Follow(leader)
		go leader.run(t.Context(), hang)
		if err := follower.do(listing, hang); !errors.Is(err, ErrSick) {
			t.Fatal(err)
		}
		close(thaw)
		time.Sleep((firstCure + 1) * tick)
		for range maxFailures {
			_ = follower.do(writing, func() error { return &os.PathError{Err: syscall.EIO} })
		}
		fixture.Must(t, follower.do(writing, hang))
	})
}
