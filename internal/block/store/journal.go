package store

// To sync a new file takes a spinning disk four seeks and three flushes. So a small block that a writer waits for is
// made durable in the journal, which takes one of each, and its file is synced later (checkpoint.go).
//
// The journal is a file of fixed size, written in full beforehand so that no sync changes its metadata. Its first page
// has the mark of the present lap, which is random. Each entry starts a page, and is that mark, a length, a CRC-32,
// the time and the bytes of the block's file. A new mark ends all entries at once. A zero mark says that there are
// none.

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/scratch"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// The rest of a journal's name is random, so that another disk's in the same place never passes for it.
	journalPrefix = "journal.v1-"
	// A journal takes one journalShare of the store's room, within these bounds. A smaller store has none.
	journalShare, leastJournal, mostJournal = 1000, 1 << 20, 8 << 20
	entryPrefix                             = timeOffset + 8
	timeOffset                              = len(lap{}) + 4 + 4 // the CRC covers all from here
)

type lap [16]byte

type journal struct {
	// These locks are channels, as they are held while a disk may stall.
	appending chan struct{} // held to write to the file
	syncing   chan struct{} // held to sync it for new entries
	tending   chan struct{} // held by a checkpoint

	mu               sync.Mutex
	path             string // empty while there is none
	size             int64
	lap              lap // zero while it takes no entries
	end              int64
	written, durable uint64               // how many entries of this run
	entries          map[block.Ref]*entry // of this lap
	timer            *time.Timer          // of the next checkpoint; nil if none is due
	found            []string             // the journals that the disk had at the latest look
	abandoned        []string             // those that this run has found it cannot read or write
}

// entry is where a block lies in the journal.
type entry struct {
	offset int64
	length int
	stored time.Time
	synced bool // its file is durable
	spoilt bool // its file cannot be trusted, and must be written again
}

func newJournal() journal {
	return journal{
		appending: make(chan struct{}, 1), syncing: make(chan struct{}, 1), tending: make(chan struct{}, 1),
		entries: map[block.Ref]*entry{},
	}
}

func hold(lock chan struct{}) (release func()) {
	lock <- struct{}{}
	return func() { <-lock }
}

func wholePages(bytes int) int { return (bytes + pageSize - 1) / pageSize * pageSize }

// mayHave reports whether a block has an entry, or the disk a journal that has yet to be read.
func (j *journal) mayHave(ref block.Ref) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.entries[ref] != nil || len(j.unread()) > 0
}

// unread needs j.mu.
func (j *journal) unread() []string {
	if slices.Contains(j.found, j.path) {
		return nil
	}
	return j.found
}

// use makes a file the journal, which takes no entries until its next lap.
func (j *journal) use(path string, size int64, entries map[block.Ref]*entry) {
	defer hold(j.appending)()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.path, j.size, j.lap, j.entries = path, size, lap{}, entries
}

// spoil takes a file whose sync has failed. No later sync would report that again.
func (j *journal) spoil(ref block.Ref) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.entries[ref] != nil {
		j.entries[ref].spoilt = true
	}
}

