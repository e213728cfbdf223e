package store

// A checkpoint syncs the files of the journal's entries, and only then begins a new lap. So each block is durable in
// one of the two at all times. Nothing changes or deletes a block that has an entry, so to write it again is always
// right.

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/safefile"
)

// checkpointAfter leaves the system time to write the files by itself, together and in one commit of its own journal.
const checkpointAfter = 40 * time.Second

// planCheckpoint has one begin after a wait, or sooner. It needs s.journal.mu.
func (s *Store) planCheckpoint(wait time.Duration) {
	j := &s.journal
	switch {
	case s.running.Err() != nil:
	case j.timer == nil:
		j.timer = time.AfterFunc(wait, s.tend)
	case wait == 0 && j.timer.Stop():
		j.timer.Reset(0)
	}
}

// tend is a checkpoint that nobody waits for. It also makes the journal, if there is none.
func (s *Store) tend() {
	err := s.health.do(listing, func() error {
		<-s.loaded
		if s.running.Err() != nil { // Close has done it, and another store may have the directory by now
			return nil
		}
		return s.checkpoint(true)
	})
	j := &s.journal
	j.mu.Lock()
	defer j.mu.Unlock()
	j.timer = nil
	if err != nil {
		s.log.Warn("cannot empty the journal of new blocks", "err", err)
		s.health.Doubt()
	}
	if err != nil || len(j.entries) > 0 {
		s.planCheckpoint(checkpointAfter)
	}
}

// noteJournals takes those that a look at the disk has found. One that is plugged in late may have entries.
func (s *Store) noteJournals(paths []string) {
	j := &s.journal
	j.mu.Lock()
	defer j.mu.Unlock()
	paths = slices.DeleteFunc(paths, func(path string) bool { return slices.Contains(j.abandoned, path) })
	news := !slices.Equal(paths, j.found) && !slices.Contains(paths, j.path)
	j.found = paths
	if news && len(paths) > 0 {
		s.planCheckpoint(0)
	}
}

// replay reads a journal that is new to this run, and puts back any file that a power cut has torn. The files need not
// be synced yet, as their entries stay. It needs s.journal.tending.
func (s *Store) replay() error {
	j := &s.journal
	j.mu.Lock()
	unread := j.unread()
	j.mu.Unlock()
	previous := ""
	for _, path := range unread {
		if previous != "" { // a restore from a backup has left two, or an earlier run has abandoned one
			if err := s.syncEntries(); err != nil {
				return err
			}
			if err := safefile.Remove(previous); err != nil {
				return err
			}
		}
		kept, err := s.replayOne(path)
		if err != nil {
			return err
		}
		previous = ""
		if kept {
			previous = path
		}
	}
	return nil
}

// replayOne reports whether the file is the journal now. Of one that is damaged, it saves what it can.
func (s *Store) replayOne(path string) (kept bool, _ error) {
	var (
		entries map[block.Ref]*entry
		size    int64
	)
	damaged, failure := s.failsAlone(func() (err error) {
		entries, size, err = readEntries(path)
		return err
	})
	if failure != nil && !damaged {
		return false, failure
	}
	for ref, e := range entries {
		// A file that reads well may lie only in memory, after a sync that failed in the last run.
		e.spoilt = s.restore(path, *e) != nil
		s.shards[shardOf(ref.Volume)].stale.Store(true)
	}
	s.journal.use(path, size, entries)
	if !damaged {
		return true, nil
	}
	if err := s.syncEntries(); err != nil {
		return false, err
	}
	defer hold(s.journal.appending)()
	s.abandonJournal(failure)
	return false, nil
}

// abandonJournal has the store go on with a new one. The file stays, as the next start may be able to read more of it.
// The files of its entries must be durable. It needs s.journal.appending.
func (s *Store) abandonJournal(why error) {
	s.log.Warn("the journal of new blocks is damaged, so a new one takes its place", "err", why)
	j := &s.journal
	j.mu.Lock()
	defer j.mu.Unlock()
	j.abandoned = append(j.abandoned, j.path)
	j.found = slices.DeleteFunc(slices.Clone(j.found), func(path string) bool { return path == j.path })
	j.path, j.size, j.lap, j.entries = "", 0, lap{}, map[block.Ref]*entry{}
}

