package store

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index/record"
)

// busySeek is how long a page takes to read on a spinning disk that has a few other readers.
const busySeek = 70 * time.Millisecond

func TestABusyDiskHasNoFaultButOneThatHangsHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stuck := make(chan struct{})
		s := open(t, Config{Dir: t.TempDir(), BeforeCommit: func() error { <-stuck; return nil }})
		defer s.Close()
		go merge(s, item(1, record.Name{1}, 1))
		time.Sleep(20 * time.Second)
		if !errors.Is(s.Failure(), ErrStalled) || s.Fault() != nil {
			t.Errorf("after 20 s the failure is %v, and the fault %v", s.Failure(), s.Fault())
		}
		time.Sleep(time.Minute)
		if !errors.Is(s.Fault(), ErrStalled) {
			t.Errorf("after 80 s the fault is %v", s.Fault())
		}
		close(stuck)
		synctest.Wait()
		if s.Failure() != nil || s.Fault() != nil {
			t.Errorf("after the commit the failure is %v, and the fault %v", s.Failure(), s.Fault())
		}
	})
}

func TestUpdatesToAColdFileShareOnlyShortCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var longest time.Duration
		last := time.Now()
		s := open(t, Config{Dir: t.TempDir(), BeforeCommit: func() error {
			longest = max(longest, time.Since(last))
			last = time.Now()
			return nil
		}})
		defer s.Close()
		var updates sync.WaitGroup
		for n := range 30 {
			updates.Go(func() {
				err := s.Update(1, func(tx *Tx) error {
					time.Sleep(busySeek)
					tx.Merge(item(1, record.Name{1, byte(n)}, 1))
					return nil
				})
				if err != nil {
					t.Error(err)
				}
			})
		}
		updates.Wait()
		if stored := s.Status(1).Sum.Count; stored != 30 || longest > time.Second/2 {
			t.Errorf("%d records were stored, and a commit took %v", stored, longest)
		}
	})
}

// coldDisk has nothing cached.
type coldDisk struct{}

func (coldDisk) ReadAt(p []byte, _ int64) (int, error) {
	time.Sleep(busySeek)
	return len(p), nil
}

func TestACommitThatReadsAColdFileIsNotOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, Config{Dir: t.TempDir()})
		defer s.Close()
		go s.Update(1, func(tx *Tx) error {
			for began := time.Now(); time.Since(began) < 2*hangAfter; {
				tx.tx.ReadAt(coldDisk{}, nil, 0)
			}
			return nil
		})
		time.Sleep(hangAfter - time.Second)
		if err := s.View(1, func(*Tx) error { return nil }); err != nil || s.Failure() != nil || len(s.Ailing()) > 0 {
			t.Error(err, s.Failure())
		}
		if time.Sleep(2 * time.Second); !errors.Is(s.Failure(), ErrStalled) {
			t.Error("a commit without end is not overdue")
		}
	})
}

func TestBulkWorkAndLiveUpdatesShareTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commit = 100 * time.Millisecond
		s := open(t, Config{Dir: t.TempDir(), BeforeCommit: func() error { time.Sleep(commit); return nil }})
		defer s.Close()
		var (
			updates sync.WaitGroup
			longest time.Duration
			bulk    int
		)
		end := time.Now().Add(10 * time.Second)
		for n := range byte(8) {
			updates.Go(func() {
				for counter := uint64(1); time.Now().Before(end); counter++ {
					s.UpdateLater(2, func(tx *Tx) error {
						time.Sleep(fullAfter)
						tx.Merge(item(1, record.Name{n}, counter))
						bulk++
						return nil
					})
				}
			})
			updates.Go(func() {
				for counter := uint64(1); time.Now().Before(end); counter++ {
					began := time.Now()
					s.Update(1, func(tx *Tx) error {
						tx.Merge(item(1, record.Name{n}, counter))
						longest = max(longest, time.Since(began))
						return nil
					})
				}
			})
		}
		updates.Wait()
		if longest > fullAfter+3*commit || bulk < 20 {
			t.Errorf("an update waited for %v, beside %d that could wait", longest, bulk)
		}
	})
}