// enter makes a block durable whose file is in place. If it reports false, the caller must sync the file.
func (s *Store) enter(b block.Block, member identity.Key) (entered bool) {
	j := &s.journal
	f, mark, err := j.append(b, member)
	if f != nil {
		entered = err == nil && s.commit(f, mark)
		err = cmp.Or(err, f.Close())
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if err != nil {
		s.journalFailed(err)
	}
	wait := checkpointAfter
	unmade := j.path == "" && j.timer == nil
	filling := entered && j.end > j.size/2
	if unmade || filling {
		wait = 0
	}
	s.planCheckpoint(wait)
	return entered
}

// commit makes the entries so far durable. Those that come during one sync share the next.
func (s *Store) commit(f *os.File, mark lap) bool {
	j := &s.journal
	j.mu.Lock()
	needed := j.written
	j.mu.Unlock()
	defer hold(j.syncing)()
	j.mu.Lock()
	covered, done := j.written, j.durable >= needed
	j.mu.Unlock()
	var err error
	if !done {
		err = s.syncData(f)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if err != nil {
		s.journalFailed(err)
	}
	// A failed sync ends the lap, as a later one would succeed without the pages that it has dropped.
	if j.lap != mark {
		return false
	}
	if !done {
		j.durable = covered
	}
	return true
}

// journalFailed needs s.journal.mu.
func (s *Store) journalFailed(err error) {
	s.log.Warn("cannot write to the journal of new blocks", "err", err)
	s.journal.lap = lap{}
}

// append writes an entry, and returns the file to sync and its lap. The file is nil if the journal has no room, or
// cannot be opened. The file is opened each time, as the disk may be unplugged.
func (j *journal) append(b block.Block, member identity.Key) (*os.File, lap, error) {
	var contents bytes.Buffer
	contents.Grow(wholePages(entryPrefix + prefixSize + b.Size + block.TailSize))
	contents.Write(make([]byte, entryPrefix))
	_ = writeBlock(&contents, b, member) // a buffer does not fail
	length := contents.Len() - entryPrefix
	contents.Write(make([]byte, wholePages(contents.Len())-contents.Len())) // or the system would read the last page
	raw, stored := contents.Bytes(), time.Now()
	binary.BigEndian.PutUint32(raw[len(lap{}):], uint32(length))
	binary.BigEndian.PutUint64(raw[timeOffset:], uint64(stored.UnixNano()))
	binary.BigEndian.PutUint32(raw[len(lap{})+4:], crc32.ChecksumIEEE(raw[timeOffset:entryPrefix+length]))

	defer hold(j.appending)()
	j.mu.Lock()
	path, mark, offset := j.path, j.lap, j.end
	fits := mark != lap{} && offset+int64(len(raw)) <= j.size
	j.mu.Unlock()
	if !fits {
		return nil, mark, nil
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return nil, mark, err
	}
	copy(raw, mark[:])
	if _, err := f.WriteAt(raw, offset); err != nil {
		return f, mark, err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.end += int64(len(raw))
	j.entries[b.Ref] = &entry{offset: offset, length: len(raw), stored: stored}
	j.written++
	return f, mark, nil
}

// decodeEntry reads the entry at the start of raw, and returns how many bytes it takes.
func decodeEntry(raw []byte) (b block.Block, member identity.Key, length int, _ error) {
	stated, contents := binary.BigEndian.Uint32(raw[len(lap{}):]), raw[entryPrefix:]
	if int64(stated) > int64(len(contents)) {
		return b, member, 0, block.ErrDamaged
	}
	contents = contents[:stated]
	if crc32.ChecksumIEEE(raw[timeOffset:entryPrefix+len(contents)]) != binary.BigEndian.Uint32(raw[len(lap{})+4:]) {
		return b, member, 0, block.ErrDamaged
	}
	b, member, err := decodeBlock(contents)
	return b, member, wholePages(entryPrefix + len(contents)), err
}

// readEntries lists a journal's entries, all spoilt. If it fails, it still returns those that it could read.
func readEntries(path string) (entries map[block.Ref]*entry, size int64, _ error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, 0, err
	}
	size = min(info.Size(), mostJournal)
	entries, err = scanEntries(f, size)
	return entries, size, err
}

// scanEntries looks at every page, as a whole entry may follow one that is torn or cannot be read. If the mark cannot
// be read, entries of every lap count. At worst those bring back blocks that were deleted.
func scanEntries(f io.ReaderAt, size int64) (entries map[block.Ref]*entry, failure error) {
	entries = map[block.Ref]*entry{}
	read := func(into []byte, offset int) bool {
		_, err := f.ReadAt(into, int64(offset))
		if err != nil && !errors.Is(err, io.EOF) {
			failure = err
			return false
		}
		return true
	}
	var mark lap
	markKnown := read(mark[:], 0)
	if markKnown && mark == (lap{}) {
		return entries, nil
	}
	raw := make([]byte, size)
	for offset := pageSize; offset+pageSize <= len(raw); offset += pageSize {
		read(raw[offset:][:pageSize], offset)
	}
	for offset := pageSize; offset+pageSize <= len(raw); offset += pageSize {
		if markKnown && lap(raw[offset:]) != mark {
			continue
		}
		b, _, length, err := decodeEntry(raw[offset:])
		if err == nil && (markKnown || entries[b.Ref] == nil) { // the latest lap lies first
			stored := time.Unix(0, int64(binary.BigEndian.Uint64(raw[offset+timeOffset:])))
			entries[b.Ref] = &entry{offset: int64(offset), length: length, stored: stored, spoilt: true}
		}
	}
	return entries, failure
}

// readEntry returns a block that the journal has.
func readEntry(path string, e entry) (b block.Block, member identity.Key, _ error) {
	f, err := os.Open(path)
	if err != nil {
		return b, member, err
	}
	defer f.Close()
	raw := make([]byte, e.length)
	if _, err := f.ReadAt(raw, e.offset); err != nil {
		return b, member, err
	}
	b, member, _, err = decodeEntry(raw)
	return b, member, err
}

// writeMark ends all of a journal's entries.
func (s *Store) writeMark(path string, mark lap) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(slices.Concat(mark[:], make([]byte, pageSize-len(mark))))
	if err == nil {
		err = s.syncData(f)
	}
	return cmp.Or(err, f.Close())
}

// createJournal makes an empty one.
func (s *Store) createJournal(size int64) (path string, _ error) {
	f, err := scratch.Create(s.scratch())
	if err != nil {
		return "", err
	}
	path = filepath.Join(s.dir, journalPrefix+rand.Text())
	zeros := make([]byte, leastJournal/8)
	for written := int64(0); written < size && err == nil; written += int64(len(zeros)) {
		_, err = f.Write(zeros)
	}
	if err = s.syncAndClose(f, err); err == nil {
		err = safefile.Rename(f.Name(), path)
	}
	if err != nil {
		return "", errors.Join(err, os.Remove(f.Name()))
	}
	return path, safefile.SyncDir(s.dir)
}
