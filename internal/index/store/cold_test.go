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

func TestACommitThatKeepsReadingIsNotStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, Config{Dir: t.TempDir()})
		defer s.Close()
		err := s.Update(1, func(tx *Tx) error {
			for n := range 2 * stallAfter / busySeek {
				time.Sleep(busySeek)
				tx.Merge(item(1, record.Name{1, byte(n)}, 1))
			}
			if !s.Sluggish() || s.Failure() != nil {
				t.Errorf("a busy disk: sluggish is %v, and the failure is %v", s.Sluggish(), s.Failure())
			}
			time.Sleep(stallAfter)
			if !errors.Is(s.Failure(), ErrStalled) {
				t.Errorf("a disk that then hangs has the failure %v", s.Failure())
			}
			return nil
		})
		if err != nil || s.Failure() != nil {
			t.Error(err, s.Failure())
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
