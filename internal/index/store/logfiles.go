package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/safefile"
)

const (
	// A spinning disk reads logStretch bytes in less time than a seek takes. So after a seek into a stretch of a log that has
	// had one lately, or that follows such a one, all of it is read. Walks and batches then read in order, and a log that
	// many readers want is soon cached, while scattered reads of a large one cost a seek each and push nothing out.
	logStretch = 1 << 20
	// So many seeks count as late. A walk goes through all of a bucket's logs side by side.
	lateSeeks = 64
)

// seeks has the stretches of the latest seeks.
type seeks struct {
	mu     sync.Mutex
	latest [lateSeeks]spot
	next   int
}

// repeats notes a seek, and reports whether its stretch should be read.
func (k *seeks) repeats(at spot) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	own := spot{log: at.log, offset: at.offset / logStretch}
	if slices.Contains(k.latest[:], own) {
		return true
	}
	follows := slices.Contains(k.latest[:], spot{log: own.log, offset: own.offset - 1})
	k.latest[k.next], k.next = own, (k.next+1)%lateSeeks
	return follows
}

var stretches = sync.Pool{New: func() any { return new([logStretch]byte) }}

// readBody takes the row's entry in tailsTable, or nil. A body that is missing or has changed is damage, so that the
// record counts as lost, and never as absent.
func (t *Tx) readBody(r Row, entry []byte) (body []byte, err error) {
	if entry == nil {
		if entry, err = t.readLog(r.place); err != nil {
			return nil, fmt.Errorf("%w: a record cannot be read from its log: %w", ErrDamaged, err)
		}
	}
	size := len(entry) - checksumSize
	body = entry[:size:size]
	if binary.BigEndian.Uint32(entry[size:]) != bodyChecksum(r.Key, r.Stamp, body) || record.PrintOf(body) != r.print {
		return nil, fmt.Errorf("%w: a record in %s is not the one that was written", ErrDamaged, logName(r.place.log))
	}
	return body, nil
}

func (t *Tx) readLog(at spot) ([]byte, error) {
	file, err := t.openLog(at.log)
	if err != nil {
		return nil, err
	}
	entry := make([]byte, at.size+checksumSize)
	took, err := t.store.readAt(t.reader, file, entry, int64(at.offset))
	if err == nil && took >= seekTime && t.store.seeks.repeats(at) {
		buffer := stretches.Get().(*[logStretch]byte)
		defer stretches.Put(buffer)
		_, _ = t.store.readAt(t.reader, file, buffer[:], int64(at.offset/logStretch*logStretch)) // it may pass the end
	}
	return entry, err
}

// openLog keeps the file open until closeLogs. Each transaction has handles of its own, so it notices a file that has been
// deleted, and on Windows waits for no other reader.
func (t *Tx) openLog(number uint32) (*os.File, error) {
	if file := t.files[number]; file != nil {
		return file, nil
	}
	file, err := os.Open(t.store.logPath(number))
	if isPassing(err) {
		panic(interruption{err})
	} else if err != nil {
		return nil, err
	}
	if t.files == nil {
		t.files = map[uint32]*os.File{}
	}
	t.files[number] = file
	return file, nil
}

// isPassing reports whether a failure to open a log says nothing about it, as when too many files are open.
func isPassing(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains(passingErrors, errno)
}

// checkAccess fails if a log may not be read. Its bodies may be whole, so the store stays out of use rather than drop them.
func (s *Store) checkAccess() error {
	if _, err := os.ReadDir(s.logsDir()); errors.Is(err, fs.ErrPermission) {
		return err
	}
	for _, number := range s.logFiles() {
		if file, err := os.Open(s.logPath(number)); err == nil {
			_ = file.Close() // it was only opened
		} else if errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return nil
}

func (t *Tx) closeLogs() {
	for _, file := range t.files {
		_ = file.Close() // it was only read
	}
	t.files = nil
}

// checkLogs fails if a log's file is missing, unreadable or too short, as after a folder has been restored in part. Otherwise it
// returns the names of the files that are in use.
func (s *Store) checkLogs(t *Tx) (used map[string]bool, _ error) {
	used = map[string]bool{}
	for _, l := range t.allLogs() {
		s.lastLog = max(s.lastLog, l.number)
		if l.Written == 0 {
			continue
		}
		used[logName(l.number)] = true
		info, err := os.Stat(s.logPath(l.number))
		switch {
		case isPassing(err):
			return nil, err
		case err != nil:
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		case info.Size() < int64(l.Written):
			return nil, fmt.Errorf("%w: %s is too short", ErrDamaged, s.logPath(l.number))
		}
	}
	return used, nil
}

// logFiles lists the numbers of the files in the logs' folder.
func (s *Store) logFiles() (numbers []uint32) {
	entries, _ := os.ReadDir(s.logsDir()) // there is none at first
	for _, entry := range entries {
		var number uint32
		if _, err := fmt.Sscanf(entry.Name(), "%x.db", &number); err == nil && entry.Name() == logName(number) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// removeLogs deletes the files that pass a test. The next start deletes those that it cannot.
func (s *Store) removeLogs(unused func(number uint32) bool) {
	for _, number := range s.logFiles() {
		if unused(number) {
			_ = safefile.Remove(s.logPath(number))
		}
	}
}

// emptiedLog is a log that a commit has dropped.
type emptiedLog struct {
	number uint32
	commit uint64
}

// removeEmptied deletes the files that no reader can reach any more. It is for the writer.
func (s *Store) removeEmptied() {
	if len(s.emptied) == 0 {
		return
	}
	oldest := s.db.OldestRead()
	s.emptied = slices.DeleteFunc(s.emptied, func(l emptiedLog) bool {
		if l.commit > oldest {
			return false
		}
		err := os.Remove(s.logPath(l.number))
		return err == nil || errors.Is(err, fs.ErrNotExist)
	})
}

// Size is the bytes that the store in a folder takes.
func Size(dir string) (int64, error) {
	info, err := os.Stat(filepath.Join(dir, FileName))
	if err != nil {
		return 0, err
	}
	size := info.Size()
	logs, _ := os.ReadDir(filepath.Join(dir, LogsName)) // there are none at first
	for _, entry := range logs {
		if info, err := entry.Info(); err == nil { // or it has just been deleted
			size += info.Size()
		}
	}
	return size, nil
}
