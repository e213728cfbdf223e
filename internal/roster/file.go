package roster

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
	"os"
	"path/filepath"
	"sync"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/safefile"
)

const (
	// FileName is the roster's file in a node's directory.
	FileName = "roster.cbor"
	// nameFile repeats the cooperative's hash, which is all that a node needs to fetch a lost roster again.
	nameFile = "cooperative"

	magic      = "keyroute roster 2\n"
	headSize   = len(magic) + 8 + len(Hash{}) + 4
	frameStart = 8
)

// ErrDamaged means that the roster's file fails its checks.
var ErrDamaged = errors.New("the roster's file is damaged")

// file is a log. Its head is the magic line, the log's length, the anchor and a checksum. Frames follow, each a
// length, a checksum and a payload: first the preface, then an ID and a statement in each. A change appends
// frames, syncs, and then rewrites the head, so a crash leaves a whole state. Signatures are checked once, as
// statements arrive, so starting a node checks none.
type file struct {
	path string

	mu     sync.RWMutex // guards open, and where each record is
	open   *os.File     // nil until there is a log to append to
	head   []byte
	length int64
	frames int
}

type preface struct {
	Cooperative Hash     `cbor:"1,keyasint"`
	Charter     *Charter `cbor:"2,keyasint,omitempty"`
}

// contents is what could be read of a file.
type contents struct {
	preface
	anchor  Hash
	records []record
}

// wholeFile is format 1, in which cooperatives are still provisioned. Its SHA-256 follows it.
type wholeFile struct {
	_           struct{} `cbor:",toarray"`
	Format      int
	Cooperative Hash
	Charter     *Charter
	Anchor      Hash
	Entries     []struct {
		_         struct{} `cbor:",toarray"`
		ID        Hash
		Statement Statement
	}
}

// Founding is the contents of FileName for a cooperative that has just been founded.
func Founding(c *Charter) []byte {
	data := codec.Marshal(wholeFile{Format: format, Cooperative: c.Hash(), Charter: c})
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

func checksum(data []byte) uint32 { return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)) }

func encodeHead(length int64, anchor Hash) []byte {
	head := append(binary.BigEndian.AppendUint64([]byte(magic), uint64(length)), anchor[:]...)
	return binary.BigEndian.AppendUint32(head, checksum(head))
}

func encodeFrame(parts ...[]byte) []byte {
	payload := bytes.Join(parts, nil)
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(payload))), checksum(payload)), payload...)
}

