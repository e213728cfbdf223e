package store

import (
	"os"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/index/store/pages"
)

// A partition's pages lie all over the file, so a walk over a cold one costs a seek for every seven records.
// A spinning disk reads the whole file in order sooner.
const (
	// A step that takes seekTime has waited for a slow disk.
	seekTime = 2 * time.Millisecond
	// After manySeeks with no pause of walkPause, the file is read into the page cache.
	manySeeks = 128
	walkPause = 3 * time.Second
	// So it is when lookups leave the disk no rest, as a crowd's do. This must be soon: the reading has to
	// skip each page that is cached by then.
	manyLookups = 32
	lookupPause = 20 * time.Millisecond
	// The reading goes by stretches that take as long as a few seeks, each followed by a rest half as long.
	stretch = 2 << 20
	// warmGap is the least time before it is done again, in case the file does not fit the cache.
	warmGap = 10 * time.Minute
	// A start spends at most warmAtStartFor on it, in which a laptop's disk reads over a gigabyte.
	warmAtStartFor = 15 * time.Second
)

// streak counts seeks that follow each other within a pause.
type streak struct {
	many, seeks int
	pause       time.Duration
	last        time.Time
}

type warmer struct {
	running sync.WaitGroup

	mu             sync.Mutex
	walks, lookups streak
	began          time.Time
	done           chan struct{} // nil unless the file is being read
}

// Warming returns a channel that is closed when the file has been read into the page cache, or nil if
// that is not under way. A long walk does well to wait for it.
func (s *Store) Warming() <-chan struct{} {
	s.warmer.mu.Lock()
	defer s.warmer.mu.Unlock()
	return s.warmer.done
}

// next is a step of a walk.
func (t *Tx) next(c *pages.Cursor) {
	defer t.store.waited(time.Now(), &t.store.warmer.walks)
	must(c.Next())
}

// waited notes a step that began at start.
func (s *Store) waited(start time.Time, k *streak) {
	if time.Since(start) < seekTime {
		return
	}
	w := &s.warmer
	w.mu.Lock()
	defer w.mu.Unlock()
	if start.Sub(k.last) > k.pause {
		k.seeks = 0
	}
	k.seeks, k.last = k.seeks+1, time.Now()
	if k.seeks <= k.many || w.done != nil || time.Since(w.began) < warmGap {
		return
	}
	w.began, w.done = time.Now(), make(chan struct{})
	w.running.Go(func() {
		s.warm()
		w.mu.Lock()
		defer w.mu.Unlock()
		close(w.done)
		w.done = nil
	})
}

// warmAtStart reads the file while nothing else wants the disk. After a reboot, the requests that a seat gets would each
// cost a seek. They would leave neither commits nor this reading enough of the disk, for minutes.
func (s *Store) warmAtStart() {
	began := time.Now()
	s.readInOrder(func(time.Duration) bool { return time.Since(began) < warmAtStartFor })
}

// warm reads the file beside other work.
func (s *Store) warm() {
	s.readInOrder(func(took time.Duration) bool {
		select {
		case <-time.After(took / 2):
			return true
		case <-s.closing:
			return false
		}
	})
}

// readInOrder asks after each stretch whether to go on. It gives up at any error, which readers will meet for themselves.
func (s *Store) readInOrder(goOn func(took time.Duration) bool) {
	file, err := os.Open(s.path())
	if err != nil {
		return
	}
	defer file.Close()
	for buffer := make([]byte, stretch); ; {
		start := time.Now()
		_, err = file.Read(buffer)
		if err != nil || !goOn(time.Since(start)) {
			return
		}
	}
}
