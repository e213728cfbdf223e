// Package logfile keeps a roster on disk.
package logfile

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/safefile"
)

const (
	// Name is the roster's file in a node's directory.
	Name = "roster.cbor"
	// CooperativeFile repeats the cooperative's hash, which is all that a node needs to fetch a lost roster again.
	CooperativeFile = "cooperative"

	magic      = "keyroute roster 2\n"
	headerSize = len(magic) + 8 + len(roster.Hash{}) + 4
	frameStart = 8
)

// ErrDamaged means that the roster's file fails its checks.
var ErrDamaged = errors.New("the roster's file is damaged")

// File is a log. Its header is the magic line, the log's length, the anchor and a checksum. Frames follow, each a
// length, a checksum and a payload: first the preface, then an ID and a statement in each. A change appends
// frames, syncs, and then rewrites the header, so a crash leaves a whole state. Signatures are checked once, as
// statements arrive, so starting a node checks none.
type File struct {
	folder nodestate.Folder
	path   string

	mu     sync.RWMutex // guards open, and where each statement is
	open   *os.File     // nil until there is a log to append to
	header []byte
	length int64
	frames int
}

type preface struct {
	Cooperative roster.Hash        `cbor:"1,keyasint"`
	Charter     *statement.Charter `cbor:"2,keyasint,omitempty"`
}

// Header is what a file holds besides statements.
type Header struct {
	Cooperative roster.Hash
	Charter     *statement.Charter // nil until a new node has fetched it
	Anchor      roster.Hash
}

// Place is where a statement's bytes are. Years of them do not fit a laptop's memory, so they stay in the file.
type Place struct {
	unsaved atomic.Pointer[[]byte] // until the file has them
	at      int64                  // guarded by the file's lock
}

// Hold keeps a statement in memory until a file has it.
func (p *Place) Hold(s statement.Statement) { p.unsaved.Store(new(codec.Marshal(s))) }

// Statements lists the IDs and places of the statements that a file should hold.
type Statements = iter.Seq2[roster.Hash, *Place]

// Taker is given each statement of a file. It returns the place to fill in, or nil if it has no use for it.
type Taker func(roster.Hash, statement.Statement) *Place

// wholeFile is format 1, in which cooperatives are still provisioned. Its SHA-256 follows it.
type wholeFile struct {
	_           struct{} `cbor:",toarray"`
	Format      int
	Cooperative roster.Hash
	Charter     *statement.Charter
	Anchor      roster.Hash
	Entries     []struct {
		_         struct{} `cbor:",toarray"`
		ID        roster.Hash
		Statement statement.Statement
	}
}

// wholeFormat is the Format of every wholeFile.
const wholeFormat = 1

// Founding is the contents of Name for a cooperative that has just been founded.
func Founding(c *statement.Charter) []byte {
	data := codec.Marshal(wholeFile{Format: wholeFormat, Cooperative: c.Hash(), Charter: c})
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

func checksum(data []byte) uint32 { return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)) }

func encodeHeader(length int64, anchor roster.Hash) []byte {
	header := append(binary.BigEndian.AppendUint64([]byte(magic), uint64(length)), anchor[:]...)
	return binary.BigEndian.AppendUint32(header, checksum(header))
}

func encodeFrame(parts ...[]byte) []byte {
	payload := bytes.Join(parts, nil)
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(payload))),
		checksum(payload)), payload...)
}

// readFrame reads a frame of at most room bytes. If only the checksum fails it still returns the frame's size.
func readFrame(r io.Reader, room int64) (payload []byte, size int64, err error) {
	var start [frameStart]byte
	if _, err := io.ReadFull(r, start[:]); err != nil {
		return nil, 0, errors.Join(ErrDamaged, err)
	}
	size = frameStart + int64(binary.BigEndian.Uint32(start[:]))
	if size > room || size < int64(frameStart+len(roster.Hash{})) {
		return nil, 0, ErrDamaged
	}
	payload = make([]byte, size-frameStart)
	if _, err := io.ReadFull(r, payload); err != nil {
		return nil, 0, errors.Join(ErrDamaged, err)
	}
	if checksum(payload) != binary.BigEndian.Uint32(start[4:]) {
		return nil, size, ErrDamaged
	}
	return payload, size, nil
}

// Load reads the file in dir. With ErrDamaged it has given take what was intact. Whatever the error, the File can
// be rewritten and must be closed.
func Load(dir string, take Taker) (*File, Header, error) {
	f := &File{folder: nodestate.In(dir)}
	header, err := f.load(take)
	if errors.Is(err, fs.ErrNotExist) { // the running node may have given it its next name just now
		header, err = f.load(take)
	}
	return f, header, err
}