// readFrame reads a frame of at most room bytes. If only the checksum fails it still returns the frame's size.
func readFrame(r io.Reader, room int64) (payload []byte, size int64, err error) {
	var start [frameStart]byte
	if _, err := io.ReadFull(r, start[:]); err != nil {
		return nil, 0, errors.Join(ErrDamaged, err)
	}
	if size = frameStart + int64(binary.BigEndian.Uint32(start[:])); size > room || size < int64(frameStart+len(Hash{})) {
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

// load reads the file. With ErrDamaged it returns what was intact.
func (f *file) load() (c contents, err error) {
	open, err := os.Open(f.path)
	if err != nil {
		return c, err
	}
	head := make([]byte, headSize)
	n, _ := io.ReadFull(open, head) // a short head fails its checksum
	switch {
	case n > 0 && head[0] == 0x85: // a CBOR array of five
		defer open.Close()
		return loadWhole(io.MultiReader(bytes.NewReader(head[:n]), open))
	case bytes.HasPrefix(head, []byte(magic[:len(magic)-2])) && !bytes.HasPrefix(head, []byte(magic)) &&
		checksum(head[:headSize-4]) == binary.BigEndian.Uint32(head[headSize-4:]):
		return c, errors.Join(fmt.Errorf("%s was written by a newer Keyroute: install the newest", f.path), open.Close())
	}
	info, err := open.Stat()
	if err != nil {
		return c, errors.Join(err, open.Close())
	}
	f.open, f.head, f.length, c.anchor = open, head, int64(binary.BigEndian.Uint64(head[len(magic):])), Hash(head[len(magic)+8:])
	if !bytes.Equal(head, encodeHead(f.length, c.anchor)) {
		f.length, c.anchor, err = info.Size(), Hash{}, ErrDamaged
	}
	r, in := bufio.NewReader(open), newIntake()
	for at := int64(headSize); at < f.length; f.frames++ {
		payload, size, damage := readFrame(r, min(f.length, info.Size())-at)
		if damage == nil {
			damage = c.add(in, payload, at)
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

func (c *contents) add(in intake, payload []byte, at int64) error {
	if at == int64(headSize) {
		return codec.Unmarshal(payload, &c.preface)
	}
	var s Statement
	if err := codec.Unmarshal(payload[len(Hash{}):], &s); err != nil {
		return err
	}
	if r := in.newRecord(Hash(payload), s); r != nil {
		r.head().at = at
		c.records = append(c.records, r)
	}
	return nil
}

func loadWhole(r io.Reader) (c contents, err error) {
	data, err := io.ReadAll(r)
	if err != nil {
		return c, errors.Join(ErrDamaged, err)
	}
	var whole wholeFile
	body := data[:max(0, len(data)-sha256.Size)]
	if sum := sha256.Sum256(body); !bytes.Equal(sum[:], data[len(body):]) || codec.Unmarshal(body, &whole) != nil {
		return c, ErrDamaged
	}
	c = contents{preface: preface{whole.Cooperative, whole.Charter}, anchor: whole.Anchor}
	in := newIntake()
	for _, e := range whole.Entries {
		c.records = in.appendUnsaved(c.records, e.ID, e.Statement)
	}
	return c, nil
}

// cooperativeOf finds the name of the cooperative whose roster in dir is damaged or missing.
func cooperativeOf(dir string) (Hash, bool) {
	text, _ := os.ReadFile(filepath.Join(dir, nameFile)) // whatever the error, it has no name to give
	if name, err := hex.AppendDecode(nil, bytes.TrimSpace(text)); err == nil && len(name) == len(Hash{}) {
		return Hash(name), true
	}
	// A file of format 1 that this version has never opened has it after four bytes of CBOR.
	data, _ := os.ReadFile(filepath.Join(dir, FileName))
	if len(data) < 4+len(Hash{}) || !bytes.HasPrefix(data, []byte{0x85, format}) && !bytes.HasPrefix(data[2:], []byte{0x58, 32}) {
		return Hash{}, false
	}
	return Hash(data[4:]), true
}

// read returns a record's encoded statement.
func (f *file) read(h *header) ([]byte, error) {
	if unsaved := h.unsaved.Load(); unsaved != nil {
		return *unsaved, nil
	}
	f.mu.RLock()
	defer f.mu.RUnlock()
	payload, _, err := readFrame(io.NewSectionReader(f.open, h.at, f.length), f.length)
	if err != nil || Hash(payload) != h.id {
		return nil, errors.Join(ErrDamaged, err)
	}
	return payload[len(Hash{}):], nil
}

// writeFrames writes records that begin at an offset, and returns where each is and where they end.
func (f *file) writeFrames(to *os.File, at int64, records []record) (places []int64, end int64, err error) {
	w := bufio.NewWriter(io.NewOffsetWriter(to, at))
	for _, r := range records {
		statement, err := f.read(r.head())
		if err != nil {
			return nil, 0, err
		}
		n, _ := w.Write(encodeFrame(r.head().id[:], statement)) // Flush reports it
		places, at = append(places, at), at+int64(n)
	}
	return places, at, w.Flush()
}

func (f *file) placed(records []record, places []int64, length int64, anchor Hash) {
	for i, r := range records {
		r.head().at = places[i]
		r.head().unsaved.Store(nil)
	}
	f.length, f.head, f.frames = length, encodeHead(length, anchor), f.frames+len(records)
}

// errReplaced means that the file at the path is not the log that is open.
var errReplaced = errors.New("the roster's file was replaced")

// extend appends the records of s that are not saved yet.
func (f *file) extend(s *State) (err error) {
	to, err := os.OpenFile(f.path, os.O_RDWR, 0)
	if err != nil {
		return errReplaced
	}
	defer func() { err = errors.Join(err, to.Close()) }()
	head := make([]byte, headSize)
	_, _ = to.ReadAt(head, 0) // a failure leaves a head that differs
	there, _ := to.Stat()
	if mine, err := f.open.Stat(); err != nil || !os.SameFile(mine, there) || !bytes.Equal(head, f.head) {
		return errReplaced
	}
	var fresh []record
	for _, r := range s.records {
		if r.head().unsaved.Load() != nil {
			fresh = append(fresh, r)
		}
	}
	places, end, err := f.writeFrames(to, f.length, fresh)
	if err = errors.Join(err, to.Sync()); err != nil {
		return err
	}
	_, err = to.WriteAt(encodeHead(end, s.anchor), 0)
	if err = errors.Join(err, to.Sync()); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.placed(fresh, places, end, s.anchor)
	return nil
}

// rewrite replaces the file with one that holds just s.
func (f *file) rewrite(s *State) error {
	dir := filepath.Dir(f.path)
	if name, _ := os.ReadFile(filepath.Join(dir, nameFile)); string(name) != s.cooperative.String()+"\n" {
		if err := safefile.Write(filepath.Join(dir, nameFile), []byte(s.cooperative.String()+"\n"), 0o600); err != nil {
			return err
		}
	}
	to, err := os.OpenFile(f.path+".new", os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	first := encodeFrame(codec.Marshal(preface{s.cooperative, s.charter}))
	places, end, err := f.writeFrames(to, int64(headSize+len(first)), s.records)
	if err == nil {
		_, err = to.WriteAt(append(encodeHead(end, s.anchor), first...), 0)
	}
	if err = errors.Join(err, to.Sync(), to.Close()); err != nil {
		return errors.Join(err, os.Remove(to.Name()))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	// Windows renames nothing that is open.
	wasOpen := f.close()
	if err = os.Rename(to.Name(), f.path); err == nil {
		f.frames = 1
		f.placed(s.records, places, end, s.anchor)
	} else if !wasOpen {
		return err
	}
	var reopening error
	f.open, reopening = os.Open(f.path)
	return errors.Join(err, reopening, safefile.SyncDir(dir))
}

func (f *file) close() (wasOpen bool) {
	wasOpen = f.open != nil
	_ = f.open.Close() // it was only read
	f.open = nil
	return wasOpen
}
