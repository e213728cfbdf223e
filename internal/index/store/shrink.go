package store

import (
	"time"

	"keyroute.example/keyroute/internal/index/store/pages"
)

const (
	// shrinkDelay lets a run of deletions end before the file is shrunk, and spaces the attempts.
	shrinkDelay = 10 * time.Second
	// Commits that change floodPages in that time are a flood.
	floodPages = 4096
	// A commit takes steps of a sweep for up to sweepFor. The sweep then rests sweepRest times as long as the commit took.
	sweepFor, sweepRest = 20 * time.Millisecond, 3
)

// shrink gathers holes, or gives the disk its room back, whenever much of the file is free, until the store closes.
func (s *Store) shrink() {
	for {
		select {
		case <-s.sparse:
		case <-s.closing:
			return
		}
		for s.awaitCalm() && s.file((*pages.File).Sparse) {
			if !s.sweep() {
				break
			}
		}
	}
}

// awaitCalm is a pause that outlasts a flood of writes. That empties whole runs of pages by itself, so a later sweep moves fewer.
func (s *Store) awaitCalm() bool {
	for {
		before := s.changedPages.Load()
		if open := s.pause(shrinkDelay); !open || s.changedPages.Load()-before < floodPages || s.file((*pages.File).Riddled) {
			return open
		}
	}
}

// sweep gives up at any failure. The next commit that finds the file sparse starts another.
func (s *Store) sweep() (done bool) {
	var sweep pages.Sweep
	for left := pages.CommitsAfterSweep; left > 0; {
		if sweep.Done {
			left--
		}
		began := time.Now()
		err := s.Update(0, func(t *Tx) error {
			t.dirty = true
			for start := time.Now(); !sweep.Done && !t.Brimming() && time.Since(start) < sweepFor; {
				must(t.tx.Sweep(&sweep))
			}
			return nil
		})
		if err != nil || !s.pause(sweepRest*time.Since(began)) {
			return false
		}
	}
	return true
}

// pause reports whether the store is still open after a while. It ends early if the file cannot wait for a sweep.
func (s *Store) pause(d time.Duration) bool {
	for over := time.After(d); !s.file((*pages.File).Riddled); {
		select {
		case <-over:
			return true
		case <-s.sparse: // with each commit
		case <-s.closing:
			return false
		}
	}
	return true
}

// Cramped reports whether the file has nearly used up its reserve, and could not add to it.
func (s *Store) Cramped() bool { return s.file((*pages.File).Cramped) }

// file reports whether the file is open and passes a test.
func (s *Store) file(is func(*pages.File) bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.db != nil && is(s.db)
}