// restore writes a block's file from its entry, and does not sync it.
func (s *Store) restore(path string, e entry) error {
	b, member, err := readEntry(path, e)
	if err == nil {
		err = s.makeShard(shardOf(b.Volume))
	}
	if err != nil {
		return err
	}
	held, charged, err := s.get(b.Ref)
	if err == nil && held.Covers(b.Header) { // a journal from a backup may be older than the file
		b, member = held, charged
	}
	f, err := os.OpenFile(s.Path(b.Ref), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	err = cmp.Or(writeBlock(f, b, member), f.Close())
	_ = os.Chtimes(s.Path(b.Ref), time.Time{}, e.stored) // otherwise it is repaired and collected later
	return err
}

// checkpoint empties the journal. With create, it makes one if there is none.
func (s *Store) checkpoint(create bool) error {
	j := &s.journal
	defer hold(j.tending)()
	j.mu.Lock()
	path := j.path
	j.mu.Unlock()
	var err error
	if _, missing := os.Stat(path); errors.Is(missing, fs.ErrNotExist) {
		err = s.findJournal(create)
	}
	for empty := false; err == nil && !empty; { // writers go on meanwhile, until it is full
		if err = s.syncEntries(); err == nil {
			empty, err = s.beginLap()
		}
	}
	return err
}

// findJournal looks for one on the disk that is there now. If the last has gone with its disk, it is read anew when
// that returns.
func (s *Store) findJournal(create bool) error {
	j := &s.journal
	j.use("", 0, map[block.Ref]*entry{})
	if _, err := s.look(); err != nil {
		s.noteJournals(nil)
		return nil //nolint:nilerr // there is no disk, and so no entry
	}
	j.mu.Lock()
	found := len(j.found) > 0
	j.mu.Unlock()
	if found {
		return s.replay()
	}
	s.mu.Lock()
	size := min(s.limit()/journalShare, mostJournal) / leastJournal * leastJournal
	s.mu.Unlock()
	if !create || size == 0 || s.running.Err() != nil {
		return nil
	}
	path, err := s.createJournal(size)
	if err == nil {
		j.use(path, size, map[block.Ref]*entry{})
	}
	return err
}

// syncEntries makes the files of the present entries durable.
func (s *Store) syncEntries() (err error) {
	j := &s.journal
	j.mu.Lock()
	path, entries := j.path, maps.Clone(j.entries)
	j.mu.Unlock()
	for ref, e := range entries {
		j.mu.Lock()
		was := *e
		e.spoilt = false
		j.mu.Unlock()
		if was.synced && !was.spoilt {
			continue
		}
		failure := s.syncEntry(path, ref, was)
		j.mu.Lock()
		e.synced, e.spoilt = failure == nil, e.spoilt || failure != nil
		j.mu.Unlock()
		err = cmp.Or(err, failure)
	}
	return err
}

func (s *Store) syncEntry(path string, ref block.Ref, e entry) error {
	// The system forgets a failed write once the file has left its memory. But the file is then read from the disk.
	_, _, err := s.get(ref)
	if err != nil || e.spoilt {
		err = s.restore(path, e)
	}
	if errors.Is(err, block.ErrDamaged) || err != nil && s.beyondRestoring(path, ref, e) {
		return nil // that is one more rotten block, which repair must replace
	}
	if err != nil {
		return err
	}
	return s.flush(ref, nil)
}

// beyondRestoring reports whether an entry, or the folder for its file, lies in a bad place on a disk that works.
func (s *Store) beyondRestoring(path string, ref block.Ref, e entry) bool {
	damaged, _ := s.failsAlone(func() error {
		if _, _, err := readEntry(path, e); err != nil {
			return err
		}
		_, err := s.files(shardOf(ref.Volume))
		return err
	})
	return damaged
}

// beginLap ends the entries if all their files are durable, and reports whether they were.
func (s *Store) beginLap() (empty bool, _ error) {
	j := &s.journal
	defer hold(j.appending)()
	j.mu.Lock()
	for _, e := range j.entries {
		if !e.synced || e.spoilt {
			j.mu.Unlock()
			return false, nil
		}
	}
	path := j.path
	j.lap = lap{}
	j.mu.Unlock()
	if path == "" {
		return true, nil
	}

	var mark lap
	if s.running.Err() == nil {
		_, _ = rand.Read(mark[:]) // it never fails
	}
	damaged, err := s.failsAlone(func() error { return s.writeMark(path, mark) })
	if damaged {
		s.abandonJournal(err)
		_ = os.Remove(path) // nothing in it is needed, and it does no harm if it stays
		return true, nil
	}
	if err != nil {
		return false, err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.lap, j.end = mark, pageSize
	clear(j.entries)
	return true, nil
}
