package acks

// The file is a row of slots: a header, and then one entry for each partition that the device has used. Each is written
// in place, and has a checksum of its own. Each also counts its changes, and a lineage.Tidemark beside the file names their
// total. So a restore of the member's home folder, which may write an old book over this one, does not go unnoticed.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/safefile"
)

const (
	// slotBytes is a disk's sector, so that a power cut tears none.
	slotBytes = 512
	// firstSlots are written when the file is made, so that a disk which fills up later still has room for them.
	firstSlots = 128
)

type header struct {
	Birth   string `cbor:"1,keyasint,omitzero"` // the tidemark's
	Partial bool   `cbor:"2,keyasint,omitzero"`
}

type slot struct {
	_       struct{} `cbor:",toarray"`
	Key     Key
	Entry   Entry
	Changes uint64
}

// file is safe for concurrent use. A nil one keeps nothing.
type file struct {
	*os.File
	syncing  sync.Mutex        // lets the calls that wait share one sync
	tidemark *lineage.Tidemark // needs syncing

	mu             sync.Mutex
	places         map[Key]int64  // the number of each slot
	written        map[Key]uint64 // which write last changed it
	changes        map[Key]uint64 // how many have
	writes, synced uint64         // counted since the file was made
	failure        error          // of a write or a sync
}

// Open keeps the book in a file from now on, which needs a folder of its own. It must come before the book's first use.
// If there is no file, the book starts with the given epochs, in which the device last wrote before it kept one. A file that is
// damaged or old leaves the device unable to confirm a leap until it has used a later epoch.
//
// If Open fails, the book refuses to note anything unless the file has been emptied.
func (b *Book) Open(path string, earlier map[Key]uint64) error {
	_, missing := os.Stat(path)
	_ = os.MkdirAll(filepath.Dir(path), 0o700)                     // or the file cannot be opened
	handle, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600) //nolint:gosec // the node's own directory
	f := &file{File: handle, places: map[Key]int64{}, written: map[Key]uint64{}, changes: map[Key]uint64{}, failure: err}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.file, b.entries = f, map[Key]Entry{}
	if err != nil {
		b.partial = true
		return err
	}
	data, _ := io.ReadAll(handle) // a part of it counts as damaged
	var h header
	hasHeader := decode(data[:min(len(data), slotBytes)], &h)
	var marked []lineage.Position
	f.tidemark, marked = lineage.FindTidemark(filepath.Dir(path), h.Birth)
	switch {
	case errors.Is(missing, os.ErrNotExist) && len(marked) == 0:
		for key, epoch := range earlier {
			b.entries[key] = Entry{Epoch: epoch, Blind: epoch}
		}
	case hasHeader && h.Birth == f.tidemark.Birth() && b.read(data, marked):
		b.partial = h.Partial
		return nil
	default:
		b.partial = true
	}
	f.failure = b.rewrite()
	return f.failure
}

// read reports whether the file is whole. If not, it leaves the book with only what can be believed.
func (b *Book) read(data []byte, marked []lineage.Position) (whole bool) {
	f := b.file
	whole = len(data) >= firstSlots*slotBytes
	unused := 0
	for stored := range slices.Chunk(data[slotBytes:], slotBytes) {
		var s slot
		switch {
		case slices.Max(stored) == 0:
			unused++
		case decode(stored, &s):
			b.entries[s.Key], f.places[s.Key] = s.Entry, int64(len(f.places)+1)
			f.changes[s.Key], f.writes = s.Changes, f.writes+s.Changes
			whole = whole && unused == 0 // or an earlier slot has been wiped
		default:
			whole = false
		}
	}
	if slices.ContainsFunc(marked, func(mark lineage.Position) bool { return mark.Commit > f.writes }) {
		clear(b.entries) // any of them may be old
		return false
	}
	return whole
}

// rewrite writes the header last. A file that is cut short before that counts as damaged.
func (b *Book) rewrite() error {
	f := b.file
	clear(f.places)
	clear(f.changes)
	f.writes = 0
	data := make([]byte, max(firstSlots, len(b.entries)+1)*slotBytes)
	for key, entry := range b.entries {
		f.places[key] = int64(len(f.places) + 1)
		copy(data[f.places[key]*slotBytes:], encode(slot{Key: key, Entry: entry}))
	}
	if err := f.empty(); err != nil {
		return err
	}
	f.tidemark.Move(lineage.Position{})
	for _, part := range [][]byte{data, encode(header{Birth: f.tidemark.Birth(), Partial: b.partial})} {
		if _, err := f.WriteAt(part, 0); err != nil {
			return err
		}
		if err := f.Sync(); err != nil {
			return err
		}
	}
	dir := filepath.Dir(f.Name())
	return errors.Join(safefile.SyncDir(dir), safefile.SyncDir(filepath.Dir(dir)))
}

// Close ends the book's use.
func (b *Book) Close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.file == nil || b.file.File == nil {
		return nil
	}
	return b.file.Close()
}

// Spoil has the next Open find the book damaged, if there is one. The device then takes any epoch's answers again.
func Spoil(path string) error {
	if err := os.Truncate(path, 0); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

func (f *file) write(key Key, entry Entry) {
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.places[key] == 0 {
		f.places[key] = int64(len(f.places) + 1)
	}
	f.writes++
	f.changes[key]++
	f.written[key] = f.writes
	if f.failure == nil {
		_, f.failure = f.WriteAt(encode(slot{Key: key, Entry: entry, Changes: f.changes[key]}), f.places[key]*slotBytes)
	}
}

// sync makes a slot's last write durable. A full disk must not stop the device, so a file that fails is emptied instead.
// The next run then knows that it has lost its entries.
func (f *file) sync(key Key) error {
	if f == nil {
		return nil
	}
	f.mu.Lock()
	wanted, isSynced := f.written[key], f.written[key] <= f.synced
	f.mu.Unlock()
	if isSynced {
		return nil
	}
	f.syncing.Lock()
	defer f.syncing.Unlock()
	f.mu.Lock()
	writes, failure, isSynced := f.writes, f.failure, wanted <= f.synced
	f.mu.Unlock()
	if isSynced {
		return nil
	}
	if failure == nil {
		failure = f.Sync()
	}
	if failure == nil {
		f.tidemark.Move(lineage.Position{Commit: writes})
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if failure != nil {
		f.failure = failure
		if err := f.empty(); err != nil {
			return fmt.Errorf("this device cannot note what the laptops have stored: %w", failure)
		}
		writes = ^uint64(0) // nothing more is written in this run
	}
	f.synced = writes
	return nil
}

func (f *file) empty() error {
	if err := f.Truncate(0); err != nil {
		return err
	}
	return f.Sync()
}

func encode(value any) []byte {
	stored := make([]byte, slotBytes)
	copy(stored[crc32.Size:], codec.Marshal(value)) // one that is too long reads as damaged
	binary.BigEndian.PutUint32(stored, crc32.ChecksumIEEE(stored[crc32.Size:]))
	return stored
}

func decode(stored []byte, value any) bool {
	if len(stored) < slotBytes || binary.BigEndian.Uint32(stored) != crc32.ChecksumIEEE(stored[crc32.Size:]) {
		return false
	}
	_, err := codec.UnmarshalFirst(stored[crc32.Size:], value)
	return err == nil
}
