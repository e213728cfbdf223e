package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/scratch"
)

// The store's directory may be a mount point, with a disk that comes and goes. An empty one must never pass for a
// disk without blocks. So a disk that holds blocks has a mark, an empty file with a random name, and the store
// keeps a note of the same name elsewhere.
const (
	scratchName = "incoming"
	markPrefix  = "disk-"
	// firstMark is for a disk that got its blocks before there were marks. It can be noted without being seen.
	firstMark = markPrefix + "first"
)

var errUnplugged = errors.New("it is empty, as if its disk were unplugged")

type disk struct {
	notes      string // a directory, or empty if no notes are kept
	expendable bool
	prepared   atomic.Bool // the directory has held something of the store's since it was opened
	marking    sync.Mutex
	noted      string // the mark that is known to have a note
}

func (s *Store) scratch() string { return filepath.Join(s.dir, scratchName) }

// clearScratch removes what was being written when the store last stopped. The directory stays, because a full
// disk would not give it back.
func (s *Store) clearScratch() error {
	if err := os.MkdirAll(s.scratch(), 0o700); err != nil {
		return err
	}
	s.disk.prepared.Store(true)
	return scratch.Clear(s.scratch())
}

// restoreScratch makes the directory for new files, if that failed at the start or it has been lost since.
// It makes nothing in the mount point of a disk that has gone.
func (s *Store) restoreScratch() error {
	if _, err := s.look(); err != nil && s.disk.prepared.Load() {
		return err
	}
	return os.MkdirAll(s.scratch(), 0o700)
}

// look reads the store's directory, and returns its marks. It fails unless the disk is there.
func (s *Store) look() (marks []string, err error) { return s.lookTo(false) }

// lookTo is look. Before a write, it also marks a disk that has no blocks yet.
func (s *Store) lookTo(write bool) (marks []string, err error) {
	s.disk.marking.Lock() // so that an older sight never replaces a newer one
	defer s.disk.marking.Unlock()
	if s.disk.expendable {
		_ = os.MkdirAll(s.scratch(), 0o700) // a disk that takes no writes may still be read
	}
	entries, err := os.ReadDir(s.dir)
	if err != nil {
		return nil, err
	}
	var found [shardCount]bool
	var journals []string
	scratch := false
	for _, entry := range entries {
		name := entry.Name()
		if n, err := strconv.ParseUint(name, 16, 8); err == nil && filepath.Base(s.shardDir(int(n))) == name {
			found[n] = true
		} else if strings.HasPrefix(name, markPrefix) {
			marks = append(marks, name)
		} else if strings.HasPrefix(name, journalPrefix) {
			journals = append(journals, filepath.Join(s.dir, name))
		}
		scratch = scratch || name == scratchName
	}
	holds := slices.Contains(found[:], true)
	if !holds && !scratch && marks == nil {
		return nil, &fs.PathError{Op: "read", Path: s.dir, Err: errUnplugged}
	}
	s.disk.prepared.Store(true)
	s.noteJournals(journals)
	for n := range s.shards {
		if s.shards[n].exists.Swap(found[n]) != found[n] {
			s.shards[n].stale.Store(true)
			s.shards[n].synced.Store(false)
			s.shards[n].exact.Store(false)
		}
	}
	switch {
	case s.disk.notes == "" || slices.Contains(marks, s.disk.noted):
	case holds:
		marks = s.mark(marks, firstMark)
	case write:
		marks = s.mark(marks, markPrefix+rand.Text())
	}
	return marks, nil
}

// mark gives the disk a mark of this name if it has none, and notes it. If it cannot, the next look tries again.
func (s *Store) mark(marks []string, name string) []string {
	if marks == nil {
		if err := safefile.Write(filepath.Join(s.dir, name), nil, 0o600); err != nil {
			s.log.Warn("cannot mark the disk", "err", err)
			return nil
		}
		marks = []string{name}
	}
	if s.note(marks[0]) {
		s.disk.noted = marks[0]
	}
	return marks
}

func (s *Store) note(mark string) bool {
	notes := s.disk.notes
	err := os.MkdirAll(notes, 0o700)
	if err == nil {
		err = safefile.Write(filepath.Join(notes, mark), nil, 0o600)
	}
	if err == nil {
		err = safefile.SyncDir(filepath.Dir(notes))
	}
	if err != nil {
		s.log.Warn("cannot note the disk", "err", err)
	}
	return err == nil
}

// beginNotes makes the directory of notes. If a store has run before there was one, and its disk is not there, that
// disk is missed all the same.
func (s *Store) beginNotes(ranBefore bool) {
	if _, err := os.Stat(s.disk.notes); s.disk.notes == "" || !errors.Is(err, fs.ErrNotExist) {
		return
	}
	if _, err := s.look(); err != nil && ranBefore {
		s.note(firstMark)
	} else if err := os.MkdirAll(s.disk.notes, 0o700); err != nil {
		s.log.Warn("cannot note the disk", "err", err)
	}
}

// InSight fails if blocks may be on a disk that the store cannot see now.
func (s *Store) InSight() error {
	return s.health.do(listing, func() error {
		marks, err := s.look()
		if err != nil || s.disk.notes == "" {
			return err
		}
		notes, err := os.ReadDir(s.disk.notes)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, note := range notes {
			if name := note.Name(); strings.HasPrefix(name, markPrefix) && !slices.Contains(marks, name) {
				return fmt.Errorf("a disk that held blocks is no longer at %s. "+
					"Put it back, or if it is gone for good, delete %s",
					s.dir, filepath.Join(s.disk.notes, name))
			}
		}
		return nil
	})
}