func (f *File) load(take Taker) (c Header, err error) {
	if f.path, err = f.folder.Find(Name); err != nil {
		return c, err
	}
	open, err := os.Open(f.path)
	if err != nil {
		return c, err
	}
	header := make([]byte, headerSize)
	n, _ := io.ReadFull(open, header) // a short header fails its checksum
	switch {
	case n > 0 && header[0] == 0x85: // a CBOR array of five
		defer open.Close()
		return loadWhole(io.MultiReader(bytes.NewReader(header[:n]), open), take)
	case bytes.HasPrefix(header, []byte(magic[:len(magic)-2])) && !bytes.HasPrefix(header, []byte(magic)) &&
		checksum(header[:headerSize-4]) == binary.BigEndian.Uint32(header[headerSize-4:]):
		return c, errors.Join(fmt.Errorf("%s was written by a newer Keyroute: install the newest",
			f.path), open.Close())
	}
	info, err := open.Stat()
	if err != nil {
		return c, errors.Join(err, open.Close())
	}
	f.open = open
	f.header = header
	f.length = int64(binary.BigEndian.Uint64(header[len(magic):]))
	c.Anchor = roster.Hash(header[len(magic)+8:])
	if !bytes.Equal(header, encodeHeader(f.length, c.Anchor)) {
		f.length, c.Anchor, err = info.Size(), roster.Hash{}, ErrDamaged
	}
	r := bufio.NewReader(open)
	for at := int64(headerSize); at < f.length; f.frames++ {
		payload, size, damage := readFrame(r, min(f.length, info.Size())-at)
		if damage == nil {
			damage = c.add(take, payload, at)
		}
		if damage != nil {
			if err = ErrDamaged; size == 0 {
				break
			}
		}
		at += size
	}
	return c, err
}

func (c *Header) add(take Taker, payload []byte, at int64) error {
	if at == int64(headerSize) {
		var p preface
		err := codec.Unmarshal(payload, &p)
		c.Cooperative, c.Charter = p.Cooperative, p.Charter
		return err
	}
	var s statement.Statement
	if err := codec.Unmarshal(payload[len(roster.Hash{}):], &s); err != nil {
		return err
	}
	if place := take(roster.Hash(payload), s); place != nil {
		place.at = at
	}
	return nil
}

func loadWhole(r io.Reader, take Taker) (c Header, err error) {
	data, err := io.ReadAll(r)
	if err != nil {
		return c, errors.Join(ErrDamaged, err)
	}
	var whole wholeFile
	body := data[:max(0, len(data)-sha256.Size)]
	if sum := sha256.Sum256(body); !bytes.Equal(sum[:], data[len(body):]) || codec.Unmarshal(body, &whole) != nil {
		return c, ErrDamaged
	}
	for _, e := range whole.Entries {
		if place := take(e.ID, e.Statement); place != nil {
			place.Hold(e.Statement)
		}
	}
	return Header{whole.Cooperative, whole.Charter, whole.Anchor}, nil
}

// CooperativeOf finds the name of the cooperative whose roster in dir is damaged or missing.
func CooperativeOf(dir string) (roster.Hash, bool) {
	text, _ := nodestate.In(dir).Read(CooperativeFile) // whatever the error, it has no name to give
	if name, err := hex.AppendDecode(nil, bytes.TrimSpace(text)); err == nil && len(name) == len(roster.Hash{}) {
		return roster.Hash(name), true
	}
	// A file of format 1 that this version has never opened has it after four bytes of CBOR.
	data, _ := nodestate.In(dir).Read(Name)
	if len(data) < 4+len(roster.Hash{}) || !bytes.HasPrefix(data, []byte{0x85, wholeFormat}) &&
		!bytes.HasPrefix(data[2:], []byte{0x58, 32}) {
		return roster.Hash{}, false
	}
	return roster.Hash(data[4:]), true
}

// Read returns an encoded statement.
func (f *File) Read(id roster.Hash, p *Place) ([]byte, error) {
	if unsaved := p.unsaved.Load(); unsaved != nil {
		return *unsaved, nil
	}
	f.mu.RLock()
	defer f.mu.RUnlock()
	payload, _, err := readFrame(io.NewSectionReader(f.open, p.at, f.length), f.length)
	if err != nil || roster.Hash(payload) != id {
		return nil, errors.Join(ErrDamaged, err)
	}
	return payload[len(roster.Hash{}):], nil
}

// move is a statement's new place in the file.
type move struct {
	place *Place
	to    int64
}

