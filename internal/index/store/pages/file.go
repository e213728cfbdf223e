package pages

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
)

// cachedBranches is how many branch pages are kept in memory. Leaves are left to the system's cache.
const cachedBranches = 1024

// Options configure a File.
type Options struct {
	Sign Sign // for a file that has none
	// Earlier, if set, lets a file be opened that differs from this format only in its list of free pages.
	Earlier EarlierList
	// Reserve, if set, is the least bytes that the file holds ready beyond its pages.
	Reserve int64
	// NoSync leaves it to the caller to Sync. Until then a power cut may damage the file.
	NoSync bool
	// After is the commit from which a new file counts on.
	After uint64
}

// disk is what a File needs of the system's file.
type disk interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
	Truncate(size int64) error
	Stat() (fs.FileInfo, error)
}

// File is safe for concurrent use by any number of readers and one writer. None waits for another,
// and no lock is held while the disk is used.
type File struct {
	path     string
	disk     disk
	options  Options
	branches [cachedBranches]atomic.Pointer[node] // by number

	// These belong to the writer.
	space   space
	written Header // the last that may be in the file
	buffer  page

	newest atomic.Uint64 // the last commit that has begun to write its header

	sparse, riddled, cramped atomic.Bool

	mu      sync.Mutex
	shown   *state
	readers map[uint64]int // by the commit that they read
}

// state is what one commit left. It does not change.
type state struct {
	Header
	roots  map[string]uint64 // of the tables that have entries
	listed run               // where the list of tables lies
	log    freeLog
}

// Open opens or creates a file. The caller must keep other processes out.
func Open(path string, options Options) (*File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	var d disk = systemFile{file}
	if runtime.GOOS == "windows" {
		d, err = withReadHandles(path, d)
		if err != nil {
			return nil, err
		}
	}
	return open(path, d, options)
}

func open(path string, disk disk, options Options) (*File, error) {
	f := &File{path: path, disk: disk, options: options, space: newSpace(), readers: map[uint64]int{}}
	info, err := disk.Stat()
	if err == nil && info.Size() == 0 {
		err = f.create()
	} else if err == nil {
		err = f.load()
	}
	if err == nil {
		// The last run may have ended before its header was synced, or have failed to sync it. Until this
		// succeeds, the pages which that commit freed may still be needed.
		_, err = f.writeHeader(f.shown.Header)
	}
	if err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	f.resize(f.shown.Header, nil)
	return f, nil
}

func (f *File) create() error {
	f.shown = &state{Header: Header{pageSize: uint64(os.Getpagesize()), commit: f.options.After, end: 2}}
	tx := f.Write()
	err := tx.writePages()
	tx.Show()
	return err
}

func (f *File) load() error {
	h, found := latestHeader(f.disk)
	if !found {
		return damaged("it has no header")
	}
	list, err := h.readWhole(f.disk, h.list)
	if err != nil {
		return err
	}
	f.shown = &state{Header: h, roots: map[string]uint64{}, listed: h.run(list)}
	for i := range list.count() {
		table := list.entry(i)
		f.shown.roots[string(table.key)] = order.Uint64(table.value)
	}
	read := func(name uint64) (page, error) { return h.readWhole(f.disk, name) }
	f.space.free, f.shown.log, err = h.readFree(read, f.options.Earlier)
	return err
}

// readWhole returns a page that is exactly as it was written.
func (h Header) readWhole(file io.ReaderAt, name uint64) (page, error) {
	p, err := h.read(file, name)
	if err != nil {
		return nil, err
	}
	return p, p.verify()
}

// blank returns so many zeros, until the next call.
func (f *File) blank(size uint64) page {
	if size > f.shown.pageSize {
		return make(page, size)
	}
	f.buffer = append(f.buffer[:0], make(page, size)...)
	return f.buffer
}

// writeHeader also reports whether the header may be in the file.
func (f *File) writeHeader(h Header) (reached bool, err error) {
	p := f.blank(h.pageSize)
	h.fill(p)
	f.newest.Store(h.commit)
	n, err := f.disk.WriteAt(p, h.place()-headerSize)
	if n > 0 {
		f.written = h
	}
	if err != nil {
		return n > 0, err
	}
	return true, f.flush()
}

func (f *File) flush() error {
	if f.options.NoSync {
		return nil
	}
	return f.Sync()
}

// Sync makes every commit durable.
func (f *File) Sync() error { return f.disk.Sync() }

// Written is the last header that may be in the file, though its commit may have failed. It is for the writer.
func (f *File) Written() Header { return f.written }

// Close makes further reads fail. The writer must have finished.
func (f *File) Close() error { return f.disk.Close() }

// Read begins a transaction that sees the last commit that was shown. It does not touch the disk.
func (f *File) Read() *Tx {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.readers[f.shown.commit]++
	return &Tx{file: f, base: f.shown}
}

// Write begins a transaction that may change the file. One that is dropped without a commit leaves no trace.
func (f *File) Write() *Tx {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.space.release(f.shown.commit, f.readers)
	return &Tx{file: f, base: f.shown, roots: map[string]link{}, packed: map[string]bool{}}
}

// OldestRead is the earliest commit that a transaction may still read.
func (f *File) OldestRead() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	oldest := f.shown.commit
	for commit := range f.readers {
		oldest = min(oldest, commit)
	}
	return oldest
}

// Commits counts those that the transaction sees.
func (tx *Tx) Commits() uint64 { return tx.base.commit }

// End ends a transaction that Read began. What it has returned stays valid.
func (tx *Tx) End() {
	f := tx.file
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.readers[tx.base.commit]--; f.readers[tx.base.commit] == 0 {
		delete(f.readers, tx.base.commit)
	}
}

// Check fails if the header has rotted, or another file has been copied over this one. For a writer it also fails
// if the file has been deleted or replaced, as the next run would not find what is written to it.
func (tx *Tx) Check() error {
	f := tx.file
	if h, _ := readHeader(f.disk, tx.base.place()); h != tx.base.Header && f.newest.Load() < tx.base.commit+2 {
		return damaged("its header is not the one that was written")
	}
	if tx.roots == nil {
		return nil
	}
	held, err := f.disk.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(f.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(held, named) {
		return damaged("it has been deleted or replaced")
	}
	return err
}