// writeFrames writes statements from an offset on, and returns where they end.
func (f *File) writeFrames(
	to *os.File, at int64, statements Statements, onlyUnsaved bool,
) (moves []move, end int64, err error) {
	w := bufio.NewWriter(io.NewOffsetWriter(to, at))
	for id, place := range statements {
		if onlyUnsaved && place.unsaved.Load() == nil {
			continue
		}
		encoded, err := f.Read(id, place)
		if err != nil {
			return nil, 0, err
		}
		n, _ := w.Write(encodeFrame(id[:], encoded)) // Flush reports it
		moves, at = append(moves, move{place, at}), at+int64(n)
	}
	return moves, at, w.Flush()
}

func (f *File) placed(moves []move, length int64, anchor roster.Hash) {
	for _, m := range moves {
		m.place.at = m.to
		m.place.unsaved.Store(nil)
	}
	f.length, f.header, f.frames = length, encodeHeader(length, anchor), f.frames+len(moves)
}

// ErrReplaced means that the file at the path is not the log that is open.
var ErrReplaced = errors.New("the roster's file was replaced")

// Extend appends those of the statements that are not saved yet.
func (f *File) Extend(anchor roster.Hash, statements Statements) error {
	if err := f.append(anchor, statements); err != nil || !f.folder.Begun() {
		return err
	}
	// A backup may have the shorter log under the present name. If the new name is refused, as it is on Windows
	// while a command reads the file, the statements are saved all the same.
	f.mu.Lock()
	defer f.mu.Unlock()
	f.close()
	if next := f.folder.After(f.path); safefile.Rename(f.path, next) == nil {
		f.path = next
	}
	var err error
	f.open, err = os.Open(f.path)
	return err
}

func (f *File) append(anchor roster.Hash, statements Statements) (err error) {
	to, err := os.OpenFile(f.path, os.O_RDWR, 0)
	if err != nil {
		return ErrReplaced
	}
	defer func() { err = errors.Join(err, to.Close()) }()
	header := make([]byte, headerSize)
	_, _ = to.ReadAt(header, 0) // a failure leaves a header that differs
	there, _ := to.Stat()
	if mine, err := f.open.Stat(); err != nil || !os.SameFile(mine, there) || !bytes.Equal(header, f.header) {
		return ErrReplaced
	}
	moves, end, err := f.writeFrames(to, f.length, statements, true)
	if err = errors.Join(err, to.Sync()); err != nil {
		return err
	}
	_, err = to.WriteAt(encodeHeader(end, anchor), 0)
	if err = errors.Join(err, to.Sync()); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.placed(moves, end, anchor)
	return nil
}

// Rewrite replaces the file with one that holds just these statements.
func (f *File) Rewrite(h Header, statements Statements) error {
	dir := filepath.Dir(f.path)
	if name, _ := f.folder.Read(CooperativeFile); string(name) != h.Cooperative.String()+"\n" {
		if err := f.folder.Write(CooperativeFile, []byte(h.Cooperative.String()+"\n")); err != nil {
			return err
		}
	}
	to, err := os.OpenFile(filepath.Join(dir, Name+".new"), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	first := encodeFrame(codec.Marshal(preface{h.Cooperative, h.Charter}))
	moves, end, err := f.writeFrames(to, int64(headerSize+len(first)), statements, false)
	if err == nil {
		_, err = to.WriteAt(append(encodeHeader(end, h.Anchor), first...), 0)
	}
	if err = errors.Join(err, to.Sync(), to.Close()); err != nil {
		return errors.Join(err, os.Remove(to.Name()))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	// Windows renames nothing that is open.
	wasOpen := f.close()
	next := f.folder.After(f.path)
	if err = safefile.Rename(to.Name(), next); err == nil {
		f.path = next
		f.frames = 1
		f.placed(moves, end, h.Anchor)
	} else if !wasOpen {
		return err
	}
	var reopening error
	f.open, reopening = os.Open(f.path)
	if err = errors.Join(err, reopening, safefile.SyncDir(dir)); err != nil {
		return err
	}
	f.folder.Tidy(Name)
	return nil
}

// Deleted reports whether another program has deleted the log that is open.
func (f *File) Deleted() bool {
	_, err := os.Stat(f.path)
	return f.IsLog() && errors.Is(err, fs.ErrNotExist)
}

// IsLog reports whether the file can be extended. One of format 1 cannot.
func (f *File) IsLog() bool { return f.open != nil }

// Frames counts the statements in the file, those that are no longer wanted included.
func (f *File) Frames() int { return f.frames }

// Close releases the file.
func (f *File) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.close()
}

func (f *File) close() (wasOpen bool) {
	wasOpen = f.open != nil
	_ = f.open.Close() // it was only read
	f.open = nil
	return wasOpen
}
